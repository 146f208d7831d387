# Elections go on after an overload

**Found by** a model-run test of the limits.

**How it showed.** Five nodes with 450 ranges shared one core, and were overloaded for ten seconds. A minute later, with no client, there were 11 to 52 elections a second, and over half of the requests failed.

**Cause.** Each group judges its leader alone, by a probe of 500 ms. An election costs far more than an idle group, and makes other groups' probes late. Nothing limits a node's elections.

**Proposed fix.** Bound the campaigns that a node has under way. Lengthen the timeouts while the peer still answers other groups. [An attempt at the second](../busy-is-not-dead.md) let the storm die down in a minute, but failed its own test.

**Test.** None. How many ranges it takes depends on the core's speed.
