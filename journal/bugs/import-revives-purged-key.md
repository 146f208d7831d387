# A later import revived a key whose versions a client had all deleted

Found by a model-run test of recent fixes.

**How it showed.** The source wrote a second version of an imported key. A client then deleted each of the key's versions in Keyfall. The next run made the second version current.

**Cause.** The key kept the date of the client's latest remaining version, and none remained.

**Fix.** If a client deletes an imported version, and that leaves nothing or an older marker on top, the key keeps the date of that deletion.

**Cost.** One more lookup when a client deletes an imported version by its id.

**Test.** `test_an_uncopied_older_write_revives_no_purged_key` failed before the fix. `a_delete_that_was_taken_back_keeps_nothing_out_but_a_purge_does` covers the range's part.
