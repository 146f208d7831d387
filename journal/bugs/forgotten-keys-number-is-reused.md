# A forgotten key's number is used again

**Open.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** Two voters and two storage nodes know of version 2. One voter is abandoned, the other's disk goes back, and both storage nodes start on empty disks. The next rotation makes another version 2.

**Cause.** Nothing that control can reach knows of the first. [Numbers that jump](lost-orders-heard-too-late.md) would mend it, and were not built.

**Test.** `test_a_forgotten_keys_number_is_not_used_again` is expected to fail.
