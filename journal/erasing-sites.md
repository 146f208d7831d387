# Every place that erases or overwrites stored state

**Problem.** Three of the worst faults of 021fbf0 had one shape: a start found something that it did not expect (an empty mount, a later format, an unreadable file), took it
for damage or for garbage, and erased it. The rule now is that state goes only when it is condemned, or shown to be safe elsewhere. Anything else is set aside, or the node refuses to start.

This is the list that the rule was checked against. Paths are short for those under `crates/`.

## Disks

| Site | What goes | Why that is safe |
|---|---|---|
| `disk/disk.rs`, `replace_file` | A leftover `NAME.draft`, then the old `NAME` | A draft is never read. The old file goes by a rename, after the new one is synced |
| `disk/disk.rs`, `remove_folder` | The folder that its caller names, and any `*.removing` beside it | The caller justifies the folder. It is renamed and that is synced first, so a crash leaves it whole or condemned, never half there. Only this call makes `*.removing` |
| `disk/disk.rs`, `set_aside` | Nothing | It renames to a number above all in `set-aside/` |

## Raft

| Site | What goes | Why that is safe |
|---|---|---|
| `raft/wal/files.rs` `replay` | The bad last frame of the newest log file | Torn: it was never synced. Otherwise its bytes are first kept in `damaged-frame`, and the log counts as doubtful. Either way the replica recovers from peers before it votes |
| `raft/wal/files.rs` `delete_older_files` | Older log files | Every live group's image and every tombstone is synced in the newest file first |
| `raft/wal/files.rs` `create`, `trim`; `replica/snapshot.rs` `Spool::create` | `next.tmp`, zeroes, the spool's name | Never held a record |
| `raft/engine/log.rs` `truncate_after` | Entries that conflict with a leader's | Raft: never committed |
| `raft/replica/timers.rs` `checkpoint` | Entries up to the durable index | The machine is synced up to there |
| `raft/replica/mod.rs` `align` | A log that does not contain the machine's position | The machine is synced first, and the replica recovers; if the log was longer it counts as doubtful |
| `raft/engine/machine.rs` `install_snapshot` | The machine's state | Replaced by a later committed state, which has arrived whole and is checksummed |
| `raft/host.rs` `dismantle` | A replica's log and machine | The owner learned from a leader that it was removed, or a member calls a later id on this node, which is given only after the removal |
| `raft/host.rs` `rebuild_alone` | The former voters, and what only they held | Only on an audited order that names the loss. The whole local log is kept |
| `raft/host/route.rs` `join`; `replica/snapshot.rs` | What a split not yet applied would give its child | Snapshots wait for the child's first commit. An empty child waits until the child has had a leader, or every local group has passed a read barrier |

## Control and membership

| Site | What goes | Why that is safe |
|---|---|---|
| `control/driver/directories.rs` `keep_only` | Control's replicas of other incarnations | Only after the leader has committed that the old replica has no vote, or if it never had a group |
| `control/driver/directories.rs` `set_aside` | Nothing: a damaged replica is moved to `set-aside/` | The disk is distrusted first, so it cannot return under its old id |
| `control/driver/replica.rs` `make_durable`, `install`, `erase` | The previous checkpoint | Replaced whole by a later state of the same log, or by the leader's snapshot. A disk of another cluster never opens its replica |
| `control/driver/restore.rs` `discard` | The staged copy of a backup | After this node has registered, so control runs; the backup itself is elsewhere |
| `control/state/destruction.rs` `destroy_due_versions` | A key version | `gaps(Without::RevokedKeys)` is empty, and an order is due |
| `control/state/departures.rs` `evict` | A node's claim to its data; it erases when it returns | `gaps(Without::Disk)` is empty: no group, no range, and every group that it ever had is surveyed |
| `control/state/disks.rs` `swap` | The record of the oldest former disk, past 64 a node | A newer one is kept, which names the node in every certificate that the old one would |
| `member/mark_file.rs` | The older of two slots; both, for a new incarnation | The newer slot is spared. A mark that is lost only makes a new incarnation |
| `member/voters.rs` | The list of voters | A hint, replaced whole by a newer view's |
| `repair/groups.rs` (leaving node) | Segments with no live copy | `erase_dead` unlinks nothing that the index refers to; copies were dropped only by a hand-over |

## Keys, the audit and backups

