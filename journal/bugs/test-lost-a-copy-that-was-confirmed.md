# A test lost a copy that the survey had confirmed

`rule_4_the_survey_waits_for_the_deputys_copy` holds up every `store.confirm`, takes a deputy's copy away, and demands that the key stays. It failed with 3 of 16 seeds. Seed 0 became one of them when the order of tasks changed.

In the two that were traced, and in none of six that passed, the deputy was also the leader of the surveying range. Its call to itself crosses no network, so it had confirmed the copy a second before the test took it. No survey can see such a loss.
My first guess was that a confirmation slipped through in that second. None was sent.

The test now takes a copy from a deputy that does not lead that range, with the same times and assertions. All 16 seeds pass.
