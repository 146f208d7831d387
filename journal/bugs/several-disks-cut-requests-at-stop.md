# Several disks cut requests at stop

**This is open.** A model-run test of storage found it, with `repro/open/store-several_disks_cut_requests_at_stop`.

**How it shows.** A node with several disks cuts its requests 45 s after SIGTERM, whatever `stop_timeout` is, and does not stop cleanly then.

**The cause, by reading.** `STOP_LIMITS` gives disk 0 a fixed 45 s.

**A proposed fix.** Give it `stop_delay` and `stop_timeout`, and a margin. Nothing was tried yet.

**The test.** `test_a_node_of_several_disks_finishes_a_long_upload_as_it_stops` is expected to fail.
