# Timing what 0.2 adds

**Question.** Does any new command or S3 operation cost far more than its input explains?

This is one run of `bench/commands` at 59aa2105, built without LTO, with four storage nodes on a memory disk. The load was 320 on 32 cores, so CPU time says more than elapsed time.

```
                                         |          M = 100, N = 1 |    M = 200000, N = 1000
ms: elapsed, and CPU                     | elapsed  client   nodes | elapsed  client   nodes
access-key add, up to 16 scopes          |     145      67      40 |      95      55      40
tenant quota --requests-per-s            |     221      55      40 |     147      61      40
admin-token add, beside N/20             |     186      63      30 |     138      71      40
admin-token list --long                  |      92      73      10 |     183      54      20
backup public-key                        |      18       6      20 |       5       5       0
1,000 GETs in turn, no rule              |    1101     231     770 |    1818     223     820
PutBucketLifecycle, N rules              |      72      22      20 |     103      32      20
GetBucketLifecycle                       |      44      12       0 |      27      10      10
1,000 GETs under those rules             |    1356     217     690 |    1387     220     690
1,000 PUTs under those rules             |     729     148     760 |     693     135     700
DeleteBucketLifecycle                    |      55      10      10 |      79      14      40
1,000 PUTs, no rule                      |     686     139     700 |     753     152     790
PutBucketCors, N/10 rules                |      64      21      10 |      69      20      80
GetBucketCors                            |      45      11       0 |      32      10      20
1,000 GETs with an origin                |    1960     239    1230 |    2098     244    1300
1,000 preflights                         |     614     133     370 |     770     141     490
DeleteBucketCors                         |      23      10      10 |      19       9      30
a new rule expires M/10 objects          |    1561      99     150 |    8621     497    4500
import, M/10 objects                     |     216      80      90 |   25956    3079   33910
import, nothing new                      |     341      72      80 |    7880    2457   14120
import --verify                          |     294      74      80 |    8348    2714   17570
import, N versions of one key            |     359      82      80 |    3968     317    3600
import, one object of N/10 MB            |     439      85     110 |     947     131    1190
import, N buckets                        |     345      84      90 |    9072    1905   12850
key write-off --dry-run, M objects       |     233      71      20 |      59      41       0
webhook set                              |     156      52      30 |      76      45      60
webhook test                             |     211      44      30 |     193      49      70
node abandon --dry-run                   |     252      76      30 |      79      59      50
node abandon                             |     184      57     110 |     107      74     130
reprotect --all, N tenants, and repair   |    1023      83     720 |    8503     185   30550
the webhook's remaining events           |     166      92      50 |      81      98      10
webhook remove                           |     141      45       0 |      68      58      20
certificate disk-destroyed --all         |     182      64      30 |     109      65      30
pki attest                               |     192      83      30 |    1967    1159    3900
certificate verify, attested             |      10       5      10 |       8       8       0
exposure --serial, M objects, all read   |     272      86      80 |    4653    2812    7010
access-log, M writes and M reads         |     150      64      40 |    4377    2017    4700
access-log --prefix, no match            |     145      61      40 |     372      45     340
access-log --strangers                   |     111      49      10 |      81      67      10
evidence export, M objects               |     359     104     120 |   11629    4457   11660
evidence verify, M objects               |      29      13      10 |     541     538      50
evidence export, N tenants               |     127      41      50 |   86446    2812   58520
evidence verify, N tenants               |      24       7       0 |    3762    1557     390
```

`migrate` from 021fbf0 took at most 0.01 s, for 100 objects and for 50,000. `key write-off` had no lost chunk to search for, so its row says little. `erase-proof` is only for tests, and was not timed.

A thousand lifecycle rules or a hundred CORS rules add nothing to a request, beside one rule. An import that finds nothing new costs nearly as much as one that verifies small objects, which was left as it is.
[`exposure` was made quicker](kept-exposure-lists.md#finding-what-was-read) after this run.

## The worst gap: evidence for many tenants

An empty tenant took 86 ms. The command made a dozen requests for each, and took the tenants in turn. It now exports eight at once. Long lists still take turns, since each may fill gigabytes of temporary files.

**I expected that to gain nearly eight times, and it gained two.** On a real disk, with five storage nodes and at a load of 140 to 200, 1,000 tenants took 229 s twice before, and 121 s after.
A page of the access log then took 120 to 150 ms, and every other request about 30. Each reading has every gateway add a batch to its open segment, even an empty one, and sync it on three nodes.
Every later reading decodes those batches, so the work grows with the square of the tenants.

These ran side by side on fresh clusters of four storage nodes, at a load of 30 to 60. Only the first row's build was optimised.

| 1,000 empty tenants | Seconds | The nodes' CPU, s |
|---|---|---|
| In turn | 51.6, 51.3 | 65, 66 |
| Eight at once | 17.5, 13.8, 11.9 | 56, 63, 58 |
| And no empty batch for a reader | 17.2, 9.0, 8.8 | 31, 34, 32 |

At a load of 140, eight at once took 59 and 58 s.
