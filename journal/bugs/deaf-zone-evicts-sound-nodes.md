# A zone that took no calls got sound nodes evicted

**How it showed.** Of 45 nodes, one was dead, and one zone of three took no calls but called out. Eleven sound nodes of the other zones went `evicting`. `status` advised evicting more, and gave `no-good-copy`.

**Cause.** Control marked the whole zone as limping, and excused it. But a node with most of its partners there reported `peers` trouble, and so was sick by its own word.

**Fix.** A partner that limps no longer counts as silent in that report. It still counts as a partner, so that a few others cannot make a majority.

**Test.** `the_silence_of_limping_partners_does_not_count_against_a_node` failed without the check. The run was not repeated.

**Open.** Control marks nobody at format 4, or if over a third of the nodes stand out, so the fix does nothing then. The `no-good-copy` advice is unchanged.
