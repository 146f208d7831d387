# Marks for limping made every chunk fall back to copies

**How it showed.** Three nodes of eight were stalled for 10 s. Under 4+2, all 120 chunks of the next 19 s got copies, though every node answered promptly.

**Cause.** A coded group was used only if `safe` members had a good score. Control's mark outlasts its cause, and in a small cluster no group is without three given nodes.

**Fix.** Such members go [on trial](../shards.md#members-on-trial).

**Test.** `members_that_are_marked_as_limping_get_their_shards_for_as_long_as_they_are_prompt`.
