# The upgrade dropped the list of an open job's certificate

A model-run test of recent changes found it, with `repro/open/review-upgrade_drops_newest_certificates_list`.

**How it showed.** A certificate of format 4 had no exposure list if its job was still open at the upgrade.

**Cause.** The rise to format 5 gave the list to the open job, or else to the job's last certificate.

**Fix.** The rise to format 6 gives it to each of the job's certificates that was counted behind the latest fence. A further revocation widens the list, so a certificate from before one gets none. The rise to format 5 is unchanged, since logs may have it.

**Cost.** None.

**Tests.** `test_a_certificate_whose_job_is_open_at_the_upgrade_keeps_its_list` and `each_certificate_of_format_4_that_counted_the_newest_list_keeps_it`.
