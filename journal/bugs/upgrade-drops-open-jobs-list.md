# Upgrade drops open jobs list

**This is open.** A model-run test of recent changes found it, with `repro/open/review-upgrade_drops_newest_certificates_list`.

**How it shows.** A certificate of format 4 has no exposure list if its job was still open at the upgrade.

**The cause, by reading.** `keep_lists_of_format_4` gives the list to the open job or to its last certificate, never to both.

**A proposed fix.** Give it to both, unless a revocation has widened it since. Nothing was tried yet.

**The test.** `test_a_certificate_whose_job_is_open_at_the_upgrade_keeps_its_list` is expected to fail.
