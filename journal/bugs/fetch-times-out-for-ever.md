# A fetch from a slow source timed out for ever

Found by a model's reading of repair, with no script.

**How it showed.** In the simulation, sixteen damaged copies were never replaced from sources that took 18 s for each round of reads.

**Cause.** A fetch asked for up to 256 chunks, its reply could have 18 MiB, and it had 30 s. After a timeout it asked for the same again.

**Fix.** After a timeout a node asks for a sixteenth as many chunks, down to one. Each quick answer doubles that again.

**Cost.** A peer that dies in a fetch makes the next few smaller. Six fetches of one full chunk each still need 0.2 MB/s.

**Test.** `fetches_shrink_until_a_slow_source_answers_them_in_time` failed without the fix and passes with it, under eight seeds. Its first form had nine copies and passed either way, as the first was mended alone and the other eight could just fit in time.
