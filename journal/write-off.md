# Writing off a lost chunk

## The problem

A key is destroyed only once every live chunk is safe under another. The way out for a lost chunk was to delete its version, which `COMPLIANCE` retention forbids. So one lost chunk kept a leaked key for years,
and kept an abandoned node from being evicted.

## The decision

`keyfall key write-off` has control's leader ask every storage member to read whatever it has of the chunks that are reported lost. Only if none has a copy does it log the order. The chunks' ids then go into the view,
with who ordered it and the disks that were not searched. Surveys pass over such a chunk while all three members deny having it, and nodes drop its damaged records. Every later certificate of the tenant lists the order, until [it ends](bugs/write-off-never-ends.md).

| Question | Choice | Why not otherwise |
|---|---|---|
| Where is it kept? | In the tenant's entry in the view, up to 10,000 chunks | A mark in the catalog would scale further. But a job would then write object metadata, and the certificate and the nodes' repair would each need a call to learn of it |
| Who is asked? | Every member, twice | A former member may still have a copy, and may hand it over between two answers |
| An abandoned node that is down? | It is named as outstanding | It stays a member until a survey passes, so waiting for it would never end |
| Is a damaged record a copy? | Not if it was read whole. One that the disk does not give blocks the order | The usual check calls an I/O error damage too, and that may pass |
| Does it name the object? | Only the command's output does | The view, the audit and certificates are not sealed |
| Only under `COMPLIANCE`? | For any lost chunk | Control does not know locks, and lifting a legal hold in order to delete is no better |

The clean walk is still needed, so no sound copy on a member's disk can be under the key when it is destroyed. A copy that comes back before then is spread and rewritten as usual.

## Limits

A range or a node reports 16 lost chunks at a time, and an order takes 64. A large loss takes many orders, and the loss of a whole group of a large tenant is beyond the 10,000.

## Tests

`a_write_off_ends_the_job_and_keeps_the_version_and_its_compliance_lock` runs real nodes. Two scenarios in `write_offs.rs` cover a dead holder, an abandoned one, a record that cannot be read and one that has come right.
Each first sees the job stand. The simulation's check of P4 now excuses one piece without any copy for each such chunk that is written off.
The check of the API's description lets a field be absent if it is marked `x-absent-if-unset`, since certificates that were signed earlier must not gain one.
