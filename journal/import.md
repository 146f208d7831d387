# Importing a tenant

**The problem.** `rclone copy` brought four of seven versions and no lock, and exited 0. A script kept order and locks, but ids, dates and multipart ETags changed.

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Who moves the bytes? | The command, through the ordinary S3 path with four more headers | The storage nodes. They would need the source's credentials, a way out of the network, and a job in control |
| Who may backdate? | An access key that an admin makes for the run. It has the audit, revocation and warrants of any key | A route of the admin API, which would send the data through a key node |
| How does it resume? | It compares each key's versions in the two stores. A commit names the version that it must follow, so a repeat doubles nothing | A checkpoint file, which would miss changed holds and can disagree with the cluster |
| Foreign ids | A hash of the text is the version's id, found through the row that [long copies](bugs/long-copy-is-silent.md) use. The text is kept to be shown | A wider id type in every row and call |
| Which client? | The project's own, which the binary already had, with a streamed body, session tokens and encoded listings | See below |

`aws-sdk-s3` would bring roles, SSO and AWS's own testing. Its cost would be bearable: version 1.168 with `aws-config` adds 35 crates, and about half of a build of 685 CPU-seconds.

What decides against it is that it loses the order of a history. Its `ListObjectVersions` gives versions and delete markers as two lists, so only their dates could join them, and S3's dates are whole seconds. A key that was written, deleted and written within a second could arrive in
another order. The importer would have to catch the raw XML and parse it as it does now, and the load tools would keep the other client. `test_every_bucket_comes_from_another_keyfall_over_https` has such a key.

The cost of the choice is that only keys in variables or a profile work, that a run stops when temporary ones expire, and that nothing has been run against AWS.

At first only an id with its top bit set had a row for its sequence number. Another Keyfall's ids look like this one's own but name other numbers, so now any id that does not start with its number has one.

The first version audited a lifted hold under the hash, and logged a copy's source so. `test_the_access_log_and_the_audit_show_imported_ids` failed on that.

## Measured

`measure_import.py`, with a debug build, MinIO and five storage nodes on one machine of 32 cores whose load was over 70. The tools took turns, three times. Only their order means anything.

| Seconds | `keyfall import` | `rclone copy` | With `--transfers 64` |
|---|---|---|---|
| 10,000 objects of 4 KiB | 9.7, 11.0, 8.8 | 51.0, 46.1, 64.4 | 16.1, 15.1, 14.6 |
| 4 of 64 MiB | 3.13, 0.84, 0.63 | 0.88, 0.55, 0.50 | 0.57, 0.51, 0.45 |
| 24 of 64 MiB | 4.90, 3.56, 3.01 | 2.68, 4.86, 2.70 | 3.98, 3.92, 2.54 |

So it was quicker on small objects, and seemed slower on large ones. But it always ran first, on a cold cluster. With a release build without link-time optimisation, memory disks, one untimed copy first, and a load of over 100:

| Seconds, by turns | `keyfall import` | `rclone copy` | With `--transfers 64` |
|---|---|---|---|
| 24 of 64 MiB | 7.21, 5.17, 4.48, 4.14, 4.13 | 10.03, 8.24, 6.21, 5.34, 7.12 | 6.56, 5.90, 5.59, 6.34, 4.67 |

It beat plain `rclone copy` in all five rounds, and the one with 64 transfers in four.

100,000 versions with mixed locks were imported in 24 s, through a killed node and a job. `--verify` then found every one the same.

**Tests.** `test_import.py` compares both stores with boto3. Both tests in `objects/tests/model/imports.rs` failed with the checks of order and of a replaced null version taken out.
