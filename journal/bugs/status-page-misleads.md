# The status page misled in small ways

Found by a model-run test on real processes, with no script.

**How it showed.** In Chromium:

- Five jobs are chosen before they are sorted, so proven ones can hide one that is blocked.
- A search of the audit does not look at an entry's purpose, which the rows show (`AuditFilter::passes`).
- After `audit archive`, a tenant's audit says "No entries".
- While an answer is late, one tenant's audit stays under the next one's name.
- With one of two versions scheduled, it reads as if both were. So does `keyfall status T`.
- A retired key's "Since" is when it was made.
- A deleted tenant cannot be found by name.
- A fingerprint that is found also gets "No tenant has such a name".
- The summary of an exposure outlives its job.
- Runs of blanks collapse in a suggested command, which then names another tenant.
- A pause hides that a deadline is at risk.
- With only a dead node left, it still says "Rewriting the data".

**Cause.** Slips in `main.js` and `views.js` of `admin/page`, and in `report/tenants.rs`.

**Fix.** Each is mended where it arose. Asking about every open job each second would be too much, so the page asks about the five that it shows and five others in turn, and remembers which were blocked.
A paused sweep never ends by itself, so control calls its deadline at risk. With several revoked versions, the page and `status` speak of the first destruction.

**Cost.** Up to five more questions a second from an open page.

**Tests.** The twelve of `test_status_page.py` in `tests/clients/known_issues`, seen to fail without the fix and pass with it.
