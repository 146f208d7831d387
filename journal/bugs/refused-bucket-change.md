# A refused change of a bucket took effect

External script: `history-refused_bucket_change_takes_effect`. Found by a model-run check of recorded requests.

**How it showed.** A default `COMPLIANCE` retention got 409 from a slow node, and objects were then written under it.

**Cause.** After its own commit the request helped every later change along, and gave up after twenty with the same answer as a refusal.

**Fix.** It stops once the home is past its own epoch. Any failure after its commit is a 503.

**Cost.** None that was seen.

**Test.** `a_change_that_took_effect_is_not_refused_because_others_follow`. It fails without the fix and passes with it, and the script holds.
