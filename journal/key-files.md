# Key files, and the vote that depends on them

**Problem.** Keys stay out of Raft, so a key and control's record of it are made in two steps, and a leader can die
between them. A key node may vote only once it holds every live key (rule 5), yet it learns which keys are live from
control, which needs its vote.

**Files are named by fingerprint.** Two leaders can each make a key for one version; control commits one, and the
other is erased when the view shows that. A key whose version control has never committed is kept. Removing it after
a timeout was the plan, but a node cannot tell "never committed" from "my view is old", and a wrong guess loses a
tenant. Such a file is about 80 bytes and protects nothing.

**The ring starts before control** and follows whichever view is newest. Working through a restart of everything
showed a trap: control's replica reopens at its last checkpoint, where an erased key still looks live, so the node
would wait for it for ever. A node therefore saves the list of live keys before it erases one, and passes that list
to peers that ask for a dead key.

**A departure from rule 5:** a node also votes if every other voter has said that it lacks the key too. Withholding
the vote cannot bring the key back, and would stop every tenant and the admin API. The node still does not report
that it holds every key, so no destruction can rest on it.

**Each key node has its own root key,** and keys cross between them under TLS alone. With one shared root key,
rotation would be a protocol across nodes, some of them down. Now it is local, and an old disk under a lost root key
is the same case as an empty one.

**A record's nonce comes from its header.** A data key seals one chunk, so a fixed nonce looked safe. But a writer
whose group has closed seals the same chunk again for another group, and GCM gives away its authentication key when
one nonce meets two different associated data. Callers could take a new key each time; the hash makes it impossible
to forget.

**The fence needs no lock on a key node.** A lock held from the check to the reply would still end before the bytes
leave the socket. Each call instead looks at the lease and the view last of all, and a storage node drops what
arrives under a version that it has fenced.
