# One meaning for each word

**Problem.** Six words each had several meanings. `Room` was three types and `Standing` three, and "in doubt" could be said of a key, a log, a fill, a chunk, a route or a folder. A search for one found all the others.

Each word kept the meaning that users see most, since `settled` and `node abandon` are in their scripts. The [glossary](../docs/architecture.md) has the result. Older entries in this journal keep the words of their day, so this table translates them.

| Word | Still means | Its other meanings are now |
|---|---|---|
| Spare | Free bytes | An *avoided* peer, a key version that is *exempt* from a fence, `can_do_without` a voter, the fault run's *side* tenant |
| Room | Nothing | *Space*; the store's `Reservation`, the catalog's `SpaceLevel`, a listener's `Turnover` |
| Standing | A node's reported health | Raft's `RecoveryState`, the PKI commands' `TrustStatus`, a *persistent* queue |
| Settled | A node holds all that it should | A bucket's change is *installed*; the store's `drain_writes` |
| In doubt | A fill that a survey must judge | An *unverified* key, a *suspect* log or folder, an *uncertain* exposure, a survey's `Shortfall` |
| Abandon | `node abandon` | *Orphaned* rows, *unused* copies, a *cancelled* deletion, a *stale* snapshot, `Member::halt` |

"Degraded" was the first choice for a spared peer, but it already names a group that lacks copies. "Backfill" would have been a second name for a fill.

Postcard has no names, so a renamed field or variant changes no byte. None of the renamed ones is in a type that is written as JSON or TOML.

Names that scripts see stayed: the file `owner.spare` and the blocker `key-in-doubt`. So did the text of messages, logs and certificates, which has the old words in a few places.
The rules in `tests/rule-removal/rules.toml` lost their numbers, such as `d32-`.
