# An open upload waited for a frozen witness

**Found by** a model-run test, in which such an upload waited up to 2.7 s.

**Cause.** A write that a survey has missed confirms its own chunks, and did so as a survey does. It called the frozen witness, then tried three detours to it, and then did all that again to have it mended. It needed none of those answers.

**Fix.** The write first asks only the witnesses that answer its own node. It takes detours only if that is not enough.

**Cost.** A write that does need a detour asks the other witnesses twice.

**Test.** `an_open_write_takes_no_detour_to_a_frozen_member_that_it_can_do_without`.
