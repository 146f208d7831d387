# New keys went under a stolen backup key

**Found by** a model-run test of the promises.

**How it showed.** After `incident open --backup`, `backup create` updated the stolen folder and exited 0 if it was named through a link or `..`, with `--offline`, or after the waiver that the incident advised. `status` advised that very command. A new folder under the stolen key was accepted too.

**Cause.** Places were compared as text, only by control, and a waiver lifted the refusal for all of them.

**Fix.** [A backup is known by its key](../backups-by-key.md). `backup-stale` advises to erase and forget such a backup.

**Cost.** Format 8. The report of a backup whose key control does not know bars every backup's key.

**Tests.** `whatever_operators_do_no_run_begins_under_a_stolen_key`, the others in `stolen_backups.rs`, and `a_stolen_backup_gets_no_new_key`.

**The script that first showed it** made its backup by hand under a key of its own, and demanded that `incident open` exit 3. Voters with another key no longer hold the incident up, so a first copy demanded 0. An independent test found that weaker, since the waiver then changed nothing. Its own copy makes that backup under the voters' key (`automatic.key` for `by-hand.key`), fails on 0.4.0, and holds.
