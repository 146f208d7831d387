# A catalog that has filled the disk never shrinks

Script: `repro/cases/catalog-full_voter_never_gets_deletes.py`. Found by a model-run test of the catalog.

**How it shows.** With no object left, nodes stayed full and unsettled, and in some runs every PUT was still refused.

**Cause.** As read: runs merge only if their inputs fit in an eighth of the free space, however little would come out (`catalog/src/store/sealed`). A voter that is short of space also refuses all entries, deletes too.

**Open.** `test_deleting_every_object_shrinks_a_catalog_that_filled_the_disk` in `tests/clients/known_issues` is expected to fail.
