# A `catalog/` on a volume of its own has no ballast

Script: `t6disks-catalog_volume_has_no_ballast.py`. Found by a model-run test of the fixes for volumes.

**How it shows.** Another program fills that volume. A node ends, since it cannot write its Raft log, and its next start fails and names `data_dir`. If clients' metadata fills the volume, `node list` shows no trouble.

**Cause.** The only ballast is in `segments/`, and a node's free space and `space` trouble come from that volume alone.

**What a fix needs.** A ballast in `catalog/` if it is on another device, and a trouble from the catalog's own watch of its space. It was not tried.

**Open.** `test_no_node_ends_when_another_program_fills_the_volume_of_its_catalog` in `tests/clients/known_issues` is expected to fail.
