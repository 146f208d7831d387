# A window is a share of the backlog, and can be under one turn

**Problem.** With [turns by cost](turns-by-cost.md), a quiet tenant fared worse beside a flood of small PUTs than with curbs, and [a rule for surges](surges-under-a-usual-second.md) won back only some of that.
Beside large downloads, uploads and listings it missed the goal of three times its own p99 by far.

All real figures are from release builds without link-time optimisation. Each cluster had its cores to itself, while compilers filled the rest of the machine.
A p99 is that of a usual second unless it says otherwise, and times are in ms.

## The trace

Twelve nodes share four cores, and 512 clients each pick a gateway at random for every PUT, as behind a load balancer. Each window logged its phases.

| Seen in one run | Cause |
|---|---|
| Six gateways began a timing within 130 ms of the flood's start. Three did so 0.4 to 1 s late, one after 17 s, and two never | The tenant had loaded its data seven seconds before, which still counted as usual |
| They took 50 to 108 ms for the unqueued time, which is about 4 | The others were not timing, so the cluster's queue never drained |
| Windows were then 16 to 93 requests wide, where the gate lets in about 24 | They held nothing back |
| The median demand at a gateway was 11 to 14, and the mean 40 | With a limit of a fixed size, clients pile up at the strictest gateway. The others see no backlog, and learn the flood as usual |

So both suspects were real, but the cause lay deeper. The rule for surges needed 300 ms of crowding at each gateway, and by then the clients had moved to a few. It is deleted.
The model had missed all this because its requests all took the same time. With times that vary and a load of data before, the old code gives a quiet p99 of 124 to 152 ms there.

## What any law can reach

A trial build gave the noisy tenant one turn at each gateway, and a fixed rest after each. Each cell is three seconds of one run: the quiet reads' median and p99, and the noisy tenant's rate. Alone, those reads took 2.9, and 4.2 to 5.4.

| Rest | 512 PUTs, a second | 300 downloads, MB/s | 72 uploads, MB/s | 96 listings, MB/s |
|---|---|---|---|---|
| No window | 45 to 80, 135 to 242: about 2,200 | 102, 193: 5,652 | 328, 1,245: 229 | 28, 78: 230 |
| None | 9.2, 24: 1,111 | 12, 26: 5,753 | 21, 51: 201 | 6.8, 18: 127 |
| 2 ms | 6.7, 21: 1,169 | 3.3, 6: 955 | 11, 31: 210 | 6.3, 20: 109 |
| 5 ms | 5.4, 12: 1,009 | | 11, 33: 187 | 4.1, 12: 101 |
| 10 ms | 4.7, 13: 704 | | 7.4, 21: 159 | 2.7, 9: 77 |
| 20 ms | Refused | | 5.1, 16: 137 | 2.9, 7: 44 |

**One turn at each gateway already fills the cores, and misses the goal with every load.** A quiet request is a chain of wake-ups in several processes, and each waits for a core. So a window must be able to leave cores idle, which the noisy tenant pays for.

## The changes

| Change | What it gains by itself |
|---|---|
| **A window is a share of the demand.** A gateway that gets more of the clients serves more of them | The median demand was 35 to 50 at each gateway, so all go on timing together |
| **A load that pauses for 3 s is a new one,** and what ends beyond 1.5 times the usual rate counts towards a backlog | Without the first, the model's quiet p99 stayed at 152 to 161. With it, it is 16 to 24, against 8 alone |
| **What a stall kept away is owed** to the usual load | After stalls of 1.2 s, the reference load's mean wait at the gate was 63 to 70 beside others, against 39 alone. Now they are equal |
| **A window rests between turns,** down to a quarter of one. A timing has a third | The table above |
| **Timings follow after 0.5, 1, 2 and 4 s,** and none may find a time above that with the queue | In the model with 24 gateways, three early timings left a quiet p99 of 82, and this 25. It was 252 |
| **A tenant whose backlog grows in two timings running is let go** for up to 12 s | Steady loads behind a timing that was too quick waited up to a second, in 4 of 72 cases. Now none waits |
| **A cached chunk's turn awaits a timer** and not a yield. A yield took under 0.1 ms on full cores | Quiet reads beside downloads went from 24, 56 to about 7, 20, together with the rests |
| **A large chunk is hashed only in its turn,** and the next is received only then | The first three seconds of 72 uploads had quiet medians of 295, 37 and 19 without it, and 80, 7 and 16 with it, in one run each. Another run with it began with 123. Later seconds were alike |
| **Quick costly steps may slow by a quarter,** where requests may by half | Beside downloads the p99 went from 13 and 14 to 7, and beside uploads the median from 11 to 6, in one run each |

