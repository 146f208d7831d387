# An import brought back an uncopied key once a rule had cleared its marker

Found by a model-run test of the import. It has no script.

**How it showed.** During a move, a client deleted a versioned key that no run had copied. A rule with `ExpiredObjectDeleteMarker` removed the lone marker. The next run copied the key, and exited 0.

**Cause.** A rule's removal noted the date of an object, but never that of a marker, which might be the rule's own.

**Fix.** It notes the marker's date if that is a client's. No version names its author. But a rule's marker always covered an object, so a marker counts as a client's if it was the key's first version, or if the key has lost no imported version. A client that replaces or removes a rule's marker beneath its own notes the date at once.

**Not chosen.** Noting every marker's date. A rule's own marker would then keep out a version that nobody deleted, even after it has gone.

**Cost.** During a move, a row for each such marker, and a scan of the key's noted changes when a marker is removed. One more lookup when a write replaces a null marker.

**Tests.** `test_an_uncopied_key_stays_deleted_once_a_rule_has_cleared_its_marker` fails without the fix and passes with it. The model's `imports.rs` has the other cases.
