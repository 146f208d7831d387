# Faults that testers' scripts show, and that nobody has worked on

**Open.** Each was seen on 8b37ca8, and none has been run since. None loses data. The project has no test for them yet.

| Script | What was seen |
|---|---|
| `large-limping_node_keeps_leading` | A node that runs a quarter of the time keeps its leaderships. Other nodes' p99 goes from 5 to 143 ms |
| `large-slow_disk_holds_the_job` | One disk of 2 MB/s makes a job take 102 s, against 16 s with that node dead |
| `large-noisy_tenant` | Beside 512 concurrent PUTs, a quiet tenant's p99 goes from 10 to 104 ms |
| `large-hard_disks` | On a modelled hard disk a node rewrites 7 to 16 MB/s, where six hours needs 37 |
| `large-zones_10_ms_apart` | Reads ignore zones, so their p99 in a job is 70 ms |
| `clients-emptied_prefix_lists_slowly` | A listing walks every deleted row, and polling it stalls another tenant's PUTs for seconds |
| `clients-clean_stop_behind_balancer` | A node stops serving before a load balancer can notice that it is unready |
| `clients-long_copy_is_silent` | A long copy sends nothing, and is thrown away at the client's timeout |
| `clients-refusal_of_slow_upload_is_lost` | The reason for refusing an upload is lost if sending the body takes over a second |
| `assume-tls12_download_is_cut` | A TLS 1.2 connection is closed after about 256 GiB |
