# Answer lacks vary

A model-run test of users' tasks found it, with `repro/open/user-cors_answer_lacks_vary`.

**How it showed.** An answer lacks `Vary: Origin` unless a CORS rule matched. A cache may give it to a page, whose browser then blocks it.

**The cause.** Only `Wish::granted_by` added `Vary`.

**The fix.** Every other answer to a read gets `Vary: Origin`, which needs no lookup of the rules.

**The cost.** 14 bytes in each such answer.

**The test.** `test_an_answer_to_no_origin_varies_by_origin` failed without the fix and passes with it. The script and its control hold.
