# Formats that can change

**Problem.** Every message and stored value is positional postcard, and a decoder took exactly one version. Nearly every planned fix needs a field
somewhere, often deep inside control's state or the view. And an upgrade must roll, and be possible to undo.

| Option | Cost of one new field | Verdict |
|---|---|---|
| A frozen copy of each version 1 type, and a conversion each way | A copy of every type that contains it, up to the root: some dozens for a field in `Node` | Kept only for a layout that changes altogether (`Format::migrate`) |
| A self-describing encoding from version 2 on | None later, but version 1 must still be read and written during an upgrade, which is the first option again. Larger and slower on the data path | Not built |
| Optional bytes at the end of a message | Works only at the outermost level | Not built |
| A field attribute that gives no bytes in version 1, with the version in a thread-local | One line | Chosen |

Serde passes no context to a field, hence the thread-local. It is set only around a synchronous postcard call. Outside such a call the version is 1 and a
new value is an error, so a forgotten site fails in its first test instead of dropping data.

**Who knows which version to write?** My first plan passed the cluster's version to every encoder, through the store, the key ring and the Raft log. Instead a value is
written in the lowest version that loses nothing, and those who *set* a new field ask the view. On the wire the link's ALPN decides, so a request is encoded only once its link is open.

**Control's log** is encoded at the cluster's version, which drops new fields until the raise. That left a race, found on paper: a leader that has not yet applied the raise
strips a command that then lands after it. Each entry therefore carries the version that its proposer knew, and an older one is refused and sent again.

**A wrong guess.** I meant to found a new cluster at version 2. But a leader that lags proposes `Found` too, into an old cluster's log, where an old voter could not read it.
So every cluster is founded at 1, founders that have never started do not count, and the raise follows at once.

**Left.** A node notes the raise in its `owner` file just after it sees it, not before it stores anything new. An old binary that is started in that moment meets version 2 in another file first.
