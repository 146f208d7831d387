# An earlier copy of an archive was called damaged

Found by a model-run test of the operator's orders: `t4orders-untouched_archive_called_damaged.py`.

**How it showed.** A copy of an archive verified. After the next `audit archive` into the first folder, the untouched copy was DAMAGED from entry 2 of a chain.

**Cause.** `audit archive` also copied the first entry of each chain that it had just opened. Once that chain was archived, this start was held against its recorded end. It also made `audit archive` refuse the folder.

**Fix.** Open chains are not copied. Such a copy now only lacks the later chains, which are named.

**Not done.** The script expects exit 0 for that copy. It stays 1, as for any folder that lacks an archived chain: nothing tells an earlier copy from one whose files were removed.
A form of the script that expects exit 1, the chains' names and no word of damage holds. A start that an earlier release copied cannot be told from a chain that was cut between two entries. Both exit 1 as incomplete, with both causes named; a torn or empty chain is damaged.

**Cost.** None that was seen.

**Test.** `an_earlier_copy_of_an_archive_lacks_later_chains_but_is_not_damaged`. It fails with the fix switched off, and passes with it.
`the_start_of_a_chain_in_an_earlier_releases_archive_is_incomplete_and_a_torn_one_damaged` does the same for the earlier release's copy.

**An independent reading** of the script's second form: it differs from the first only in the exit code, and 7524ba6 gives that 1 too for any folder that lacks a chain. But it did not check the chains' names.
It now demands each absent chain and no other, and that a flipped bit in the copy is still called damage. It fails on 7524ba6, and holds with the fix.
