# Nodes that started together never got the view

External script: `stress-mass_start_never_gets_view`. Found by a model-run stress test.

**How it showed.** With 30 nodes, a view of 3 MB and a shared 100 Mbit/s, none served after 100 s, though the link had carried the views many times over.

**Cause.** A node gave up a poll after 4 s at most, and asked again. The abandoned reply was still sent, and the next queued behind it.

**Fix.** Late polls stay open, and the first reply wins. A voter is polled a second time only after a small call on the same link has come back, which shows that no view is on its way. Never polling it twice would have made a lost call cost a minute.

**Cost.** On a slow link each voter may still send a node the view once.

**Test.** `a_view_that_takes_long_to_send_arrives_and_no_voter_sends_it_twice` failed without the fix and passes with it. The script holds.
