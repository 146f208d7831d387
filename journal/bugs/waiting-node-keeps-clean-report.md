# A key was destroyed while a node waited with an old `segments/`

Script: `t6disks-waiting_node_keeps_clean_report.py`. Found by a model-run test of disks. A regression of [the wait for a missed mount](missed-mounts-still-lost-catalogs.md).

**How it showed.** A job was proven, one node was down, and another started with its segments from before the job. It waited, `key destroy` succeeded, and the certificate was wrong.

**Cause.** Only giving up the disk voided a node's reports, and a node that waits does not do that.

**Fix.** A storage node reads the stamps of `segments/` and `catalog/` before it registers. If one is behind, missing or unreadable, the registration says so (format 4), and that same command voids the node's reports and the catalog's proofs. The node keeps its disk, and reports again once its folder is back.

**Not taken.** A call of its own before the wait, since a key could go between the registration and that call. Voiding at every start, since each restart would then take back every proof.

**Cost.** Four small reads at a start. A stamp that fails to read costs open jobs another walk and survey.

**Test.** `no_key_is_destroyed_while_a_node_waits_with_an_old_or_empty_folder`, in the simulation, fails without the fix and passes with it. The script holds.
