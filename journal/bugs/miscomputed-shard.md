# A shard that its gateway computed wrongly can never be rebuilt

**How it showed.** By reading, and then in a test that flips a bit of a parity shard before it is hashed. The other shards can be rebuilt, but that one cannot once its disk is lost.

**Cause.** The chunk's digest covers the hash of the wrong shard. Decoding gives the right one, which the list does not have, so no store may take it.

**Open.** A gateway could compute the parity twice, but every coded write would pay for that. Repair could store the chunk anew, but the digest would change, and only a commit in the object's range can do that. Repair makes none.

**Expected failure.** `a_seat_whose_shard_was_computed_wrongly_gets_one_again_after_a_lost_disk`.
