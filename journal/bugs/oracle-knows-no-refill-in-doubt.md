# The simulation's oracle knows no refill that ends in doubt

**How it showed.** One of 150 fresh seeds with copies failed P1. A chunk was written while one member was cut off. A second member lost its disk, and was refilled while the third could not read. The refill ended without the chunk, whose copy stayed on the third disk.

**Cause.** Rule 10 lets any fill end so, in doubt. The oracle allows that only after a move (`oracle/moves.rs`). In a scenario with those three faults, control had the group in doubt when the oracle fired, and all three copies came back once the reads did. The seed's own doubt was not looked at.

**Open.** The oracle is unchanged, so a fresh seed may fail in this way. It could judge a refill as it does a move, by the faults that the holders met.
