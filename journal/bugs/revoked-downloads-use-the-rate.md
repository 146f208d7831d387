# A revoked key's downloads went on using its tenant's rate

A model-run test under load found it. It has no script.

**How it showed.** At 500 KB/s, 30 downloads of a 1 MiB object were under way at `access-key revoke`. All ran to their end, for 57 s, and the owner's small reads took 12 s meanwhile.

**Cause.** A download checks its key once for each chunk. Under a rate, `PacedBody` holds that chunk and pays it out in pieces.

**Fix.** It checks the key whenever it is woken with bytes in hand.

**Cost.** One look at the view for each piece, only for a tenant with a rate.

**Test.** `test_a_revoked_keys_download_stops_within_its_chunk` fails without the fix and passes with it. The finder's case holds.
