# Three evictions were accepted while ranges moved, and reads failed

Open. External script: `store-evicting_three_refuses_reads`, once, on 3c843779 at a load average near 200.

**How it showed.** Three nodes joined three, and the old ones were evicted in a row. All three orders exited 0, and 60 of 60 reads then got 503, "The catalog did not answer".
`status` showed only `requests-failing`, and no `names-withheld`. The script ended there, so it is not known whether the ranges would have come back.

**Suspected cause.** [The refusal](evicting-three-refuses-reads.md) and `status` both go by the voters in control's directory. While a range changes its voters, its Raft group may need a majority of others. That was not confirmed.

**No test.** Thirteen other runs held, eight of them together on two cores and with different delays. Each of the eleven whose output was read had a refused order.
