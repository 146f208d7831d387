# Successor inherits marker

**This is open.** A model-run test of recent fixes found it, with `break3-successor_inherits_marker`.

**How it shows.** A key node that takes over a dead one's root key file can neither rotate nor erase it. Remove the marker that `root-key rotate` names.

**The cause, by reading.** It came with the fix for shared root keys. `refuse_if_shared` counts an evicted node's marker.

**A proposed fix.** Pass over the markers of nodes that have left. Nothing was tried yet.

**The test.** There is none yet.