## What failed

| Try | Result |
|---|---|
| Take the mean of the turns that end within a timing | Only quick ones do. A steady load of 130 ms was timed at 3 |
| Let a tenant go after one timing in which its backlog grew | Gateways whose first timings ended on both sides of a mark then timed apart, and let a flood go |
| Count a growth of 16 turns | A deep queue that drains into one gateway is more. Windows collapsed at two of seven settings of the clock, and at none of eight with 32 |
| Finish each timing though the backlog grows | Timings took 300 ms of each 500, and a steady load was refused |
| Time nothing until the time before has passed again | No gain with 24 gateways, and slow chunks kept a quarter of their rate |
| Let quick steps grow by a tenth a round | The best real figures for uploads (5, 20), but chunks kept only 88% of their rate in the model |
| Drop the widening with the backlog | Clients piled up again, and some were refused |
| A shorter target than 1.5 times for requests | No gain on real cores |

Not built: a window that follows the neighbours' own times. They showed the queue best, but a neighbour whose requests turn slow by themselves could then hold others back.

## Before and after

Before is e873cc1c and after is 0b885cbc, which also has others' changes to the request path. They ran in the same quarter of an hour, but not alternately. No request of the quiet tenant failed.

| `large-noisy_tenant` | Before | After | Curbs, one run |
|---|---|---|---|
| The quiet p99 of the whole run, which should be under 50 | 950 / 176 / 147 | **54** / 39 / 46 | 53 |
| Its median read | 213 / 46 / 31 | 9.5 / 10.8 / 9.2 | 15 |
| The flood's PUTs a second | 988 / 2,470 / 1,472 | 971 / 1,031 / 1,073 | 1,473 |

The first run before was probably disturbed by the machine. The rest of these have three nodes on two cores, and leave out the load's first four seconds.

| The quiet tenant | Downloads: before | After | Uploads: before | After | Listings: before | After |
|---|---|---|---|---|---|---|
| Read p99, alone | 4.4 / 4.7 / 5.5 | 10.5 / 4.0 / 5.2 | 3.8 / 6.5 / 4.5 | 6.4 / 4.7 / 4.2 | 4.2 / 6.0 / 5.8 | 4.0 / 4.1 / 4.9 |
| Beside | 63 / 71 / 55 | 13 / 9 / 13 | 639 / 332 / 373 | 30 / 30 / 32 | 20 / 19 / 18 | 14 / 15 / 19 |
| Write p99, alone | 5.6 / 6.1 / 7.3 | 7.3 / 5.4 / 6.0 | 5.2 / 6.9 / 5.5 | 9.2 / 5.8 / 4.7 | 5.1 / 5.4 / 6.8 | 6.0 / 5.4 / 6.0 |
| Beside | 74 / 90 / 77 | 15 / 11 / 13 | 819 / 385 / 332 | 34 / 31 / 44 | 32 / 24 / 25 | 16 / 18 / 19 |
| Median read, beside | 25 / 26 / 24 | 4.0 / 4.0 / 4.0 | 231 / 97 / 64 | 7.2 / 7.6 / 9.6 | 7.8 / 6.8 / 7.7 | 4.7 / 4.9 / 5.6 |
| The noisy tenant's MB/s | 5,700 / 5,424 / 4,851 | 3,227 / 3,345 / 3,010 | 235 / 222 / 248 | 178 / 167 / 169 | 160 / 165 / 165 | 152 / 146 / 112 |
| The cores' idle time, % | 0 | 34 / 34 / 38 | 0 | 14 / 9 / 8 | 4 / 4 / 5 | 9 / 11 / 20 |

| Beside | Times its own p99 | The noisy tenant pays | Cause of the miss |
|---|---|---|---|
| Downloads | 1.3 to 2.5: **met** | Two fifths | |
| Listings | 2.6 to 3.8: missed | A tenth to a third | The cores stay 80 to 91% busy. Fixed rests met the goal with 44% idle, at half this rate |
| Uploads | 4 to 9: missed | A quarter | The cores stay 86 to 92% busy. With fixed rests and 21 to 35% idle it was still about 3. In their first second, 72 uploads also hold a quiet request for up to 0.8 s |
| Small PUTs | About 5 to 7: missed | Half, and a third against curbs | Twelve gateways keep four cores 94% busy at half a turn each. Fixed rests met the goal at 700 to 1,000 a second, but got the flood refused |

A tenant's own turns slow down less than its neighbours' small requests do, so a law that watches only the former stops short of the idle cores that the goal needs.

