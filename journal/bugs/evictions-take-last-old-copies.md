# Three evictions took the last copies that a backup's keys open

**Found by** a model's reading of the code.

**How it showed.** While a sweep waited for a backup, each eviction sealed that node's copies under the new key. After three, the loss of the key nodes lost the chunks of a group that all three had been in.

| Option | Verdict |
|---|---|
| An evicted node keeps its revoked copies until the wait ends | By reading, not enough. After a restore the members seem to have the chunk, and never fetch it from that node |
| Hold the moves of every eviction | Groups would stay short of a copy for days |
| Refuse the third eviction of a sound node | Chosen. Every code outlasts two, and the order names both ways on |

**Left.** A node that has failed or was stolen is still replaced. To hold its repair would risk the chunk for certain, and the door takes no copy under a revoked key.

**Test.** `a_third_eviction_of_a_sound_node_waits_for_the_backup`.
