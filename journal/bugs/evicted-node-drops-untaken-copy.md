# An evicted node could drop a sound last copy that no member had taken

Found by a model-run review of 6e614997. It was in no release, and was not seen in a cluster.

**Cause.** An evicted node takes an accepted offer as the word that the member has each of its sound copies. But a member accepted even if chunks were withheld, as is one under a revoked key that is lost for now. The chunk would have been gone when a backup brought the key back.

**Fix.** A member refuses the offer of a node that gets no keys for as long as it lacks a withheld chunk that this node lists as sound.

**Cost.** Such a node keeps the whole group, and so does not erase its disk, until the key returns or is destroyed. The same goes for a copy that passes its checksum but does not open, if the members lack that chunk.

**Test.** `an_evicted_nodes_offer_is_not_taken_while_a_sound_copy_stays_behind`.
