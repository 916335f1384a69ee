# Electing one time

## Problem

Three open bugs had one cause. Two first-start errors of ±1.8 s split a network into two times, so that it admitted 3% of its traffic. Routers 4 s apart got no plans.
A controller stayed 1.7 s from all of its routers.

[The vote](clock-voting.md) exchanged sets of voters, and a wall clock counted for any time within 2.125 s of it. So a router that was 1.8 s ahead could confirm its own time with the votes
of right clocks, and so could one that was 1.8 s behind. Earlier fixes halved that band in some states, which made it a choice of four widths and left the bug at the boundary between them.

## Options

| Option | Result |
| --- | --- |
| Half the band in every state | Not built. Right clocks at +0.9 s and −0.9 s would never confirm a time, since neither is within 1 s of a majority. A set of voters cannot show the time between them. |
| Any point that a majority's intervals contain (Marzullo) | Not as the first choice. Four clocks at +1.5 s and the first two right ones agree on +1 s, so the first region after a blackout would decide. |
| Always step to the elected time | Not built. A first start at cycle 0 would interrupt traffic for a tolerated error. |
| **Exchange the votes, and elect their median once a majority is within one clock error of it** | Chosen. |

Two majorities share a voter, so two elected times are at most two clock errors apart, which a bundle and a controller tolerate. A complete table of right clocks always has a result:
the votes on the side of the median that is away from true time are within one error of it. The rule for the time before cycle 0 is deleted.

The first design had rejected a table for its versions and its size. Neither is needed:

- The table holds only votes near the router's own clock, and only until the time is confirmed. Of two votes of one router, the nearer counts.
- A vote within 5 ms of the sender's clock is sent only as a member of the old set of voters. With right clocks an update is therefore as large as before. 0.5.0 reads that set, and its own voters count as votes for its clock.
- An update's delay is unknown, and would drag the median back on a starved machine. So a neighbour's votes are placed by its last response, whose round trip is known.

The first version elected only the median. Mixed seed 57034 then left a router with a wrong clock without any time: the four right clocks that ran were at +1, +1, +0.3 and −1 s, and no majority supported their median.
After 3.5 s without a new voter, the nearest supported point is now elected, which has the same bound. With 5 s, the resulting steps came after the deadline for admitting traffic, and violated `continuity` in 2 of 250 schedules.
That seed also had a controller 2.09 s from one router, for which the step was below the smallest that it takes. It now aims 0.25 s inside the tolerance.

A controller now steps to the median of its routers, not to the middle of their range, and also while they all tolerate it, if it is over half a clock error away.

## Results

`python -m experiments.first_start_clocks 1000 300` simulates 300 first starts on a star, a chain and a grid. A minority has errors of 1.1 to 4.5 s, and the routers start in a random order. No rule was tuned on these seeds.

| Starts that ended with | 0.5.0 | Now |
| --- | --- | --- |
| a router over 1 s off | 69 | 0 |
| a router over 0.25 s off | 69 | 3 |
| the controller over 1 s off | 27 | 0 |
| a bundle down | 13 | 0 |

The two changes were not measured apart. 300 schedules with `--faults wrong_clock clock_error suspend clock_drift crash mass_reboot image_restore empty_disk` from seed 60000 had no violation.

On processes with wall clocks that `faketime` shifts, `early-wrong-clocks-split-network` admitted 100%, and the controller of `one-wrong-router-shifts-controller-clock` ended 0.01 s off.
Six routers, half of them on 0.5.0, all held plans after a first start, single restarts and a blackout, each with errors of 1.8 to 500 s.

## Not fixed: the first step after late responses

A starting router whose clock is wrong, and which reads two responses in a row 0.6 s late, steps 0.6 s too far back. If instead the neighbour reads both requests 0.6 s late, the router sees the same
times, and that step is right. No rule is right in both runs, so the question is which error to make.

A clock that is behind is exposed by the next update, which cannot arrive before it was sent, and a forward step interrupts nothing. A clock that is ahead looks like a slow message, and only a backward step, which is a restart, corrects it.
`test_requests_that_the_neighbours_read_late_leave_no_clock_ahead` is the second run. Taking the smallest step that the response proves was tried.
It passes the expected failure, and leaves the clock of the second run 0.6 s ahead for good, so it was undone.
