# A certificate denied a leak that an open incident had reported

**How it showed.** `incident open --backup` waited at its first step, as did the report of a key node whose eviction had to wait. A routine job that was open, or that a standing order began meanwhile, ended with a signed "No leak of these versions was reported", and no exposure list.

**Cause.** Only the incident's own revocation made a routine job real, and that comes after the first step, since the thief would get any earlier key.

**Fix.** A routine job destroys nothing while an open incident names one of its versions as stolen. That is a gap in the one safety predicate, so it also covers the moment between the first step and the revocation, and an incident that a restore recalls. The incident's job then joins it, even if the step `tenant-keys` is waived. No routine job begins until the first step has ended: `key rekey` exits 3, and standing orders wait. No stored field was added.

**Not chosen.** To make the job real as the incident opens. Without a new key, disks that have reported [would not report again](leak-during-a-routine-job-stops-it.md). With one, the cluster would move all data under a key that the thief gets too, and that no backup has if a backup was stolen.

**Left.** An incident that waivers have closed holds nothing, so a routine job then ends as routine.

**Tests.** `a_routine_job_destroys_no_stolen_key_before_the_incidents_job_has_joined_it` and `no_routine_job_begins_while_a_thief_would_get_its_key`.
