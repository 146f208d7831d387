# An import refused objects whose upload skipped part numbers

Found by a model-run test of the fix for [objects that were short by parts](imported-object-is-short-by-parts.md), which caused it. No release has it.

**How it showed.** An object of parts 1, 3 and 7 in MinIO was not copied, since "its parts do not add up". Trying other numbers showed the same mistake with SeaweedFS, where parts 2, 3 and 4 gave "do not match its ETag".

**Cause.** The import asked for parts 1 to the count, and took the answers for the parts in their order. MinIO refuses a skipped number, which counted as no bytes. SeaweedFS answers it with the part at that position, and so serves some parts twice.

**Fix.** The answers count only if each begins where the one before ends. Otherwise the sizes come from `GetObjectAttributes`, so that the ETag is still checked and a composite checksum kept. If the source refuses that too, the object gets parts of 64 MiB.

**Cost.** For such an object, one more request for each page of parts. Its parts are numbered from 1 in Keyfall.

**Test.** `test_parts_keep_their_sizes_whatever_numbers_their_upload_skipped`, `test_a_list_of_parts_is_read_page_by_page` and `test_skipped_numbers_stop_no_copy_from_a_source_that_lists_no_parts`.
