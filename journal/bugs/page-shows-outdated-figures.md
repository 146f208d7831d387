# The page showed outdated and doubled figures

A model-run test of the status page in Chromium found it. It has no script.

| How it showed | The cause | The fix |
|---|---|---|
| The chart summed to twice a job's bytes | If a sample ended in the second that the job did, the next one began with no record of the job, and took that for "not begun" | A sample that begins after the job's end has no bytes |
| A certificate's row ignored addenda | The page did not read `disks_accounted_for` | It subtracts them |
| The audit was up to 30 s old, under a header that said "Updated" | Its search is costly, so it is fetched seldom | It has its own time |
| A search for two words found nothing | The whole text had to be in one field | Each word is sought by itself |
| A deleted tenant's viewer was told to create a tenant | One sentence served every empty list | It is told that its tenant is deleted |

The same test once saw ten seconds of 0 B/s after `reprotect --again`. That was not looked into.

**The tests.** `a_job_is_counted_once_in_whichever_second_it_ends`, `test_a_destroyed_disk_is_not_shown_as_outstanding`, and the test of the audit in `page.test.js`. The viewer's sentence has none.
