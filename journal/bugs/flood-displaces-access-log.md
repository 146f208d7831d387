# Strangers' requests displaced a tenant's access log

A model found it by reading the code, and it was a stated limit before a test showed it. It has no script.

**How it showed.** With `access_log_bytes` at 64 KiB, unsigned requests removed the record of a tenant's write within seconds.

**Cause.** All records share the files and their limit, and the oldest closed file goes first.

**Fix.** From format 6 a gateway has an allowance for each of three kinds of refusal: unsigned, with a key that was not verified, and over a tenant's rate. A wrong signature counts, since a key's id is no secret. Past the allowance, each batch has one note in place of the records, which readers show as a gap of refusals. Such records also leave half of the gateway's memory for the log to the others.

**Not chosen.**
- One allowance for all: a load balancer's unsigned probes would use it up, and hide the attempts with a revoked key.
- Having holders strip the strangers' sections from old files. Each segment would still leave a file and an entry in memory, and a wrong signature is kept in its tenant's section.
- An allowance for served requests. It would drop the newest reads of a busy tenant, and make `read` null just when a thief is copying.

**Cost.** A long flood's refusals are only sampled, and a stranger can cause a gap of refusals in every tenant's listing. The notes take about 15 bytes a second.

**Served requests.** A tenant's own served requests displaced the others' records too, until holders [shared the log out](../sharing-the-access-log.md).

**Tests.** `test_strangers_requests_do_not_push_a_tenants_records_out_of_the_log` and `a_flood_of_refusals_displaces_no_record_and_is_noted_for_those_whom_it_concerns`.

**Expected failure.** `test_refused_requests_do_not_push_a_tenants_records_out_of_the_log_in_format_5` shows that strangers still displace records until the format is 6.

**Since format 7.** No node serves in format 4 or 5, so what was left of this in those formats cannot happen, and its expected failure is gone (`../two-formats.md`).
