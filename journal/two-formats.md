# Running only formats 6 and 7

## The problem

Release 0.3.0 ran formats 4, 5 and 6. Outside control's state machine, 94 lines compared formats, and nearly all of them let an old program run beside a new one. No test ran such a program: the tests held a cluster back by leaving one node stopped.
Nine known issues existed only while a cluster served in format 4 or 5. Nothing counted the comparisons, so each feature added some.

## The design

Formats 1 to 5 open through `keyfall migrate`, and **no node serves in them**. That one rule is what lets the comparisons go:

- Control commits nothing below format 6 but the rise, so it registers no node and grants no lease.
- A node that a leader of 0.3.0 registers in format 4 or 5 waits for the rise before it starts any part.

| Question | Options | Chosen |
|---|---|---|
| Which format does a migration end in? | 6, and then the usual rise, as `one-format.md` did. An absent host would then hold back every fix of format 7 until it is evicted. And 0.3.0 could still start on the data | The newest. An absent node cannot run its old release again anyway |
| When does the leader raise it? | At the first registration, as before. But this release shares wire version 6 with 0.3.0, so one migrated voter can come to lead two that cannot read format 7 | Once most voters have asked to register with this release |
| What of a node that was left running? | The rise names its start as a reader, so it would get leases with a view that it cannot decode | Its next renewal ends its start, and its next registration is refused |
| Where are format 4's volumes converted? | In `migrate`. Superblocks need the node's id, the voters' word on whose volumes these are, and the key nodes' root keys, so that would be a second way to do all of it | At the first start, by the code that did it at the rise. Only the way back to format 4's files went |
| How is a directory marked? | The file `migrating` and a new `owner`, as before. The release of format 5 does not read `owner` | One write of the format, in the superblock or else in `owner`. A migration has no half-way state |

## What it gained

| | Before | After |
|---|---|---|
| Lines that compare formats, outside `control/src/state` | 94 | 13, with `.ci/format-gates` allowing 25 |
| Lines under `src/`, with their unit tests | | 434 fewer |
| Wire versions | 4 | 2 |
| Known issues of old formats | 23 | 14 |

Of the 13, four are in the codec, five are rules that replay needs, and two read old backups. The other two are for a migrated cluster that cannot elect a leader: before format 5, only `skip-recovery` can be ordered.
No speed was measured, and none is expected.

## The known issues

Eight went, since they need a node that serves in format 4 or 5: `audit list` beside a voter of format 4, and on full disks; the learner's wait; the copied voter; the eviction of sound nodes; the 501 of a cut-off node; the rebuild during a change of voters; and the fixes that began only with format 6.
A ninth was fixed: `inspect` calls an old `segments/` empty only if a node has left some file there.

The plan was to make three more into conditions that `migrate` checks. None can be checked on one stopped host, so they stay:

- **The dead key voter.** After a clean stop of a cluster, the last voter's view shows every other as down. Writing a restart proof in `migrate` would end the wait, but would vouch for an old image of a disk too (`bugs/upgrade-beside-dead-voter.md`). It is a step of the manual, and `status` names the way out.
- **The range without a leader** depends on what several nodes' replicas know.
- **The node that refuses its own `keys/`** has the same bytes as one that was given another's. Its refusal names the remedy, which works after the migration too.

## What failed

- The first version refused an unmigrated node as each disk was claimed. A node with several disks goes on without its first, so it ran, and its further disks tried to register. The test of the refusal hung on the fixture of format 5. Such a node is now checked before any disk starts.
- A trial migrated the voters one by one while a third still led on 0.3.0, in format 5. That leader registered them, so they waited for the rise and never asked again. Once all were migrated, the new leader saw no majority, for good. A waiting node now repeats its registration, and the same trial ends in format 7. No kept test has this, since it needs the old binary.
- A test that migrated the fixture of format 5 without one of its four voters did not serve. A fixture has no restart proofs, so that start counts as a power cut. `node abandon` ends the wait, and that is the test now.

## Tests that changed

Those that held this release in format 4 or 5 went, if they only showed that it kept from doing something there.
Five had this release *make* old data in that way. The real old binaries made it once, as small fixtures in `tests/clients/known_issues/fixtures/`.

`keyfall-faults run --upgrade` had four excuses for format 4, which went: a missing exposure list, names in the clear until the end, no lifecycle rules, and no further disks or zones.
It demanded nothing of clients' answers without `--single`. A step of an upgrade now may cost no client of another node a request. `tests/upgrade/run` builds the previous release and runs it.

## The upgrade from the real 0.3.0

Two rounds ran, with unoptimised builds of both releases on 32 cores that other work shared. Each made 15 upgrades and 7 downgrades of nodes beside 26 or 27 jobs. In both, the history was linearizable, the format rose only at the end, no disk was taken for a new one, and 0.3.0 refused the disks afterwards. **Neither passed.**

| Seed | Load average | Load | Checked operations | Errors at running nodes | What failed |
|---|---|---|---|---|---|
| 157677 | About 165 | `--rate 100` | 75,479 | One 503, while the last node was killed, and none in a step of the upgrade | That error, and waits of up to 11 s. With no fault at all, waits reached 6 s |
| 120032 | About 70 | `--rate 40 --clients 10` | 33,132 | None, and the longest wait was 534 ms | One revocation took 7.2 s, against a limit of 6 s |

That revocation ran through four restarts in six seconds: a storage node's, and then each key voter's. The limit is a lease and a second, which allows for one. Whether that is the whole cause was not shown, so the limit stays.

**With release builds on a quiet machine, the round passed at its first try** (seed 685575). It made 15 upgrades and 7 downgrades beside 38 jobs, and checked 702,878 operations. No client of a running node got an error or waited over 152 ms, and the longest revocation took 2.4 s.
