# A size in a header is misread

It was left after the fix for numbers in XML bodies. It has no script.

**How it showed.** `x-amz-if-match-size: 5GB` is read as 5, so a delete of an object of five bytes goes ahead.

**The cause.** s3s reads a number in a header up to its first other character.

**The fix.** The front refuses such a header unless it is wholly a number. That covers `x-amz-max-parts` and `x-amz-part-number-marker`, and all three in a presigned query.

**The cost.** One more walk over the headers of each request.

**The test.** `test_a_size_with_a_unit_is_no_condition_for_a_delete` failed without the fix and passes with it. `a_number_in_a_header_is_read_whole_or_refused` has more forms.
