# Holes came back as sound copies

Suspected in a reading of the store, then shown in a test. It has no script.

**How it showed.** A disk had no room for `drops` or a new footer, and dead records were punched out. After a crash the node listed them as sound copies, which a fill or a survey would have counted.

**Cause.** A start trusts a footer without reading its records, and the old one still listed them.

**Fix.** If the drops are not durable, every footer of the segment is first spoiled in place and synced, which takes no room. A start then scans the file.

**Not taken.** Punching nothing then. A disk with no free block could never get one back.

**Test.** `holes_do_not_come_back_as_sound_copies_when_the_drops_cannot_be_saved` fails without the fix and passes with it.
