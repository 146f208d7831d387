# Recovery on 492 machines

**Question.** Does a loaded cluster of about 500 machines now come back by itself, after nodes return in a job, after a zone returns, and after a power cut? [The crowd](slow-spell.md) has no chunks, no repair and no real control, and it never showed the trigger that the machines did. The collapse has only shown at this size.
