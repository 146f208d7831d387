# Sealed from the start, with one store of rows

**Problem.** A storage node's sealing key derives from the first credential key, which came with the first tenant. So even a new cluster began on fjall, in the clear, and moved to the sealed store while it served.
That took three stores behind two traits, a fourth that wrote to two at once, and an `Option` at every use of the key or the store. Most of the catalog's tests ran on a store in memory that no cluster used.

## The key

| Option | Verdict |
|---|---|
| `keyfall init` makes it | Key material would lie in the operator's folder, and travel to each voter |
| A key of its own | Tried in format 2: an older backup then opens no catalog. See [sealing](sealing.md) |
| Control's chore for cluster keys makes the first credential key | Chosen. It is spread to a majority and committed like any other, and makes earlier backups stale |

`AddClusterKey` with that name does nothing on a voter of format 4, so it applies only from format 5. In a format 4 cluster with no tenant, an upgraded storage node therefore waits, and says why.
It has registered by then, so the format rises once the others are upgraded. Creating a tenant ends the wait too, which is why `CreateTenants` still brings the key where there is none.
I looked for a command of format 4 that could bring the key by itself. `CreateTenants` with no tenant ignores it, and a made-up report of known keys would have put a falsehood in the log. Such a cluster has no objects, so the wait costs no client.

## The rows

| Option | Verdict |
|---|---|
| `keyfall migrate` copies them | It has no key: the cluster is stopped. A temporary key on the disk would mean a second copy later |
| Keep the move while serving | That is the code to be deleted |
| Copy at the node's start, before the catalog opens | Chosen. Nothing writes meanwhile, so it is a loop, one sync and a removal. It also finishes a move that a node of format 4 had begun |

The cost is a first start that takes as long as the copy, and that fails if the copy does not fit, where the old move would have served on and tried again. A failed copy removes its draft.

The copy leaves damaged rows where they are. The catalog takes `rows/` beside a draft for damage, so there is still one path to a new incarnation. fjall drops a cut journal in silence, and only `catalog.mark` shows that.
The mark's row is copied with the rest, so that check still works afterwards. But sealed rows open beside a damaged mark, so the copy itself refuses one.

The Raft log already rewrites itself under a new key, and compaction already rewrites clear segments. Both stay as they were.

## Permits

Whether an entry applied depended on the permit that stood, so `Shape::admits` stays for good: without it a replica that replays would apply what its peers skipped. All the waiting went. From format 4 no gateway takes a lone answer,
so a leader may end a permit at once. It does so when one of its entries is skipped, and not as a duty at its election. That also covers a leader that resumes its old term, and costs one retry in a range's life.
A leader of 8b37ca8 that finds a permit asks calls that this release no longer answers. It ended every permit at its first election, so that takes a range that has had no leader since format 3, and lasts until that leader is upgraded.

## Tests

A disk in memory cannot hold fjall, so `rows_move_to_a_sealed_store_through_crashes_and_power_cuts_at_any_step` reads its clear rows from a stand-in file, as it did before. It now cuts at every step in turn, and not at random ones.
Its other half, with commits and merges, is `synced_rows_outlast_crashes_and_power_cuts_at_any_step`. fjall's own damage tests now go through the copy. The fixtures run the whole path on real files.

| Test | What became of it |
|---|---|
| `pair_read.rs`, and two tests of waiting for a permit's holder | Deleted with the wait. `a_range_with_an_old_permit_serves_without_its_holder_and_applies_each_commit_once` is new |
| Two tests of a view and a manifest during the move; fjall's flush | Deleted with their code |
| The catalog's damage and space tests | They relied on the move to put all rows in runs, and two failed without it. They now sync each replica first |
| `rule_9_after_a_failed_apply…` | It failed reads through a wrapper. It now fails the disk's, and needs 2,000 rows: my first two tries passed the apply, since a block with a range's header stays in memory |
| Two tests of erasure at a start | Their view was of format 1, so their segments had no fingerprint. With one they ask control, and hung until they were given one |
| `a_backup_from_before_the_first_tenant_is_said_to_lack…` | Such a backup now has the key, so it waited in vain for the advice. It now strips the backup to what format 4 wrote. `…opens_the_sealed_disks` is new |

Each of these was taken out in turn, and a test failed: the end of a permit, the copy's sync, its check of the mark, its look for a manifest, and the catalog's refusal of `rows/` beside a draft.
A cluster of 8b37ca8 with no tenant was upgraded by hand in both ways, and then restored from a backup that had no tenant.
