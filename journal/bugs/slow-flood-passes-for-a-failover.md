# A flood of slow requests passes for a failover

**Cause.** A request counts as stalled after 200 ms. While twelve more stall than end in that time, the gate puts a growing queue down to a failover, and refuses nobody early.
A cluster so slow that its own queue takes over 200 ms can look the same. The flood then waits the whole 2 s, on a connection for each request.

In the model, two cores need 30 ms for each of 1,000 requests a second. At most 1,069 / 175 / 2,000 / 172 / 180 / 2,000 waited at six settings of the clock.
Without the rule for stalls, under 500 wait in all six, but `a_stall_of_a_second_and_a_half_turns_nobody_away` fails.

One real gateway had 2,000 waiting behind a narrow window in [a trace of `bench/overload`](timings-hide-a-flood.md), probably for this reason.

**Fix.** A failover makes no client send more. So stalls no longer excuse a queue of over 200 whose requests arrive at over 1.75 times the gateway's best rate, which is the gate's existing test for a flood.
That alone left the run with 1,069, which had another cause. The gate had just timed its requests, and lets more work while they get no slower. But it sees no time beyond 200 ms, so it let the flood in. A flood now voids that timing too.

**Cost.** A load that more than doubles during a failover can be refused early.

**Test.** `a_flood_whose_requests_take_a_third_of_a_second_does_not_pile_up`.
