# Voters that had all lost their root key files were settled

Found by a model-run test of the operator's tools.

**How it showed.** `node list` called every node settled, and a voter's eviction was accepted, though the keys existed only in memory.

**Cause.** Two fixes met. A node without its root key reported each key as lacking, and control excuses a key that every voter lacks.

**Fix.** Such a node reports nothing about single keys, so it holds none and none passes for lost.

**Cost.** None.

**Test.** `a_node_without_its_root_key_file_lets_no_key_pass_for_lost`. It fails without the fix and passes with it, and the case that showed the bug holds on real processes.
