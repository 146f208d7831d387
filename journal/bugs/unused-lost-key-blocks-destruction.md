# A lost key that nothing needed kept a job open

Script: `restore-unused_lost_key_blocks_destruction`.

**How it showed.** Every key node was lost between a revocation and the backup of its new key. After the restore and `key rotate`, all data moved to version 3, but the leaked version 1 waited for the lost version 2. Meanwhile every automatic backup counted as failing, so no tenant's sweep waited for one.

**Cause.** A destruction needs each unrevoked key on most voters, since the survey counts a copy under any of them as good.

**Fix.** From format 7, a rotation during a job also revokes the lost versions and orders their destruction on proof. The usual two proofs then show whether anything is under them. `key-lost` advises that, and no `key-not-spread` stands beside it.
A repair during the wait may have put one copy of a chunk under the lost key, which held that job up in turn. The sweep gives such copies up as it does unreadable segments, once a survey has found every chunk on two other nodes.
A backup that lacks only lost keys ends sweeps' waits and takes a new key at once. It still does not pass for whole.

**A loss that the first version caused.** Two nodes had rewritten under version 2, which was then lost, and the third still had version 1. Its sweep could mint no key, took that for the loss of version 1, and asked for the survey. That counted the copies under version 2, so the node dropped the only ones that a key opened: all ten objects, in two runs of two. Control's answer needs rule 5 too, as a destruction does. The test is `rule_5_no_node_gives_up_its_copies_while_the_others_are_under_a_lost_key`.
A scheduled rotation also revoked lost versions, though only the operator knows whether a backup has them.

**Not chosen.** To leave a lost key out of rule 5: the survey would count copies that nothing opens. To have the walk say which versions a disk uses: a repair can move a copy between two disks' walks.

**Cost.** If the key comes back after all, its data is rewritten once more, and counts as exposed.

**Left.** A chunk with two of its three copies under the lost key still reads, but keeps the job open until its object is written anew. That takes two lost disks of one group during the wait, and then every key node.

**Tests.** `a_rotation_adds_a_lost_key_to_the_open_job_whose_proof_then_destroys_both`, and the end of `test_a_job_leaves_no_data_under_a_key_that_no_backup_has`.
The script's sweep now waits for its backup by hand, so its replacement updates that backup after the rotation, and checks the same.
