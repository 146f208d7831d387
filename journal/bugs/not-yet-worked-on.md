# Faults that testers' scripts show

**Open.** The figures are of 8b37ca8. None loses data.

| Script | What was seen |
|---|---|
| `large-noisy_tenant` | Beside 512 concurrent PUTs, a quiet tenant's p99 goes from 10 to 104 ms |
| `large-hard_disks` | On a modelled hard disk a node rewrites 7 to 16 MB/s, where six hours needs 37 |
