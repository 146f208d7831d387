# A read error let a node take another's disk

Suspected in a reading of a node's start, then shown in a test. It has no script.

**How it showed.** A node that was started on the wrong disk, and could not read `owner` once, wrote its own name there. The disk's real node then refused it.

**Cause.** [A bad block in that file](bad-block-in-small-file-stops-start.md) was treated like no file.

**Fix.** The name is also in `owner.spare`. A file that the disk refuses is written again only if the other has this node's name.

**Cost.** If neither can be read the node does not start, and says what to do. On the first start after an upgrade there is only one.

**Tests.** `no_read_error_hands_a_disk_to_another_node` fails without the fix and passes with it. `a_bad_block_in_one_of_the_owners_files_stops_no_start` guards the earlier one.
