# A node that relayed could deadlock

**How it showed.** Four of thirty machines stopped answering during a preload, while ranges were splitting and moving. All four of one node's worker threads waited for a route's locks. It was never released.

**Cause.** A relay built its hint in one expression, so the guard of the route's crowding lived on while the directory locked that route's descriptor. Taking a hint locks the two the other way round.

**Why no test saw it.** The model of crowds and the simulation run on one thread, and the fault run has too few nodes for relays.

**Fix.** No guard of a route leaves `client/directory.rs`.

**Test.** `threads_that_give_and_take_hints_do_not_wait_for_each_other` hangs when the guard is held as before.
