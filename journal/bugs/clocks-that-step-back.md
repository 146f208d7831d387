# Clocks that stepped back revived URLs, or ended new credentials at once

Scripts: `repro/open/s3-slow_clock_revives_presigned_url`, `repro/open/s3-founding_under_fast_clock_expires_new_keys`. A model-run test of the S3 interface found them.

**Shown.** An expired URL worked again at a node whose clock went back. After a founding under clocks that were eight hours ahead, every new key or token of an hour was expired, for good.

**Cause.** URLs went by the wall clock alone. Keys and tokens also went by the steady clock, which keeps the founding's error.

**The difficulty.** Inside the cluster, a correction of all clocks looks just like a fault of all clocks.

| Option | Verdict |
|---|---|
| Judge URLs by the steady clock too | A cluster with that error would refuse every short URL |
| Set the steady clock back when the wall clocks agree | A bad time server would revive every credential |
| The highest wall clock of several nodes | Covers only one wrong clock |
| **Judge each credential as the clocks stood when it was made** | Chosen |

**Fix.** Control notes how far the steady clock is ahead of most storage nodes' wall clocks (`proto/view/clocks.rs`). The first fix waited for all clocks, and a review showed that one fast key node at the founding then ended every new URL (`break1-one_fast_clock_ends_every_new_url`). A key or token keeps the lead of its making. A URL gets the lead at which the clocks first showed its date.

**Cost.** While the clocks repeat a time that the cluster has already seen, a new URL's life is shorter by the step, since it could be an old one. A key or token that would end within 15 minutes of the step, by the clocks before it, gets no lead.
One that is made while most clocks are wrongly behind, and lasts longer than that, ends late unless they are corrected first.

**Left.** As for keys, a step back of most clocks is noticed only as far as it exceeds any [unmeasured time](../unmeasured-time.md). A request with a signed header can still be sent again for longer at a node whose clock is behind.

**Tests.** `test_clocks_that_step_back_revive_no_url_or_key` and `test_a_founding_under_fast_clocks_ends_no_later_credential_early` fail on b3f03b15.
