# A coded job waited for the whole rebuild of a node that died after its walk

Found in the simulation, with no move allowed to end.

**How it showed.** Under 4+2 one node, or under 3+3 one zone, died between its walk and the survey. The job showed `too-few-copies` until whole groups had moved, which is never where they do not fit.

**Cause.** Only a disk whose walk was missing got deputies. Copies need no more, since two witnesses pass a survey. A coded group needs five or six seats.

**Fix.** A dead, leaving disk also gets deputies if one of its groups has a majority up, but fewer than `safe`. A survey that finds a chunk lacking begins again with them. The disk keeps its walk, so it stays a witness and no certificate lists it.

**The other option.** To forget the walk needs no new rule, but lists a clean disk as outstanding, and relies on a node that was only cut off to walk again.

**Cost.** Such a job surveys twice.

**Test.** `deputies_also_stand_in_for_members_that_die_after_their_walks`. It was seen to fail without the fix.
