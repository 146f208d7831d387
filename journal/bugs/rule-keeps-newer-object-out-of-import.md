# After a rule expired an imported object, the source's newer one was never copied

Found by a model-run test of recent fixes. It came with c30007ae, and was in no release.

**How it showed.** The source overwrote an imported key, and a rule in Keyfall then expired the old content. Every later run reported the new object as deleted.

**Cause.** A rule counted as a client, so its deletion kept out all that the source had written before. But a rule judges one version, not its key.

**Fix.** A rule is an author of its own, and marks only the version that it deletes. It leaves a date on the key only where it cleans up after a client. For that, an imported version notes that a client has covered it.

**Not chosen.** Dating the key as soon as a client covers a version. A delete that the client takes back would then keep the source's versions out.

**Cost.** One small row for each imported version that a client covers. With versioning, a rule's marker keeps older versions out for as long as it exists. On a key that a client has also written or deleted, its date can outlast it.

**Test.** `a_rules_cleanup_keeps_the_date_of_a_clients_marker_but_not_of_its_own`.

**Since format 7** [a bucket is closed while it is imported](../closed-imports.md), and no rule acts in it. `test_a_rules_marker_keeps_no_version_of_the_source_out` passes.
