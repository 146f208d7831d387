# A late count passed for a complete hour

Found by a model-run test of the promises.

**How it showed.** The cluster was off until 55 minutes after an hour, and a tenant then deleted its objects. The hour closed with 0 byte-hours, and said `complete`.

**Cause.** Any count in the following hour was taken as exact. By reading, so was one after a change that came once the log had been read, and one that had some rows twice because ranges split and merged during it.

**Fix.** A count is exact if it begins within ten minutes of the hour, or the log, read again after it, shows no change since the hour. One with rows twice is made again, as for quotas.

**Cost.** A busy tenant's hour is incomplete if its count cannot begin in time.

**Test.** `test_a_count_long_after_an_hour_does_not_make_it_complete`.

**A test that changed.** `test_an_hour_that_was_closed_punctually_gets_the_traffic_of_its_second_passing` closed its hour again 15 minutes late, after clocks that went back and returned, and demanded `complete`. Those clocks may have dated a later delete into the hour, so that count is now an estimate. The test closes it after 7 minutes, and demands the same.
