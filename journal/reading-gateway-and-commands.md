# Reading the gateway and the commands

A reading of `storage/gateway`, `keynode/admin` and `app/keyfall` against [the promises](../docs/promises.md), after the
gateway had taken over signatures from s3s. It found two ways to lose data. Each fault below was first shown on a cluster: the audit's by hand, the others by their tests.

## Found and fixed

| Fault | Cause | Fix | Test |
|---|---|---|---|
| **Objects lost.** A node that was paused during its turn at a tenant's deletion went on deleting after the deletion had stopped at a lock | It looked at its view once, and listed afterwards, so it would take newer objects too | After each listing it asks control whether the deletion goes on. Each delete names the listed ETag and date, since the id `null` passes to an overwrite | `a_node_that_sleeps_through_the_end_of_a_tenants_deletion_deletes_nothing_more` |
| **The audit lost, with exit code 0.** `audit archive` into a data directory copied the chains onto themselves, and the key nodes then erased all 11 entries | The guard compared paths as text, so `--node a/../b/keyfall.toml` or a link passed it, as did another node's directory | Paths are resolved, and a folder with a disk's mark is refused. `backup create` shares the guard | `a_data_directory_is_no_place_for_an_archive_or_a_backup_under_any_name` |
| Metadata in a query was dropped if its name had `checksum` in it | The filter for the checksums that SDKs add was too wide | It spares `x-amz-meta-` | `test_metadata_may_come_in_the_query` |
| When memory ran short, no copy ran until one had given up after 2 s | Each held the memory for its writes, and queued behind the others for that for its reads | One share, split afterwards | `test_more_copies_than_fit_in_memory_take_turns` |

For the deletion, a look at the view under a lease would have cost no call. But a paused machine wakes with both its old view and its
lease. A call for each 1,000 versions needs no clock. The condition on ETag and date has no test of its own.

The first two tests of the copies passed without the fix. One never filled the memory. The other asked only that the first copies
succeed, which they do once another has given up.

## Looked for, and not found

- **Signatures,** beside s3s 0.14.1. Every comparison of a signature is `hmac::verify`. The signature and the router decode the query with
  the same parser, and both signed forms of a path decode to the routed one. Every `x-amz-` header but the payload's hash must be signed, and
  that one is the canonical request's last line. In a presigned URL it cannot turn on chunks, which need a signed length.
- **Bodies.** No operation commits before its body's end was checked. A dropped last chunk, an unsigned one, a dropped trailer and an
  unsigned trailer are refused, and now tested.
- **Admission and downloads.** No lost wake-up, lock cycle or count that goes below zero. A slow download owns one chunk
  (`test_a_slow_download_holds_the_memory_of_one_chunk`); all together also read ahead, into a quarter of the memory at most.
- **Multipart uploads and quotas:** nothing.

## Tests that had changed

| Test | Verdict |
|---|---|
| Attaching by `reprotect --yes` | As strict: the old behaviour is now asserted to be refused |
| `=?=` in metadata | One of the two values had gone. Both must now come back as sent |
| The oversized signed chunk | Chunks may have any size now, and a forged one of 9 MiB is refused. The row checks an overlong one |
| The panic in s3s | It no longer panicked. `a_panic_in_a_request_fails_that_request_alone` replaces it |
| restic | As strict: it compares the same files |
| Guards and chunks | The empty body, and the check that a signature's parameters become no headers, are back |

The cache of secrets has a test now, `a_secret_is_cached_until_its_access_key_is_made_again_under_the_same_id`.
That test, the panic's and the slow download's each failed when their mechanism was taken out: the salt from the cache's key,
the containment from the front, and with two chunks for a download.

## Left

- A download runs on after its access key's revocation. Commits and deletes that outlast their right were [mended later](rare-orders-again.md).
- A SIGHUP before the handler is installed ends the process, also just after a node restarts itself. No program can handle one before it
  runs. systemd took that for a clean stop and left the node down; the unit now restarts it. That was not tried under systemd.
- Checksums in a presigned URL's query are ignored, since some SDKs put in that of an empty body.
- `admin-token add` and the `pki` steps exit 0 with a warning when the cluster could not be told, and `audit verify` does when a voter is down.

## Read again, at 8ec4720

All of `storage/gateway` was read by a model that had written none of it, and about 80 odd requests were tried on a cluster: keys with `?`, `%`, `+`, a zero byte or
white space in paths, copy sources and XML, and empty or misplaced headers and parameters. Each fault failed its test before the fix.

| Fault | Fix | Test |
|---|---|---|
| **An object replaced by its own tail.** A client that resumes an upload sends the rest with `Content-Range`, which was ignored | Refused, as RFC 9110 asks, unless the range is the whole body | `test_c2_a_write_is_refused_rather_than_…` |
| An empty `If-Match`, as from an unset variable, counted as absent, so the write or delete went ahead | `InvalidArgument` | The same |
| **Acknowledged tags lost.** A copy onto itself went by ETag and date, which a change of tags leaves alone. So does an overwrite with the same bytes in the same second | At format 3 its condition is the whole object that it read | `d21_a_copy_onto_itself_undoes_no_change_of_tags_…` |
| **A `COMPLIANCE` version deleted early.** Its end on the steady clock was reckoned from the gateway's clock, which may be ahead by 15 minutes, or by a presigned URL's life. After a jump of the wall clocks it ended early by that much | It is reckoned from the signature's time, if that is earlier | `a7_a_gateway_whose_clock_is_a_little_ahead_…` |
| A SIGHUP ended a node that was restarting itself | The signal stays blocked across the exec | `test_c12_a_node_that_restarts_itself_…` |

Nothing was found in the signatures or in `aws-chunked`, which were compared with Signature Version 4's rules as the reader knew them: the canonical request, the scope, the chain of
chunks and trailers, and which headers must be signed. Six worked examples of the S3 reference are now tests (`the_references_…`), and passed at once. Their values were taken from
other projects' quotations of it.

These later commits were read too: 9df2c6b, by which a range's leader checks the access key again, and fc561e3, 4b1b8ab and 6ded915, on overload.

Left, by reading only:

- A presigned URL always signs `UNSIGNED-PAYLOAD`. One that signs a body's hash is refused.
- A tab inside a signed header counts as a space, as in botocore. A signer that keeps it is refused.