| Site | What goes | Why that is safe |
|---|---|---|
| `keys/tending.rs` `erase_dead` | Every key file of a destroyed version's number | Control destroyed it on proof that no disk has anything under that number. A rival for a live number is kept |
| `keys/upkeep.rs` `mend_files` | A key's files under other root keys | This start has synced a file of the same key under the current root key |
| `keys/upkeep.rs` `mend_files` | Old root keys | Every file under them is replaced, dead, or read and found damaged while its key is not live |
| `keys/files.rs` `write` | A file is rewritten in place | The name fixes the bytes, the key is in memory, and the file was not known to be sound |
| `keys/files.rs` `save_roster` | The earlier roster | Replaced atomically, by one of a later revision |
| `keys/root.rs` `save` | The earlier root key file | Replaced atomically; a rotation keeps the old keys in it |
| `keys/backup.rs` `back_up_keys` | A backup's key files | Control has destroyed that very fingerprint |
| `keyfall/operate/backup.rs` `create` | The backup's earlier `control.state` | Same cluster, never restored since, and no later revision. Otherwise see the row after a restore |
| `audit/copy.rs` `open` | A chain's torn tail | An incomplete frame or a zeroed sector at the end. Committed entries are on a majority, and are fetched again. A failed read never counts |
| `audit/copy.rs` `write` | Bytes after the tip | Left by this process's own failed append, which was not acknowledged |
| `audit/copy.rs` `move_to` | The index; the chain is only renamed | Ordered by `--repair`, and a majority, or a copy at least as long, is sound. Or the copy cannot grow, and a peer offers one at least as long |
| `audit/copy.rs` `erase_if_within` | An archived chain | The view records an archive that has at least as many entries, with the same hash if as many. Damaged copies stay |
| `audit/reserve.rs` `tend` | Ballast | Zeroes |
| `member/known_keys.rs` | The earlier `known-keys` | Merged with the view; what was ahead is dropped only after control has heard it |
| `keyfall/setup/cluster_dir.rs` `move_node` | A node's identity and addresses in the operator's folder | The operator named its new host. The old certificate stays valid |
| `control/state/backups.rs` | A backup's record | An audited order |
| `keys/leaving.rs` | All key files, and the root key | Control's leader says that the node has left, and that most remaining voters hold every key |
| `keyfall/operate/backup.rs` `create`, after a restore | The folder's `control.state` from before the restore | It is first saved under another name, and the node has every live key that the folder has |

## Segments and repair

| Site | What goes | Why that is safe |
|---|---|---|
| `store/claim.rs` `unlink_if_empty` | A segment file | It is claimed, is not unread, and the index points at nothing in it. Every record that left it was dropped for a reason below |
| `store/inventory.rs` `swap` | The source record of a rewrite | The new record was opened again, and its file and name are synced. The index still pointed at the source |
| `store/inventory.rs` `install`, from `append.rs` | An earlier record of the chunk | The new one is synced. Repair admits only the digest that it asked for, and not over a sound copy |
| `store/reload.rs` `decide` | One of two records of a chunk | Both segments were just read with no unknown block. The loser is unsound, or the winner is sound. If the loser is another seat's shard, [repair has asked for it](bugs/old-shard-is-replaced-unasked.md) |
| `store/load.rs` `erase_destroyed` | Segments under a destroyed version | Control destroyed it on both proofs, and has that fingerprint on record. A name of format 1 has none, and goes by number |
| `store/load.rs` `load_segment` | The listing of a record whose head is damaged, or on a block that the drive calls lost | Its wrapped key went with the head. Any other read error keeps the segment unread |
| `store/append.rs` `add_footer` | Bytes past the last synced record | Zeroes, or a batch that failed and was not acknowledged |
| `store/serve.rs` `DropCopies`; `repair/compare.rs` `discard` | Copies | Their range has condemned them (rule 7). `discard` spares a copy with another digest |
| `repair/mend.rs` `mend_for_survey` | A copy with another digest than the catalog's | It is forged |
| `repair/groups.rs` `hand_over` | A former member's copies | Most witnesses list each with that digest after the offer. One whose bytes were just read and are wrong goes once `needed` witnesses have read theirs. An evicted node needs only the offer, as a survey preceded its eviction, unless [the copy may be the last](bugs/evicted-disk-erases-last-copies.md) |
| `repair/damage.rs` `give_up_ownerless` | A copy with no head | It was read and has lost its wrapped key, and both other members are witnesses with no unread segment and no copy that could be opened |
| `store/discard.rs` `erase_all` | Every segment, unread ones too | The node is evicted, which needs the survey, and has handed over what it could read. No unread segment may hold a last copy |
| `store/discard.rs` `erase_dead` | Segments with no live copy | As `unlink_if_empty` |
| `store/fence_file.rs` | The older of two slots; the file when it grows | The other slot is synced. Fences only grow. A damaged slot is overwritten from control's view |
| `store/drops.rs` | The log of drops, when it is written afresh | The new one has every drop of a segment that exists. A lost drop revives only garbage |
| `store/space.rs`, `health.rs` | `ballast`, `probe` | They hold zeroes |

