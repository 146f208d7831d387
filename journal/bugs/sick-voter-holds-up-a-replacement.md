# A sick voter held up the replacement of a damaged one

Found by a model's reading of the fix for crowded zones, before its release.

**How it showed.** A damaged voter that its zone needs is first moved to another node. That move never began while another voter was sick.

**Cause.** The leader pins its range to the new voters, and a pin counted only while all of them were fit. That rule was made for merges.

**Fix.** A pin for a replacement needs only the successor to be fit.

**Test.** `a_damaged_voter_that_its_zone_needs_is_replaced_beside_a_sick_one`.
