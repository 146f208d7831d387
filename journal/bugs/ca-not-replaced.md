# `pki drop-old-ca` exited 0 while the old CA stayed

Found by a model-run test of the operator's tools.

**How it showed.** After a `pki new-ca` that was killed between its two files, or with that step left out, the other two steps exited 0. An identity from before still joined.

**Cause.** The newest CA was taken to be whatever `ca.key` held, and nothing asked whether there was an older one to drop.

**Fix.** Both steps exit 3 unless `ca.key` belongs to the last CA in `ca.pem`. With one CA, `drop-old-ca` exits 3 too, unless a node still trusts more: then it is a repeat, and writes no `ca-until` file.

**Cost.** A repeat after the last delivery exits 3, since it cannot be told from a step that was left out.

**Test.** `a_change_of_ca_that_was_cut_short_or_never_begun_cannot_keep_the_old_one` failed before each half of the fix and passes with it.
