# No node could start once the view was over 32 MiB

External script: `stress-view_outgrows_frame`. Found by a model-run test of limits under stress.

**How it showed.** After 165,000 accepted tenants, a restarted storage node waited for ever.

**Cause.** A start fetched the whole view in one frame, and dropped the error. A large delta had the same limit.

**Fix.** A node whose poll is refused as too large says so in its log, and fetches the update in pieces of 1 MiB. A voter keeps up to four encoded updates, which its readers share. No order is refused for the view's size, since that could refuse a revocation.

**Test.** `nodes_start_and_catch_up_with_a_view_of_over_32_mib` fails without the fix. The script held.
