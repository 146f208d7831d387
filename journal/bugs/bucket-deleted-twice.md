# Two requests were told that they had deleted one bucket

External script: `history-bucket_deleted_twice`. Found by a model-run check of recorded requests.

**How it showed.** The first had met an object, and got 204 for the second's deletion.

**Cause.** It took any missing home for its own success.

**Fix.** The epoch after its own decides. If the home is gone already, the request installs that epoch's `Gone` again: the ranges take it only if it is the state that they have. Where nothing tells, the answer is 503.

**Cost.** A deletion that another request finishes takes one more commit for each range.

**Test.** `a_deletion_that_found_an_object_does_not_claim_a_later_one`. It fails without the fix and passes with it, and the script holds. `a_deletion_that_another_request_finishes_succeeds` guards the other side.
