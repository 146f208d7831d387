# Hours of usage that were wrong, and called complete

**A clock that was ahead.** A sheet from the future counted as closed as soon as the clocks came near its date. One that was made
punctually, at five past, reached that date before its hour was due again. So the traffic of the hour's second passing was lost (20 of 23
requests), and the stored bytes stayed at 18 kB of 198 kB. The first test closed its hours at a quarter past, and so missed this.

Control's leader now reopens the sheet of an hour that passes again: it keeps the figures, marks a gap, and gets a date that the
clocks do not reach. Only that hour is touched, so clocks that go back by a year void nothing else. If the clocks jump past the
hour again, it stays incomplete, and every tenant is counted for a day. Making all later sheets again would turn their counts into estimates.

**A deleted tenant.** Its deletion is no request, so its count of nothing held for every hour that was still open: four hours of 90 kB
became 0. The deletion now counts as a change, in the hour in which it revoked the last key.
