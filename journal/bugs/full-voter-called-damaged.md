# A full voter's audit was called damaged, so it could not be archived

External script: `keys-archive_refused_when_voter_is_full`. Found by a model-run test of keys and evidence.

**How it showed.** `status` advised an archive, which refused. `audit verify --repair` then set the full voter's sound chains aside.

**Cause.** A copy that could not be completed counted as one that was cut.

**Fix.** A voter that has no room, and whose only fault is to be short, is named as not checked. A repair never sets aside a copy that is only short.

**Test.** `a_full_voter_is_not_called_damaged_and_a_repair_takes_nothing_from_it` failed before the fix and passes with it. The script holds.
