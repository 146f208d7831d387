# A write-off never ended

Scripts: `repro/open/store-old_write_off_lets_later_key_go` and `repro/open/store-certificate_calls_recovered_chunks_lost`. Found by a model-run test of the store.

**How it showed.** A held chunk was written off, and a disk then brought it back. Every later certificate still called it lost. When its new disks were abandoned, a later key was destroyed over its only copies, with no second order.

**Cause.** A write-off named only the chunk, and nothing ever took it out of the view.

**Fix.** From format 6, a write-off ends in two ways. Control's leader goes on asking the members for such chunks, and logs `ChunksFound` once one has a sound copy. That restarts the surveys that may have passed over the chunk.
Each range also reports which chunks it excused, and a job's survey ends the write-off of all others as it passes. So a certificate lists what its own proof passed over.
A former member keeps its copy until the write-off has ended, so a second loss before the next search costs nothing. An open write's own check accepts no write-off.

**Options that lost.** Binding a write-off to the key versions of its time would need a new order for each later job, though the chunk is gone for good. Ending it only in a survey misses a chunk that is found and lost again between two jobs.

**Cost.** While any chunk is written off, the leader makes one small call a second to each storage disk, about 64 chunks. A round over 10,000 takes under three minutes if all answer.

**Tests.** `a_write_off_does_not_excuse_a_later_loss_of_a_chunk_that_came_back`, `a_certificate_lists_no_chunk_that_came_back` and `certificates_list_a_chunk_that_is_written_off_until_its_version_is_gone` failed before the change.
