# A volume with no superblock passed for the node's own

Scripts: `upkeys`, `upswap_keys`, `upswap_audit` and `unlabelled_control`. Each has a volume that only format 4 had used.

**How it showed.**

- A voter was upgraded with another cluster's `keys/`, whose stamp was higher. A certificate then said that it had erased a key which its own volume still had.
- Two voters were upgraded with each other's `keys/` or `audit/`. Each wrote its own name there, and refused its real volume for good.
- A voter of a cluster that was founded at format 5 took another cluster's `control/`, and its entries reached the other voters.

**Cause.** Any volume without a superblock was accepted, and then named after the node that had it.

**Fix.**

| Volume | What decides |
|---|---|
| `keys/` | It has no key file, or one under a root key of this node. The files' names show that |
| `control/` | The cluster in its checkpoint, or else in its replayed log, and the node in that log |
| `control/`, `audit/` | Unless the data directory has format 4, a used one must have a superblock. A node makes an empty one before it first writes there, since it learns its cluster only later |
| `audit/` during format 4 | Its superblock names only the cluster, and the node once the format rises |

An empty superblock is also how an operator vouches for a volume, or takes back a wrong name.

**Not taken.**

- Comparing a stamp with its note exactly. Peers' counters are often equal, and a note may lag behind its own volume.
- The names of audit chains. Every key node has every chain, and no chain names its cluster.
- Refusing `segments/` without a superblock. Its files are sealed under the node's own key, which already stops the start, and an empty superblock there would hide its age.
- Taking an upgraded voter's old volume whose contents prove its cluster. Commit bb8133ba built that, and was taken back. It refused another voter's `control/` only after it had appended to that log and spent its own restart proof. Reading the log's owner first, without opening it for writing, was not tried.

**Cost.** After the rise a voter refuses an image of its own `control/` or `audit/` from before the upgrade, where it used to catch up. The script `migrate_7524ba6` expects that catching up, and now fails at that step.
So does `roll`, with images of both volumes. A node whose root key is lost at the very restart that upgrades it needs the empty file.

**Left.**

- Any `audit/` passed during format 4, and so did a `keys/` with no key file or under a shared root key, [until a later fix](strangers-volume-at-the-upgrade.md).
- `backup restore`, and a node that has left and cannot read its root key, do not judge such a `keys/`.

**Tests.** Each failed with its check switched off.

| Test | Fails without |
|---|---|
| `a_key_node_refuses_another_nodes_keys_that_have_no_superblock` | The root key's check |
| `a_control_volume_of_another_cluster_is_refused_before_it_can_be_elected`, in a new case with the founders' first checkpoint | The log's replay |
| `a_used_volume_without_a_superblock_is_refused_until_an_operator_vouches_for_it` | The rule for later formats |
| `a_start_that_loses_power_before_it_registers_keeps_its_volumes` | The empty superblock |
| `audits_that_were_exchanged_at_an_upgrade_can_go_home_until_the_format_rises` | The superblock that names no node |

**Tests that changed.** Control's two tests of a volume without a superblock now give it an empty one, so that they still reach the checks of its contents.
The test of a torn audit expects an empty superblock after a restore, where it expected none.

## A voter's own volume from before the upgrade

The change of bb8133ba is back, with the step that it lacked: the voter first reads whose log is in `control/`, and opens nothing for writing unless it is its own. That ends the cost above for `control/` and `audit/`.
The tests are `test_a_voter_catches_up_from_its_own_volume_of_before_the_upgrade`, `test_an_upgraded_voter_refuses_another_clusters_volume`, and `test_an_upgraded_voter_refuses_another_voters_control_of_before_the_upgrade`, which compares every byte.
