# A damaged copy on a full disk stopped the job

External script: `store-full_disk_damaged_copy`. Found by a model-run test of the store.

**How it showed.** The key stayed, and `status` gave `no-good-copy` for an object that both peers had.

**Cause.** A mended record was held to the same headroom as a client's. And the sweep called a chunk lost when its own copy stayed damaged, without asking a peer.

**Fix.** A record that replaces a damaged one may use the headroom down to the floor, and the ballast. One that a survey misses may use a segment and a half of it. Repair asks the other witnesses about what it could not mend, and the sweep calls a chunk lost only while all that are up say that they have no sound copy. Otherwise the node names the chunk as its own trouble.

**Cost.** One more call to each peer in a round of mending that leaves damage.

**Tests.** `rule_3_a_full_disk_gets_its_damaged_copy_replaced`, `rule_4_full_disks_take_the_second_copy_that_a_survey_misses` and `rule_3_a_chunk_that_cannot_be_fetched_is_not_called_lost` in the simulation. The script holds.
Before each read, the simulation again checks that no sound chunk is called lost. The check that 444f232 removed looked at a gateway's error, which S3 clients see as any other 503. This one looks at what the operator is told.
Each of the Rust tests failed with the fix switched off, and passes with it.
