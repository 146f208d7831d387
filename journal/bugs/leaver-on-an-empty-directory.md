# An evicted key node that first started on an empty directory never erased its key files

**How it showed.** It erased its root key and its identity. On its real disk it then only named the key files.

**Cause.** With no identity it could not ask whether the voters have those keys, nor whose the files are.

**Fix.** It asks while it still can. A node that leaves on an unused or swapped `keys/` has each voter list the keys that it has or knows to be destroyed.
It stores the answers in `has-left`, with the names of its root keys. A later start erases all key files or none. Each must be under one of those root keys, and each that was committed must be on a list.
So it erases only what it would have erased as it left.

| Option, of which only the last was built | Against it |
|---|---|
| Erase nothing on a folder that the node has never used | If the disk is really lost or stolen, the root key that opens it stays, and so does an identity that can sign |
| Erase any key files once `has-left` is there | They may be another cluster's, under the same node name |
| Erase those under the root key that was erased | An operator may have a copy of that root key, and a file may be the last of its key |
| Store the voters' lists | A new call is open to former key nodes. Tenants and keys are hashed in it, but it shows their number and the numbers of their versions |

**A wrong guess.** Erasing the root key seemed to risk a key that only this node has. In a try on processes, with a key that control had forgotten and the storage nodes down, control told the node to wait, and its root key stayed.

**The second fix.** A node that was killed between erasing its root key and writing `has-left` came back without the names of its root keys, and so later kept its key files as a stranger's. It now writes those names to `identity/is-leaving` first, and adds them to `has-left`.
To write `has-left` itself first would have left the root key for good after a kill, since a node that has left erases only its identity and its key files.
`test_an_evicted_key_node_erases_its_keys_though_it_died_once_its_root_key_was_gone` kills it as it writes `has-left`. It failed before, and passes. The cost is one small file as a node leaves.

**Left.**

- The node cannot report this erasure, so its disk stays outstanding until an admin attests it. Its message says so.
- It still only names the files if it left under the earlier release, without its own root key, or while no voter gave a list.

**Tests.** `test_an_evicted_key_node_erases_its_keys_after_a_start_without_them` failed before the fix.
`an_evicted_key_node_confirms_its_erasure_only_from_a_disk_that_it_has_used` expected the files to stay. It now expects that only beside a stranger's file, and still no addendum.
The test in `keys/src/leftovers.rs` has each reason to keep a file.

**Expected failure.** `test_an_evicted_key_node_reports_a_late_erasure` shows what is left. The key files go, and no addendum follows.

To report, the node would have to keep an identity, which can also sign certificates, or have a second kind of credential with a route of its own. Neither was built. Each case that is left errs on the safe side: the disk stays listed until an admin attests it.
