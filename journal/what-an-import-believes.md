# What an import believes of its source

**The problem.** `--verify` read by the ids and the order that the copy had worked out, so it repeated the copy's mistakes. Four wrong answers passed behind exit code 0.

**The check came first.** `test_import_histories.py` draws histories of 24 keys on MinIO and SeaweedFS, with imports in between. It does as each run's lines say, and then compares plain reads, reads by part and the order. On release 0.4.0 the seeds 0 to 2 all passed on MinIO, and all failed on SeaweedFS.

| Question | Chosen | Rejected |
|---|---|---|
| Which version is current? | A plain HEAD of the key | Comparing both stores' `ListObjects`, which was the plan. SeaweedFS 4.18 lists an object there whose GET gives 404. `IsLatest`, which it sets on every null version |
| The listing and the HEAD disagree | List the key again, since the source may be in use. If only the null version's place within one second is in doubt, the HEAD decides. Otherwise a line asks for one more write in the source | Reordering versions to fit the HEAD. It was built for the null version, and seed 22 showed SeaweedFS giving 404 for an acknowledged write. That went below an older marker, where a rule would soon have removed it |
| Where does a null version go? | Where it is listed, unless it is called the latest and listed below others. Then by its date | Always by date, which a step of the clock upsets in a store that lists truly |
| Where do markers go that may be listed apart? | Pages of one entry tell | Merging by date. Merging only a page that is out of order, which still goes by dates in such a store |
| Where do parts end? | A HEAD that gives 206, or else a GET. The last part is the rest | Asking for the last part too. For an empty one MinIO gives 416, and SeaweedFS closes the connection |
| An earlier run stored a wrong order or wrong parts | A line, after which the operator may delete the version and copy it again with `--undelete` | Mending it in place. An import deletes nothing, and a history grows only at its end |

The same seed showed `ListObjects` keeping an entry of a removed version, for which a false line kept the bucket closed. A plain HEAD now judges such an entry.

**What is still not known.** SeaweedFS gives dates in whole seconds. A null version that is not current goes below the other versions of its second.
