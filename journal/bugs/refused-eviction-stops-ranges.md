# After a power cut, ranges waited for an eviction that could not begin

**Found by** a model-run test of the fixes to disks and recovery.

**How it showed.** Two of twelve nodes did not survive a power cut. Most ranges stayed without a leader for good, though they lacked only one voter.

**Cause.** The fix in `two-short-rollbacks.md` ended that wait with the node's eviction. Control holds an eviction back while a group would be short of sources.

**Fix.** A storage node also gives up on a voter that its views have shown as unfit for `evict_after`. It keeps that time itself, so no format changes.

**Cost.** The time starts again when the waiting node restarts. A `node evict` that is refused changes nothing, so it does not shorten the wait. A lower `evict_after` does.

**Test.** `the_ranges_serve_unaided_after_a_power_cut_before_any_eviction`. It fails with the fix switched off, and passes with it.
