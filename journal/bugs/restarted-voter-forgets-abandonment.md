# A restarted voter forgot an abandonment, and control never got a leader

Found by the simulation, seed 12002080 on 59aa2105.

**How it showed.** Control's leader did not return from a power cut, and the operator abandoned it. Within a second, before any election, one of the other two voters restarted.
Then the abandoned one came back after all. No leader was ever elected, so no client was served. Nothing was lost.

**Cause.** Without a leader, voters hold the order only in memory. The restarted one had forgotten it, heard the abandoned voter, and took that longer log as its floor.
It would then vote for nobody else. The abandoned voter could not finish its own recovery, since the third still held the order and did not answer it.

**Fix.** While a voter cannot get an abandonment committed, it keeps handing the order to the other voters. The restarted one then recovers again, without the abandoned log.
Storing the order on disk was not tried: it needs a new file, and would not help a voter whose disk went back.

**Test.** `control_gets_a_leader_though_a_voter_forgets_the_order_and_the_abandoned_one_returns`, seen failing.
