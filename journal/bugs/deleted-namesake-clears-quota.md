# A deleted tenant's count lifted its namesake's quota

Found by a model-run test of the S3 clients. Script: `t5clients-deleted_namesake_clears_quota.py`.

**How it showed.** A tenant was deleted at its quota, and its name taken again at once. The new tenant could write for a second or two in every eleven, for good.

**Cause.** Control went on counting the deleted tenant, and noted the count by name.

**Fix.** An emptied tenant is not counted, and a count that was running is not noted.

**Cost.** None.

**Test.** `the_count_of_a_deleted_tenant_does_not_go_to_its_namesake`. It was seen to fail without the fix and to pass with it, and the script holds.
