# A leaving key node hid its root key under another name

A model-run test of the operator's tools found it. It has no script in `repro/`.

**How it showed.** A root key with mode 0400 stayed whole as `root.key.draft`, while the message said to destroy `root.key` if it still existed.

**The cause.** The fix for shared root key files renames the file before it overwrites it.

**The fix.** The file is first opened for writing, so one that cannot be erased keeps its name.

**The cost.** None.

**The test.** `test_a_root_key_that_a_leaver_cannot_erase_keeps_its_name`.
