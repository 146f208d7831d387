# Answer lacks vary

**This is open.** A model-run test of users' tasks found it, with `repro/open/user-cors_answer_lacks_vary`.

**How it shows.** An answer lacks `Vary: Origin` unless a CORS rule matched. A cache may give it to a page, whose browser then blocks it.

**The cause, by reading.** Only `Wish::granted_by` adds `Vary`.

**A proposed fix.** Add it to every answer to a presigned read. Nothing was tried yet.

**The test.** `test_an_answer_to_no_origin_varies_by_origin` is expected to fail.
