# Each change by itself, on 45 machines

**Questions.** One machine cannot answer them, since its nodes share a disk and no host stalls them one by one.

1. Against 0.3.0, in turns and beside the floor: are clients' p99 and a job's time better?
2. What does each of calm leaders, fewer probes, the starved gateway's gate and tenants' windows gain by itself?
3. From what size does a code raise write p99 by under a tenth?
4. [The device had no request for a third of a sweep](where-the-time-goes.md). Do deeper queues shorten the job, and what do clients pay?

Forty-five is the size of the earlier run beside the floor, and gives a p99 enough requests in a few seconds.
