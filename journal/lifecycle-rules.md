# Lifecycle rules

**The problem.** Nothing expired. After `restic prune` on a locked bucket, 31 MB was live and 94 MB stored, and every job rewrote all of it. A rule deletes with nobody watching, so it must never be wrong.

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Who searches? | Each range's leader, in its own rows. It needs no call, may be stale, and grows with the ranges | One gateway for each bucket, by listings: 300 million objects would go through one node |
| Who decides? | The range, as it applies each expiry, with the same function as the search | A plain conditional delete. It cannot see that a version is current again, or that the rule has gone |
| Where are the rules? | In a row beside the home. Ranges get only their epoch, by the installation that versioning uses, and a command carries its one rule | In the bucket's state, which every request decodes |
| What is a version's age? | The steady clock since its commit, which costs 7 bytes a version | Its date. One leader with a clock in 1970 would have its writes deleted at once. Keeping the reading only in buckets with rules fails for rules that come later |
| Since when is it noncurrent? | The command names a newer version that still exists. Later, one that goes was made to [hand its date down](bugs/noncurrent-days-start-again.md) | A date in the row, which each overwrite and each removal of a newer version would have to mend |

The reading of the steady clock also keeps [earlier outages](bugs/earlier-outage-delays-dates.md) out of ages. Only a rule with a `Date` is late by those.

A search must not name a version that it is about to remove as the proof of an older one's age. Otherwise each pass would remove only every second version.

**CORS.** A preflight has no signature, and bucket names are per tenant. The tenant is taken from `X-Amz-Credential`, which is all that presigned URLs need. Allowing every other preflight would have served SDKs
in browsers too, but would answer "allowed" where the bucket's rules say no. The rules are read for each request with an `Origin`, which costs one lookup and is never stale.

**Tests.** `objects/tests/model/lifecycle.rs` forces each race between a search and its commands. `a_jump_of_every_clock_expires_nothing` runs in the simulation. `test_lifecycle.py` races holds with expiry through a kill and a job,
and `test_cors.py` uses Chromium.

The fault run races holds with expiry too. Its first round (60 s, 17 faults, 6 jobs) passed, with 283 holds that came first and 228 expiries that did.

With the checks of the epoch, the steady clock and the version taken out, `what_happens_after_the_search_saves_a_noncurrent_version`, `no_wall_clock_brings_an_expiry_on_early` and `a_write_after_the_search_is_neither_removed_nor_hidden` failed.

Ceph's s3-tests gave one rule two prefixes, of which one begins the other. That was refused at first, and now means the longer.
