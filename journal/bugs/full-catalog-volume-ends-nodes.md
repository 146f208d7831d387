# A full volume at catalog/ ended its nodes

Found by a model-run test of the storage core. Script: `t5core-full_catalog_volume_ends_nodes.py`.

**How it showed.** With `catalog/` on its own volume, metadata filled that with no refusal. The nodes ended, and could not start.

**Cause.** The catalog measured the free space of the data directory.

**Fix.** It measures its own folder. Such a volume got [a ballast](catalog-volume-has-no-ballast.md) later.

**Cost.** None.

**Test.** `test_a_full_volume_of_the_catalogs_own_refuses_new_objects`. It was seen to fail without the fix and to pass with it, and the script holds.
