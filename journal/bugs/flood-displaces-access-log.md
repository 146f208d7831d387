# Strangers' requests displace a tenant's access log

**Open.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** With `access_log_bytes` at 64 KiB, unsigned requests remove the record of a tenant's write within seconds.

**Cause.** All records share the files and their limit, and the oldest closed file goes first.

**Test.** `test_strangers_requests_do_not_push_a_tenants_records_out_of_the_log` is expected to fail.
