# A clock's blip stopped scheduled rotation

External script: `deploy-clock_blip_stops_scheduled_rotation`. Found by a model-run test of deployment and clocks.

**How it showed.** After the leader's clock had been 30 days ahead for seconds, no key rotated.

**Cause.** The version made in that moment had a date in the future, and so an age of zero.

**Fix.** A version is due when its date is a period away from now, in either direction.

**Cost.** A blip causes two rotations.

**Test.** `a_schedule_goes_on_after_a_rotation_under_a_clock_that_was_ahead`. It fails without the fix and passes with it, and the script holds.
