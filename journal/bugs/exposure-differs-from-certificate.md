# The list of exposed objects outgrew the certificate's count

External script: `keys-exposure_differs_from_certificate`. Found by a model-run test of the keys.

**How it showed.** The list grew by one after the certificate was signed, and nothing told the new line from the others.

**Cause.** An upload that spans the fence is exposed, and may end at any time. The list is made from live rows, and the count only once.

**Fix.** Such a version is marked `late` if its range had logged the start of the job's survey when it was committed. The count and the digest cover exactly the others.

**What failed on the way.** Hiding the version would understate the leak. Counting open uploads does not cover a long PUT, which has no row before its end.
Marking all that end after the fence would have left ordinary writes out of the count under any load.

**The script** passes only if the exposed upload is not listed, which another promise forbids. It was replaced by one that wants the line, its mark, and all other lines unchanged and as many as certified. That one holds.
A second model checked the two. The first can indeed not hold: an unfinished upload is not listed, a finished one must be, and it wants both lists equally long.
The replacement was a little looser, as it allowed any number of other `late` lines, and a mark on the upload that ended before the job. A third,
`keys-exposure_differs_from_certificate_strict.py`, allows neither and compares whole lines. Both show the fault on 7524ba6 and hold now, and the controls of all three hold on both.

**Cost.** The start of a job's survey changes the tenant in the view, so each node stores its fences once more. No step waits for that.

**Test.** `an_upload_that_ends_after_the_count_is_listed_as_late_and_the_rest_is_as_certified` fails without the fix and passes with it.
