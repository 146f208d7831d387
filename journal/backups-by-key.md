# A backup is known by its key

**The problem.** Control knew a backup by its place. A stolen folder was updated again through a link, through `..`, from another voter, with `--offline`, or after a waiver. A new folder under the stolen key was never refused. Each put the new keys within the thief's reach, behind exit code 0.

| Option | Verdict |
|---|---|
| Resolve the path | Mends links and `..` only |
| Judge the folder by the state in it | Mends every other name of that folder, but not a new folder under the old key |
| Record each backup key's fingerprint, and let a theft name fingerprints | Chosen. The check is in `Folder::update_in_order`, which every run passes, and which copies only the keys of the view that it has checked |

Control makes the same check when a run begins, so that a refused place is not registered. A waiver changes nothing in it.

## A key that control does not know

That is so for a place that it has never seen, and for a record from format 7 with no run since. The theft then names every key that control knows, forgotten ones too. Two more rules cover the rest:

- A folder whose own state lacks the theft was in use at the report, and is refused.
- A key that an earlier release made is refused. Its file has no date, a copy gets a new one, and a voter has only the public key. A new prefix would have kept 0.4.0 from reading the key. So a new key is drawn until its fingerprint begins with two fixed bytes. That takes about 65,000 draws and leaves 240 random bits. One old key in 65,536 passes for new.

A fixed mark left a new key that control had never seen, as after an offline backup. So the mark is now those two bytes plus the number of the newest incident, which the command asks for as it draws the key. Such a theft refuses every key but those with its own mark or a later incident's. Each later incident lets one more old key in 65,536 pass.

| Other option, not built | Verdict |
|---|---|
| A voter notes the keys of its offline backups, and tells control | That voter's disk is usually set aside next |
| A date in the key | It trusts the clock of the machine that drew it, and the public key has no room for it |

## Traps

- A run may begin with a wrong key, or at an empty mount point. If its key replaced the record's, the theft would name the wrong one. So the command compares the key with the folder first, and control trusts a key only once its run has ended.
- A repeated report of an unknown place would bar the key that was made after the first. So a repeat is a new theft only if that place has had a key which no report covers. The first version looked only at its present backup, and the random test found a forgotten one.
- One path on two hosts may be under two keys, so a report that gives only that path counts as unknown.
- A theft from format 7 names no keys. If it barred old keys, the upgrade would stop the backups that had answered it. It goes by places as before, but its waiver frees only the voters' other backups. That alone let the stolen key begin a new folder after the upgrade, as a model-run test of upgrades found. So an old key now begins one only if a backup that still works has it.
