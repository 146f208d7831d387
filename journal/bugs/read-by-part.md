# A read by part gave another part

External script: `clients-read_by_part_gives_another_part`. Found by a model-run test of the S3 clients.

**How it showed.** With parts 1, 3 and 4, a read of the listed part 3 gave part 4.

**Cause.** Reads counted places, and `GetObjectAttributes` gave the uploaded numbers.

**Fix.** It gives places too, so loops up to `x-amz-mp-parts-count` go on working.

**Cost.** None that was seen.

**Test.** `test_a_part_is_read_by_the_number_that_the_attributes_give`. It fails without the fix and passes with it, and the script holds.
