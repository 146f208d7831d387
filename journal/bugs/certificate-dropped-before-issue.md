# A certificate could be dropped before it was issued

Suspected from reading, and shown on the state machine. It has no script.

**How it showed.** A tenant's oldest record of a destruction gave way to the newest, though it still waited for its certificate. Past two million node reports, two destructions in quick succession are enough.

**Fix.** From format 4 such a record stays.

**Test.** `no_certificate_is_dropped_before_it_is_issued` fails without the fix and passes with it.
