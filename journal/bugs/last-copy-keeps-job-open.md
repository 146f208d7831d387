# A chunk with two copies under a lost key keeps its job open

**Open.** A model-run test found it.

**How it showed.** storage-3 was down while the two others rewrote under version 2, with no backup of it. Every voter was then restored. After `key rotate`, storage-3 rewrote its copy and the object read, but the job showed `too-few-copies`.

**Cause, by reading.** The two others cannot open their copies. They give them up only once a survey finds each chunk on two nodes under an unrevoked key, and only one has it.

**Why it stays.** A fix must let repair replace a copy whose key is lost but may return. The last change to that rule [lost data](unused-lost-key-blocks-destruction.md), so none was tried in haste.

**Test.** `test_a_job_ends_though_two_copies_of_a_chunk_are_under_a_lost_key`.