## The catalog and the object model

| Site | What goes | Why that is safe |
|---|---|---|
| `catalog/src/server/earlier.rs` | The catalog folders of other incarnations | Only after every range of the key space has passed a read barrier without them, and this node's vote in each is the present disk's. Folders with other names stay |
| `catalog/src/disk/database.rs`, `forget_damaged_mark` | A damaged `catalog.mark` | Only when a new incarnation makes its first database, so the mark is about an earlier one |
| `catalog/src/store/fjall/recovery.rs` | The journal's tail from its first flaw | The version file is checked first, so a later format is never cut. If the tail was synced, `catalog.mark` shows it, and the node becomes a new incarnation that keeps the folder |
| `catalog/src/store/moving.rs` | The clear rows; a draft of sealed rows | The first only after the sealed store has every row and is synced, and no view reads the old one. A draft has no manifest, and the clear store has passed the check against `catalog.mark` |
| `catalog/src/store/sealed/mod.rs` | Runs that the manifest does not list; deleted rows | After a manifest without them is durable. A deletion is dropped only in a merge that includes the oldest run |
| `raft/src/wal/files.rs`, `start_next` | The bytes in `damaged-frame`, when the log is first sealed | They are in the clear, nothing reads them, and the file stays |
| `catalog/src/server/tending.rs` | A replica | Its range's leader has committed its removal, or control lists another range over its start at a later generation, which only a committed merge or an audited rebuild makes |
| `catalog/src/disk/replica.rs`, `replace` | A replica's rows, for a snapshot | The snapshot is whole on a shelf of its own and synced in one step with the switch |
| `catalog/src/disk/replicas.rs`, `clear_away` | Abandoned rows | Listed in the same batch that ends their use: a replaced or erased replica, a child that lives elsewhere, an unfinished snapshot, a shelf that a merge has copied |
| `catalog/src/disk/replica.rs`, `supersede` | The part of a surviving replica beyond a split that it missed | By the audited rebuild, and only if the later range has a replica of its own |
| `catalog/src/machine/ledger.rs` | Replies to commits | Below the sender's commit floor, or of an earlier start |
| `catalog/src/machine/mod.rs`, `forget`; `leader/garbage.rs` | A released write's row, then its chunks | Nothing refers to it, the range has committed that its write is closed, and `delete_grace` has passed on the steady clock |
| `catalog/src/leader/garbage.rs`, `judge` | Chunks that repair asks about | The same, read behind a barrier. A failed read is an error, never "unlisted" |
| `objects/src/writes.rs` | A version | A client's delete or overwrite. Retention ends only when the wall clocks and the steady clock both agree; an unknown steady clock ends none that was set with one |
| `objects/src/uploads.rs` | Parts of an upload | Replaced, left out of the completion, aborted, or their bucket is deleted |
| `objects/src/buckets.rs`, `finish_merge` | The right half's copy of a bucket's state | The left half has its own, which is never older |
| `objects/src/exposed.rs`, `forget` | The record of a removed version that a job exposed | The tenant has a newer job. An unknown tenant's rows stay |

## Orders

| Site | What goes | Why that is safe |
|---|---|---|
| `gateway/data/emptying.rs` | Every version, upload and bucket of a tenant | Only what was listed before control confirmed that the audited deletion goes on, and only with the listed ETag and date. Each delete is an ordinary command, so the range refuses a locked version (rule 8) |
| `custodian/sweep.rs`, for an emptied tenant | All of its copies on this node | Control marks it so only after its access keys were fenced off and a storage node found it without a bucket. A bucket is deleted only once its ranges are closed and empty |
| `control/state/deletion.rs` | The tenant's access keys; its keys, through the one place that destroys any | Ordered by the operator; the keys go on the same two proofs as in a job |
| `control/state/repeats.rs` | Orders and idempotency keys beyond the latest 4,096 | A documented limit; only a repeat that late is obeyed again |
| `admin/tokens.rs` | A key node's `admins.toml` is rewritten | Only names that control has overruled change, and an unreadable file is left alone |
