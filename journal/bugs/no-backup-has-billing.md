# No backup has the figures for billing

**Found by** a model's reading of the journal.

**How it showed.** Once all three holders have lost a closed hour's sheet, its figures are gone, and a restore does not bring them back.

**Cause.** The sheets are kept [beside the access log](../usage-to-bill-by.md), on storage nodes.

**Proposed fix.** Put closed hours in the backups.

**Test.** `test_a_closed_hour_outlasts_its_three_holders` is expected to fail.
