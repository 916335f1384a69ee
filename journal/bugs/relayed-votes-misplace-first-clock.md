# Relayed votes set a clock 0.09 s outside the tolerance

**Open.**

**Found by.** Mixed fault schedule 57100, which fails in the same way on 0.6.0.

**How it showed.** At the first start, three wall clocks were 1 s ahead, one was 1 s behind, and router 3's was 0.912 s behind. Router 3 stepped by 1.999 s, like its neighbour, and admitted traffic 1.087 s ahead.

**Cause.** A first start asks no neighbour for a response. `ClockVoting._merge_votes` then takes a neighbour's clock as equal if it is within 0.1 s, and so misplaces the votes that it relays by as much. The vote's radius has a margin of only 0.03 s.
With a limit of 0.03 s the schedule passes.

**Not fixed.** That limit would cause more requests at every first start, which was not measured. Measuring the neighbour before a step is the thing to try.

**Test.** `test_a_first_start_does_not_step_past_the_votes_that_a_neighbour_relays`, which is expected to fail.
