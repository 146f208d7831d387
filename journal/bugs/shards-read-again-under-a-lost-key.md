# Under a lost key, a new member read the other shards every 3 s

**Cause.** A member that lacks a shard compares every 3 s. Each comparison fetched five shards from each of five peers, and only then found that they would not open.

**Fix.** The member remembers those chunks by their key, and asks the key nodes for that key at most once a second (`repair/undecodable.rs`). A longer pause between comparisons would have delayed the rebuild once the key is back. The comparisons' lists are still sent, as they are for a missing copy.

**Test.** `under_a_lost_key_a_new_member_reads_the_other_shards_once_and_again_when_it_is_back`.
