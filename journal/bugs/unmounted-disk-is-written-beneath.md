# A node writes beneath a disk that was unmounted

Script: `repro/cases/operation-unmounted_disk_is_written_beneath.py`. Found by a model-run test of sick nodes.

**How it shows.** A key node made its 64 MiB ballast on the disk beneath, and a storage node wrote its small files there.

**Cause.** Not traced. Files are opened by path, and nothing seems to check that the path still leads to the folder that the node locked.

**Open.** `test_nothing_is_written_beneath_a_disk_that_was_unmounted` in `tests/clients/known_issues` is expected to fail.
