# `ListBuckets` stopped at 10,000 without saying so

External script: `clients-bucket_list_is_cut_short`. Found by a model-run test.

**How it showed.** With 10,050 buckets, a listing with no `max-buckets` gave 10,000 and a token. minio-py took them for the whole list.

**Cause.** A default page size was applied to a call that many clients never page.

**Fix.** A listing with neither `max-buckets` nor a token names every bucket. Past 100,000 it is refused, with the advice to ask for pages. One that needs a second page takes its memory from the node's budget.

**Not taken.** S3 refuses such a listing past 10,000. That would break boto3's paginator, which sends no `max-buckets` by default and worked before.

**Test.** `test_a_listing_without_paging_names_every_bucket` fails on 8b37ca8. The refusal past 100,000 has no test.
