# One clock's jump destroyed a key a week early

External script: `known-clock_jump_destroys_early`. Found by a model-run test of the stated limits. A model-run test of the operator's tools found the same with the operator's own clock behind.

**How it showed.** The leader's clock was eight days ahead for five seconds, and a key under `key destroy --after 7d` went.

**Cause.** The order had only a date, which was compared with the leader's wall clock.

**Fix.** From format 4 the steady clock must pass the order's time too. The command line sends its own clock in a `Date` header, which makes the date a wait that no node's clock can shorten. Without that header the steady clock must reach the date itself. The fault run no longer excuses an early destruction when a clock was false.

**What failed on the way.** The simulation's operator repeated "destroy at the present time" every two seconds, with no clock of its own, and so put the destruction off for ever: 19 of 64 seeds did not come to rest. It now sends what the command line sends.

**Cost.** A destruction is late by control's downtime during its wait, and by up to a second. With no `Date` header it is late by all downtime since the founding.

**Test.** `no_jump_of_a_clock_brings_on_a_scheduled_destruction`. It fails without the fix and passes with it, and the script holds.

A model-run test of the fix found that an upgrade put off earlier orders by all past downtime. The rise to format 4 now gives them their time on the steady clock: `the_rise_to_format_4_adds_no_earlier_downtime_to_a_scheduled_destruction`.
