# A first job on 150 machines

**Questions that [thirty machines](thirty-machines.md) left.** A larger set has slower stragglers and more starved hosts, and those set a job's time and its p99.

1. On one set, with 12 GB of the tenant's copies a node, what are the first job's time and p99, for 8b37ca8 and for today's code?
2. What do the allowance and the relief of stragglers each gain there? Both have only [a model's](one-finish-line.md) figures.
3. Does p99 hold with uniform keys, and while one node is frozen and another killed?
