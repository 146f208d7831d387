# Faults that external scripts show

**Open.** The figures are of 8b37ca8. None loses data.

| Script | What was seen |
|---|---|
| `large-hard_disks` | On a modelled hard disk a node rewrites 7 to 16 MB/s, where six hours needs 37 |
