# A certificate dated "Disks clean" before the last disk was clean or evicted

Found by a model that followed the manual.

**How it showed.** A node was dead during a job, and was evicted after 10 s. The certificate said "Fence held (after 4s 193ms)", and then "Disks clean (after 266ms)".

**Cause.** `swept_at` was the latest of the disks' reports, and a dead node sends none.

**Fix.** From format 5 a job notes when its survey begins, which is once the fence holds and every remaining member has reported. `swept_at` is no earlier than that. If the survey must begin again, the later time counts.

**Across the upgrade.** That fix left two wrong statements by this release.

- If the survey began in format 4 and the certificate was issued in format 5, it was still signed with the early time. It now gets the time of the proof, which is the next one known.
  Test: `a_proof_from_before_the_upgrade_is_not_certified_with_an_early_time_for_clean_disks`.
- `certificate show` and `verify` printed an older certificate's time as if it had today's meaning. They now add, marked as unsigned, that it may be too early, and give the time of the proof.
  Every older certificate gets this, since none dates its evictions. Test: `every_released_format_is_read_back_and_comes_to_be_sealed`.

**Left.** Certificates that were issued before the format rose keep their signed time.

**Test.** `the_disks_are_not_called_clean_before_the_eviction_of_one_that_never_reported` failed before the fix.

**Expected failure.** `a_certificate_of_format_4_dates_clean_disks_after_the_eviction_that_it_waited_for` shows what is left. This release still signs the early time while the format is 4.

That has no fix: the earlier release's voters sign the same text, and a signed certificate never changes.
