# Each range has its own copy of a bucket's state

**Problem.** A write must know whether its bucket exists, is versioned and has default retention. The bucket may span
many ranges, and there is no transaction across them.

**Options.** Weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Read the bucket's row before each write | A second serial round trip, one hot range per bucket, and still a race with the bucket's deletion |
| Buckets in control's view | Every node would hold every bucket, and a stale gateway would write an unversioned object over a held one |
| A home row that orders changes, and a copy in each range | Chosen: a GET or PUT is one call, and no gateway caches anything |

**How a change goes.** The home row gives it the next epoch and is marked unsettled. A gateway installs the state on
each range in turn, by position, so that a split in between loses nothing, then settles the home. Any gateway that
meets an unsettled home or a closed range does the same, so a crash leaves no lock to expire. A delete takes two
epochs: close every range, which a range with versions refuses, then mark them gone, or open them again (rule 8).
A change of versioning or default retention takes two as well, [so that it has one moment](bugs/bucket-exists-in-part.md#versioning-differed-between-keys).

**Price.** Creating a bucket takes three commits and deleting one five, plus one or two for each further range. A
deleted bucket leaves one small row at its home and one in each range for good. Without them, an installation that
arrives late would bring the bucket back to life in one range. While a delete that will fail is under way, writers to
the closed ranges wait for it, and help.
