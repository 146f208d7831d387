# One Raft log for a node, read only at the start

**Problem.** Hundreds of groups must share one sync. fjall can drop synced batches after one flipped bit without
saying so, and raft-engine needs a protobuf with an open advisory. In a shared log, an idle group also keeps old files alive.

**Decision.** Unpurged entries live in memory, and the files only bring them back after a restart.

- Whatever queued up during one sync is the next frame. A frame is written only once the one before it is synced, so a bad
  frame with a good one after it is corruption, and the node starts a new incarnation. A bad last frame may be either, and is
  dropped; the recovery of rule 11 makes up for it. A test flips a bit in each byte of a log in turn.
- When a file passes 16 MiB plus four times the live data, each group's remaining log is copied to a new file, a little
  with each write, and the old file is deleted. Tracking which files each group still needs was the other way; it saves that
  copying, but needs it anyway for idle groups.
- A group is checkpointed at 20,000 entries or 16 MiB, and sooner once the node holds 64 MiB. A quarter stays for slow followers.
- No snapshot is stored. One is streamed from the live machine when a follower needs it, and spooled there before it is installed.
- A failed write or sync closes the log for good, since the kernel may have dropped the pages.

**Not tried.** Preallocated files, which would spare each sync a metadata update but cost disk with 150 nodes on one machine. A
lone proposal takes 0.8 ms without them.

**Limits.** A follower that is further behind than the kept entries needs a whole snapshot. The tests run on the disk in memory,
and cut its power at every crash; three of them fail if the sync is taken out.
