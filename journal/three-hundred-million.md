# A job over 300 million chunks

**The question that one machine cannot answer.** One machine has held a node's share, six million copies. It cannot show what 150 such nodes do to the five key nodes, to control and to the catalog's proof.
Does a job rewrite 900 million copies under the reference rates in ten minutes, proof included? Which phase sets the time? Does the cluster then restart whole?

Eight storage machines with the same count on each come first, to rehearse the script and to size the preload.

**The answer is yes: 303 s.** [The page of tables](tables-of-0.2.md#300-million-chunks) has each phase. The build was 1483bad5 with trial switches, so it lacks the later [patience of relief](writes-beside-a-job.md). 164 groups were moving 100 s into the job.

## The preload

| On eight machines; one run of 10 to 15 s each | PUTs a second, a node | Catalog and Raft calls a second |
|---|---|---|
| As built, 128 at once | 760 | 1,720 |
| Admission's limit lifted, 256 at once | 1,450 | 1,490 |
| **And each block in the order of its names** | 1,950 | 420 |
| And 900 at once | 2,310 | 410 |

The first row would have needed 44 minutes, or 470 core-hours. The order by names is now in the load tool. The lifted limit was a trial switch, which also ignored control's limit. It was on for the preload alone, and is not in the tree.
With both and 384 at once, 150 machines wrote 300 million objects in 20 minutes. 65 loaders gave up on `SlowDown` in the first two minutes, and resumed.

**Wrong guess:** the roofline's 850 µs of CPU for a PUT. With tunnels, these machines spent 3.7 ms.

## What it showed

- The median node swept 41,000 copies a second, and the slowest 14,000. One idle machine had done 255,000. A call for keys in bulk took 50 ms at the median, with the key nodes' machines about 70% busy.
- **The proof is what clients feel.** Until it began, write p99 was at most 98 ms in each ten seconds. It was then 590, 188, 106 and 131 ms. The cause was not looked for; all ranges begin their scans together.
- The time left that `status` showed was far too long: 15 minutes after 27 s, and 5 minutes when the sweep had 80 s to go. It [ignored relief](bugs/time-left-ignores-relief.md).
- Nodes peaked at 1.3 to 1.8 GiB, not the 0.9 of three nodes on one machine.
- `exposure` used 4.5 of eight cores. Its first 85 s ran beside the load. It was cut off at 330 s, so its list was never compared with the certificate's hash. It has been [made quicker](listing-300-million.md) since.
- The restart killed processes, so the page cache stayed warm. Twenty seconds after the start, p99 was 47 and 52 ms.
