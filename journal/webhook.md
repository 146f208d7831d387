# Telling operators of jobs

**Problem.** Nothing said that a job had begun, stuck or ended. Key nodes logged no revocation, and most kinds of problem had no alert.

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where do events wait? | In control's state. The command that fences or certifies also queues its event, so no crash can part them | Following the audit, which has no entry for "blocked", and can be archived |
| Where is the secret? | Nowhere. It derives from the credential key and a salt, as S3 secrets do | In the state, whose log and backups hold no secret. In the view, which every storage node has |
| Which signature? | That of Standard Webhooks, which has libraries | The voter's certificate, for which each receiver would have to check a chain |
| In which order? | One at a time. An event that is always refused holds up the rest, and `status` says so | Several at once, by which "certified" could overtake "revoked" |
| When is a job blocked? | When `status` has shown a blocker at two looks, ten seconds apart | At once. A healthy job opens with `key-not-spread` |
| How does every problem get an alert? | One rule for all kinds that have none of their own | A rule for each kind. Kinds are strings in many files, so a list would fall behind |

## Cost

`reprotect --all` on 3,000 empty tenants and five nodes, in a debug build on an overloaded machine. The three cases ran by turns, twice.
The receiver was on loopback, and verified each event with the Python package `standardwebhooks` 1.4.2.

| Webhook | The command took | The last of 6,000 events came |
|---|---|---|
| None | 3.4 and 5.2 s | |
| Accepts | 4.6 and 5.7 s | 3.6 and 4.2 s after the command's end |
| Never answers | 5.0 and 5.5 s | |

The runs are too few and too noisy to show a small cost. They do show that no job waits for a receiver.

## A wrong guess

The sender at first reported every failure. In the second round, an attempt on the silent receiver timed out after the address had changed, and `webhook test` blamed the new one.
It now checks that the webhook is still the same.
