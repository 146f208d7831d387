# An import misjudges two kinds of early delete

Open. A model-run test of [an earlier fix](import-copies-key-deleted-before-its-first-copy.md) found them. It has no script.
Both need a client to delete, during a move, a key of a versioned bucket that no run has copied yet. The causes were only read, and no fix was tried.

**A version that nobody deleted is left out.** The client makes two delete markers, and removes both. With one marker the version is copied.
During a move, `note_removal` notes the date of the clients' latest change for any key, and that outlasts the marker. The import reports the key and exits 1. `--undelete` copies it, but also brings back what was really deleted.
Expected failure: `test_a_version_is_copied_once_both_of_a_clients_markers_are_removed`.

**A version that was deleted by its id is copied, with no report.** The delete names the source's id and gets 204. `delete_version` finds no such version, and notes nothing.
Expected failure: `test_a_version_that_was_deleted_by_its_id_before_its_first_copy_stays_deleted`.
