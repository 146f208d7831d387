# `rebuild-ranges` said "carried out before" of a rebuild that it had not made

Found by a model-run test that killed control's leader during the order. Its script is not kept.

**Cause.** The order first commits that the lost disks are given up, and then has the survivors rebuild. Its repeat through the next leader found the order's id, and was refused. That refusal keeps an old order from giving up later disks.

**Fix.** A repeat goes on if none of the nodes has a former disk that could still resume, since it then gives up nothing more. It is audited again, with what it rebuilds. Its answer names only the ranges that were left.

**Test.** `the_repeat_of_a_rebuild_that_was_cut_short_ends_it_and_gives_up_no_further_disk`.
