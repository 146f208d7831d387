# Coded writes waited for one slow disk

**Found by** a model-run test of the fixes for the overload, before their release.

**How it showed.** On seven nodes under 4+2, one disk took 4 s for each write. PUTs took up to 10 s until that node was marked. The worst had been 0.44 s.

**Cause.** The new budget for second writes did not tell one late member from an overload. Each chunk spent a whole try and earned a tenth, and writes that waited earned nothing.

**Fix.** A second write is free if a majority had synced within 250 ms.

**Cost.** A mild overload, in which majorities are still that quick, is not bounded by this budget. The run on 492 machines came before this change.

**Test.** `no_burst_of_writes_waits_for_one_slow_disk`.
