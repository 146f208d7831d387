# A part that was sent again failed the completion

External script: `operation-part_sent_again_fails_completion`. Found by a model-run test of operation.

**How it showed.** Beside many resends of the same bytes, a completion got 409.

**Cause.** It named each part by its write, and lost the race five times.

**Fix.** From format 4 it also gives each part's size, MD5 and checksum, and the range takes any write that has them.

**Cost.** Up to 60 more bytes a part in the completion's log entry.

**Test.** `an_upload_completes_though_a_part_is_sent_again_without_pause`. It fails without the fix and passes with it, and the script holds.
