# A range is never rebuilt after a move that nobody reported

**Found by** a model's reading of the code, and then a run.

**How it showed.** One node of four crashed as another was drained, and control was down while the ranges moved. Two nodes then lost their disks. Objects stayed unreadable, and `rebuild-ranges` found nothing to rebuild.

**Cause.** The survivor and the directory both still name the drained node as a voter. It answers with no replica, which `has_left` believes only if the directory is newer. So the range seems able to elect.

**Proposed fix.** Let a node that has removed a replica report that it has left, with the generation.

**Test.** None. Control must die between a move's start and its end. Holding the catalog's syncs kept the move from showing that it had begun, so no test forces that yet.