**The reference load** ran on three nodes with 31 tenants and a job, while a node was stopped for 50 to 600 ms about every second. A trial build with nearly this law narrowed no window in 36 s, and no request failed.
Later runs of both builds met a load average of 200, which overloaded them.

## Floods that do not wait

`bench/overload` ran once with each build, with two cores for the servers. The first form let such a flood go like a steady load.

| The quiet tenant's p99: reads, writes | Before | 0b885cbc |
|---|---|---|
| At twice the peak | 135, 250 | **352, 934**, and the flood had 1,299 a second against 515 |
| At five times | 1,147, 1,507 | 1,245, 2,359 |

A window therefore stays while its gateway refuses requests, and a backlog of over 250 is not let go. In six cases of the model the quiet p99 was 17 to 47 before, 26 to 61 in the first form, and is 17 to 48.
That is still a little worse at five times the peak: 24 to 27 against 19 to 21.

## A second look

The final form took turns with release 0.3.0, on eight cores of their own while the machine's load average was 50 to 90. `bench/overload` had five seconds a step, and two cores for the servers. No answer was wrong.

| `bench/overload` | 0.3.0 | Shares |
|---|---|---|
| The peak, a second | 1,837 / 2,225 / 2,072 | 2,010 / 2,106 / 1,927 |
| Served at twice that | 986 / 1,002 / 1,091 | 1,154 / 1,217 / 1,058 |
| The quiet read p99 | 254 / 229 / 385 | 233 / 188 / 287 |
| The quiet write p99 | 508 / 434 / 377 | 459 / 377 / 426 |
| Served at five times | 679 / 515 / 719 | 668 / 540 / 463 |
| The quiet read p99 | 319 / 1,114 / 500 | 393 / 606 / 1,507 |
| The quiet write p99 | 516 / 1,835 / 737 | 836 / 1,311 / 1,769 |
| Quiet requests refused | 0 / 0 / 1 | None |

They are alike at twice the peak. At five times the runs overlap, but the middle one is worse with shares. Other builds ran too:

| Build | The peak | At twice: served, quiet read and write p99 | At five times |
|---|---|---|---|
| e873cc1c | 2,178 | 873, 96, 176 | 367, 836, 1,114 |
| A slightly earlier one with shares | 2,163 | 1,138, 295, 541 | 545, **3,998, 4,129** |
| A trial of [two](bugs/small-requests-wait-behind-turns.md) [changes](bugs/stall-passes-for-a-flood.md), neither kept as it was | 2,097 | 957, 426, 655 | 777, and **12 quiet requests were refused** |
| The same again | 2,167 | 1,378, 184, 295 | 677, 451, 918 |

So at five times the peak, two of six runs with shares held the quiet tenant for over 3 s. The second had opened about twice the usual number of connections. A later trace found that [timings hid the flood](bugs/timings-hide-a-flood.md), and that [its connections fill the cores](bugs/flood-of-connections.md).

| `large-noisy_tenant` | 0.3.0 | Shares | The trial |
|---|---|---|---|
| The quiet p99, which should be under 50 | 76 / 66 / 54 | **45 / 46 / 47** | 35 |
| Its median read | 19 / 17 / 16 | 8.4 / 8.4 / 10.5 | 8.2 |
| The flood's PUTs a second | 1,212 / 1,238 / 1,376 | 1,082 / 1,039 / 1,136 | 1,172 |

| One run each | Result |
|---|---|
| `large-downloads_starve_other_tenants` | Holds. The quiet reads' median went from 3.0 to 4.1, and their p99 from 5 to 11. In the trial, from 2.7 to 3.6 and from 4 to 9 |
| `tail-stalling_leaders_hold_writes` | Holds. The p99 of reads went from 5 to 9, and of writes from 18 to 16. It was 94 in the first ten seconds |
| `tail-own_disk_stops_the_gateway` | Holds. The longest request took 88 |

**A downloading tenant can pay more than two fifths.** On shared cores, 64 clients at one gateway finished 738 / 880 / 778 / 801 downloads of 8 MiB in twelve seconds. With e873cc1c they finished 2,554 / 2,599, and with 0.3.0, 1,717. Ten clients finished 2,153 against e873cc1c's 3,181.

## Limits

- A new steady load whose first second is slow is timed up to three times before it is let go. Its p99 in the model is just under its test's 500 ms, and 510 to 560 at four of eight settings of the clock.
- A load that floods with under 280 requests at a gateway before any neighbour comes passes for usual.
- None of this has run on many machines. Gateways whose clocks differ by over a tenth of a second time apart.
- In a model whose cores are three quarters busy, a usual load waits up to 1.5 s after a stall of 1.2 s beside others, and 0.9 s alone.
