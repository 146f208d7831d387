# A size in a header is misread

**This is open.** It was left after the fix for numbers in XML bodies. It has no script.

**How it shows.** `x-amz-if-match-size: 5GB` is read as 5, so a delete of an object of five bytes goes ahead. No fix was tried.

**The test.** `test_a_size_with_a_unit_is_no_condition_for_a_delete` is expected to fail.
