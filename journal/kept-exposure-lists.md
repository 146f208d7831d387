# Keeping and hashing each job's list

**Problem.** A second job replaced the first one's list of exposed objects, and the certificate had only an exclusive or, which a forger can match. A list of 300 million versions is 28 GB or more,
and `exposure` would have taken 47 minutes for it.

## Keeping it

Only the last option was built. The others are arithmetic.

| Option | Cost |
|---|---|
| Each range writes its part to sealed files on three nodes | 84 GB for each job, a repair of its own, and either the certificate waits for the files or it names some that may never exist |
| Copy it into catalog rows | 300 million rows through Raft for each job |
| **Go on deriving it from the catalog, and remember a removed version for every kept job** | One row for each removed version, however many lists have it. A job writes nothing more |

Control keeps, with each certificate, the key versions that pick its list. A commit carries two more numbers: the oldest kept job, and the last key version in any kept list.

My first plan tagged each removed version with the newest job. But a further revocation widens an open job's list, which would then have taken in what went before that fence.
So a version that only older lists have is tagged with the job before. Late uploads are marked for older lists too, or one would spoil an old hash.

## Hashing it

| Option | Verdict |
|---|---|
| One hash of the whole list | It is serial, so destruction would wait for one reader of everything |
| A hash of a set, such as LtHash | It ignores order and splits, but each range would send control 2 KB, and an auditor needs unusual tools |
| A hash for each range, with its bounds | Bounds are object names, which a certificate must not show |
| **A count and a BLAKE3 for each range, in order** | About 36 bytes a range. The counts say where to cut, whatever splits and merges come later |

The proof's scan already read every version, so it hashes them too. It had to merge its three tables, since removing a version must not change its place.

## Reading it in parallel

Lines in no order would need no buffer, but could be neither compared nor cut by counts. Parallel pages within one range would put the whole load on one node.
So the command reads many ranges at once, through all key nodes, and holds their pages back until their turn. A range has millions of versions, so those wait compressed in temporary files.

The dry run was parallel across nodes already. Each node counted two ranges at once, a bound that is there for the chunks that a proof keeps in memory. It now counts eight.

## Measured

`NODES=5 bench/exposure`, built without LTO, on a quiet machine: 2 million objects in 19 ranges, 20 cores for the nodes and 12 for the command. Three runs of each version, by turns.

| | Before | After |
|---|---|---|
| `exposure --json`, s | 27.9, 33.2, 27.9 | 3.0, 3.1, 4.0 |
| Its CPU for a version: command; nodes, us | 6.7 to 7.7; 9.6 to 12.3 | 4.3 to 5.2; 7.7 to 10.0 |
| `evidence export`, s | 21.0, 25.4, 22.1 | 3.2, 3.5, 4.2 |
| `evidence verify`, which now parses the list, s | 0.4, 0.4, 0.4 | 0.7, 0.7, 0.7 |
| Dry run, s | 0.65, 0.77, 0.69 | 0.40, 0.44, 0.46 |
| The job, s | 9.4, 11.0, 10.5 | 9.5, 11.1, 11.8 |
| Its catalog proof, s | 1.4, 1.7, 1.7 | 1.5, 1.9, 2.0 |

The host was busy during the last run. The proof is about a tenth slower in each pair, which is 0.2 s of the job.
While `exposure` ran back to back on those five nodes, clients' p99 at 1,400 requests a second rose from 7 or 8 ms to 17 to 19 ms.

**Projection.** The measured rate, 0.5 to 0.67 million versions a second, would give 7.5 to 10 minutes for 300 million. But a run of three seconds includes the start and ends with its largest range, and it used a quarter of the cores.
One stream gave 79,000 to 95,000 a second, as the old export shows. So 32 streams over more than a hundred ranges should take 100 to 120 s if the ranges are even.
The command's 1,300 to 1,600 CPU-seconds need twelve cores for that, and it receives about 70 GB of JSON. That was not run.

`read` is worked out first, from the access log since the leak, in one stream and in memory. For a tenant with hundreds of millions of reads in that time, that would take far longer than the list.

## Finding what was read

On [150 machines](hundred-and-fifty-machines.md) the command took 35 s for 4.7 million versions. On one machine, with 600,000 versions of which 409,000 were read under the revoked key, four fifths of its time passed before the first line:

- Every audit entry and every record of the log came as JSON, in one stream, and each name stayed in memory as three strings.
- A page of the log fetched 16 segments, was full after the first, and threw the rest away.

| Option | Verdict |
|---|---|
| Run the command on all cores, which was the first guess | Not built. The list had its own threads already, and each of the other pages needs the cursor of the one before |
| Read many spans of time at once | Not built. It needs as much CPU and memory, and a segment may cover an hour, so it would be read many times |
| **Key nodes send only 16 bytes for each read** | The chunk's id from the audit, and a hash of the version from the log. The two are fetched side by side |

A page of the log now fetches only as many segments as should fit. And the list's pages travel as compressed postcard, which the command used to parse twice and compress itself.

These are three runs each, without LTO, with five voters. The last two rows ran by turns on one cluster, at a load of 240 to 340, and printed the same bytes. The first had a like cluster, at a load of 800.

| `exposure`, as CSV | Seconds | The command's CPU, s | The nodes' |
|---|---|---|---|
| Before | 10.6, 10.3, 10.9 | 5.8, 5.7, 5.9 | 11.9, 11.7, 12.4 |
| No segment is fetched in vain | 10.8, 9.2, 9.6 | 6.1, 5.5, 5.9 | 11.4, 9.7, 9.8 |
| And ids, and packed pages | 3.7, 3.5, 3.6 | 1.8, 1.6, 1.8 | 7.7, 7.3, 7.3 |

The ids cut the time to the first line from 8.0 s to 2.7, and the command's CPU until then from 2.8 s to 0.4. The rest of its CPU fell from about 3 s to 1.3.
`access-log` took the nodes 5.6 CPU-seconds for a million records, in place of 15.9.

**Projection, not run.** The audit is still read in one stream, at 1.5 us a read, so ten minutes of the reference load take about 30 s. The command needs about 660 CPU-seconds for 300 million versions.
Three minutes in all would need eight cores, and ranges of even size.

A dry run waited 20 s for its count, which is about what one full range takes. It now waits 100 s, unless some range has no majority.
