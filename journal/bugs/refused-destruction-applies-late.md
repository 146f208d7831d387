# A late copy of a refused destruction undid a later order

Suspected from reading, and shown on the state machine. It has no script.

**How it showed.** `key destroy` was refused for lack of proof, and the destruction was then set for the next day. A copy of the first order arrived after the proof, and destroyed the key.

**Cause.** Only orders that were obeyed were remembered.

**Fix.** From format 4 a refused destruction is noted among its tenant's last 64 orders, and a copy is refused once another has followed. That also holds for one that was obeyed over 4,096 orders ago.
With no order in between it still applies, since a program may repeat a refused request under its key.

**Test.** `a_late_copy_of_a_refused_destruction_does_not_undo_a_later_order` fails without the fix and passes with it.
