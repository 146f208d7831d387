# An evicted key node that first starts on an empty directory never erases its key files

**Open.** It erases its root key and its identity. On its real disk it then names the key files, and certificates go on listing that disk. So no answer is wrong.

**A wrong guess.** Erasing the root key seemed to risk a key that only this node has. In a try on processes, with a key that control had forgotten and the storage nodes down, control told the node to wait, and its root key stayed.

| Option, of which none was built | Against it |
|---|---|
| Erase nothing on a folder that the node has never used | If the disk is really lost or stolen, the root key that opens it stays, and so does an identity that can sign |
| Erase any key files once `has-left` is there | With no identity the node cannot ask whose they are. They may be another cluster's, under the same node name |

**Test.** `test_an_evicted_key_node_erases_its_keys_after_a_start_without_them` is expected to fail.
