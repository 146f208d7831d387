# Two viewers kept every responder out

A model-run test of the fixes for thefts found it, before their release.

**How it showed.** Two tenants' viewers each kept 100 requests open on every key node. A responder's `key revoke` then failed.

**Cause.** Viewers and responders shared 192 places, of which one token may take 128.

**Fix.** Another 32 places are only for responders that have fewer than four requests running. A pool for each role would have let two responders of single tenants do the same.

**Cost.** Admins are sure of 32 connections, not 64. Two viewers can still keep other viewers out.

**Test.** `test_viewers_that_send_no_body_keep_no_responder_out`.
