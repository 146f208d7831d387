# Refused orders could swell control's state

**How it showed.** The stored cluster of format 5 had a state of 18 MB, after some 380 refused revocations of an access key of 50,000 bytes. A responder may give that order.

**Cause.** The table of orders keeps each refusal for its repeats, and this one quotes its input. The table has room for 65,536.

**Fix.** It keeps the first 512 bytes. The first answer is still whole.

**Test.** `a_refusal_that_quotes_a_long_input_is_kept_only_in_part` failed before the change.
