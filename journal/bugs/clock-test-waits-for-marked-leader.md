# A test of the steady clock could wait for ever

**Found by** repeating control's group tests. It hung in 14 runs of 20, after passing two whole runs of CI.

**Cause.** The test cuts leaders off until node 1 leads, and had cut node 1 first. Since the marks of limping changed, a node that returns can be marked itself. It won each election and handed over at once. Likely no leader lasted the ten seconds that end a mark.

**Wrong guess.** That the other two won by turns. Making the rival's log shorter changed nothing.

**Fix.** The test waits half a minute of simulated time after each cut. It then passed 40 runs of 40. The product is unchanged.
