# Several disks to a node

## The problem

A sweep ran at one disk's limit, and a node had one data directory. Real servers have 4 to 24 disks.

## The design

Each disk is a member, so every rule about a node's lease, fence, incarnation and report holds for a disk with no new code. Its id is its node's plus a million times its number.
So any code can tell a disk's node from the id alone: the network does, to check a certificate, and the planner does, to keep a group's members apart.

| Question | Taken | Not taken |
|---|---|---|
| What is a member | Each disk | The node, with several folders. One dead disk would void the whole node's word |
| Processes | One | One for each disk. Twelve disks would make 144 times the connections, and need twelve certificates |
| Identity | The node's certificate, and two disk numbers in each call | An id from control for each disk. Calls could not be checked before a view arrives |
| A disk's failure | Each start has a runtime, which is dropped. The next start waits for the last one's disk jobs | One runtime, with each part stopping its own tasks. One task that was missed would write beside the next start |
| Disk 0's failure | As any other's | Restarting the process, which would cost all disks |
| Leases | One for each disk, sent in one call | One for the node. A hung disk would hold up its counter |
| Views | One disk polls, and another only when its view is overdue | A task of the node. It would need a member's address book and era |
| Disks in the config | A table by number | A list, in which removing one would renumber the rest |
| An order for a node | Expanded by the state machine | One order for each disk. A disk could join in between, and a refusal would leave half done |

Only the first column was built, so the others have no figures.

## Figures

`bench/disks`, at 40 MB/s for each disk: one disk took 55.9, 55.6 and 55.7 s, and eight took 8.0, 7.9 and 8.5 s. The limits allow 53 and 6.7 s.
The machine had a load of over 100 on 32 cores. What costs the eight their last 1.3 s was not measured. Each had only four segments.

Control's state for 150 nodes of 12 disks, in a development build on that machine, without a network:

| | |
|---|---|
| The view, the list of nodes, a destruction's record | 372, 76 and 17 KB |
| Founding, one plan | 289 and 267 ms |
| The cluster's status, the list of nodes, a job's blockers | 35, 41 and 4 ms |

Five nodes of four disks, under load and with `evict_after=20s`, had one disk give only errors, one hang, and one disk 0 give only errors. Each job took 20 or 21 s and listed that disk as outstanding.
No process ended, and no request to another node or to a node with a sound disk 0 failed. Of 100 seeds, 89 were made to have several disks, and all passed.

## Wrong guesses

- Each disk's end of the network began with a clock of its own. A server takes the quickest call on a connection as its measure, so the calls of a disk that had restarted ten seconds
  after the others all seemed ten seconds late, and were dropped for good. The simulation has no shared connections. The first test with real processes found it.
- Dropping a runtime was to free all of a start. But each catalog replica holds its home, so every restart of disk 0 kept its catalog's memory and eight descriptors.
- `node abandon` refused a dead disk, since its process still answered a ping.
- The first metrics were new ones, such as `disk_free_bytes`, which no alert knew. The usual ones now have a label.

## Left

- A call to a node with several disks changes threads twice more than a call to another. With that and the further upkeep, requests cost more. Three nodes under 600 reads and 160 writes a second for 8 s took 7.6, 8.8 and 8.3 CPU-seconds with one disk each, and 10.0, 9.9 and 10.2 with eight.
- Each disk's scheduler takes the node's cores for its own, so the least rate that lag can cut a node to grows with its disks.
- Adding a disk needs a restart of its node, and so does replacing one to which a call still hangs.
