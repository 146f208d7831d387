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

`aws-sdk-s3` would bring roles, SSO and AWS's own testing. But it is one very large crate, dependencies are built at `opt-level = 3` and releases with one codegen unit, and CI has 12 minutes. Its build was not timed, so that
is a judgement. The cost of the choice is that only keys in variables or a profile work, and that nothing has been run against AWS.

At first only an id with its top bit set had a row for its sequence number. Another Keyfall's ids look like this one's own but name other numbers, so now any id that does not start with its number has one.

The first version audited a lifted hold under the hash, and logged a copy's source so. `test_the_access_log_and_the_audit_show_imported_ids` failed on that.

## Measured

`measure_import.py`, with a debug build, MinIO and five storage nodes on one machine of 32 cores whose load was over 70. The tools took turns, three times. Only their order means anything.

| Seconds | `keyfall import` | `rclone copy` | With `--transfers 64` |
|---|---|---|---|
| 10,000 objects of 4 KiB | 9.7, 11.0, 8.8 | 51.0, 46.1, 64.4 | 16.1, 15.1, 14.6 |
| 4 of 64 MiB | 3.13, 0.84, 0.63 | 0.88, 0.55, 0.50 | 0.57, 0.51, 0.45 |
| 24 of 64 MiB | 4.90, 3.56, 3.01 | 2.68, 4.86, 2.70 | 3.98, 3.92, 2.54 |

So it is quicker on small objects. On large ones it has not been shown to be as quick: its median is a third slower than plain `rclone copy`, within a spread of nearly two to one. It always ran first, on a cold cluster, and it
keeps the source's parts of 8 MiB where rclone sends one PUT. A release build on a quiet machine must decide that.

100,000 versions with mixed locks were imported in 24 s, through a killed node and a job. `--verify` then found every one the same.

**Tests.** `test_import.py` compares both stores with boto3. Both tests in `objects/tests/model/imports.rs` failed with the checks of order and of a replaced null version taken out.
