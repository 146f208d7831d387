# What a catalog on another disk is worth

**Problem.** A start deleted the catalogs of earlier incarnations. One boot before the disks were mounted thus erased most voters of every range. And a range that had really
lost most of its disks could never serve again.

| Option for a disk that comes back | Why not |
|---|---|
| Run the old replicas in a second Raft host | A leader would replace them, and erase each before its successor is filled |
| Copy the old rows into the new incarnation | It forgets votes, which is what incarnations are there to prevent |
| **Control gives the disk its old incarnation again** | Chosen. To Raft the node was only away |

Other incarnations' folders stay until every range has passed a read barrier without them. Control's directory alone would not do, since it may be out of date, and the folder
may be too damaged to say which ranges it held.

**A rebuild** makes the most advanced survivor the only voter, with its whole log, since a follower's last acknowledged entry is usually not yet applied. Three things keep
two copies of a range from serving. Control first bars the lost disks from resuming. Every other survivor must answer. And a survivor that missed a split gives up the part that
the child has.

**Full disks.** Refusing new data when any voter is short would let one full disk stop a range, and refusing only when the leader is short lets followers die. So a range
refuses when its roomiest majority is short, and a voter that is short alone refuses entries for as long as its leader says that it can do without it.
