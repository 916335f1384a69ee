# Moving a site's allowances before its traffic

## The problem

`sites/rolling-reboot-loses-interactive-traffic`, from a tester of 0.6.0: two routers send 60 Gbps of `interactive` and 20 of `default` traffic over one link of 100.
The guide's loop lost about 125 Gbit, 28 of them `interactive`. Traffic moves a second after a router leaves or enters service, and allowance moved at other times:

- At a drain, the sibling had half of the link until the plan came, 0.2 to 4 s after the move.
- At an undrain, and at any other return, the sibling was cut to half of the link a second before the move.

## What no design avoids

The traffic moves at an instant that no node knows beforehand, and in one step. Promise 3 requires that the rate limits fit the link at every instant. To lose nothing, one router needs a limit of 40
and the other one of 80 at that instant. So a site of `n` routers moves without loss only on links that are at most `n(n - 1) / (n² - n + 1)` full: two thirds for `n = 2`.
Here even the `interactive` limits need 30 + 60, which leaves 10 for 20 Gbps of `default` traffic. The case's limit of 1 Gbit is out of reach, so it stays open.

Rejected without a trial:

- Let siblings' limits overlap, since the site's total is conserved. A burst in that second would overload the link.
- Let the leaving router pass its allowance on when it sees its traffic end. That still takes a reading and a round trip, and needs a second protocol beside the reservations.
- Solve for the larger of both divisions. The solve takes longer than the move on `fleet`, and it changes paths before the detours' loans have arrived.

## The handover

`controller/handover.py` changes only allowances, only inside the site, and only if that lowers the predicted loss. The rollout and its reservations send them like any other target.
A return is recognized by the router's status (an idle plan, or `empty`), and not by the undrain: in the guide's loop, the undrain can precede the router's links.

Gigabits lost, `interactive` / `default`, on the real cores with 20 ms per message (`tests/controller/test_handover.py`, dynamic shares, one run each):

| Traffic | Drain, before | after | Undrain, before | after | Return from a failure, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 60 + 20 | 5.7 / 17.9 | 0 / 13.7 | 16.6 / 30.8 | 0 / 24.6 | 17.2 / 30.0 | 0 / 24.3 |
| 45 + 15 | 1.8 / 13.4 | 0 / 0.7 | 0.9 / 22.5 | 0 / 0 | 0 / 20.1 | 0 / 0 |
| 0 + 80 | 0 / 15.0 | 0 / 4.9 | 0 / 37.1 | 0 / 5.8 | 0 / 35.4 | 0 / 6.2 |
| 80 + 0 | 12.3 / 0 | 4.2 / 0 | 37.5 / 0 | 5.6 / 0 | 35.9 / 0 | 5.5 / 0 |
| 30 + 68 | 0 / 33.4 | 0 / 32.1 | 0 / 63.7 | 0 / 33.9 | 0.1 / 62.0 | 0.1 / 33.8 |

Each part by itself:

| Part | Effect |
| --- | --- |
| The present traffic precedes the future one, class by class | A division in proportion to the needs would cut a router for a whole second, to save a fifth of one |
| A leaving router's allowance follows 1.1 s later, without waiting for the plan and its loans | 9.7 to 4.9 Gbit for 0 + 80 |
| A division that carries all future traffic stays 2 s longer | 6.5 to 0 Gbit at the undrain of 45 + 15. The sibling had ranked its classes by the old rates |
| A returning router gets lower limits for its lower classes | It has no reading yet, and would scale all classes alike |
| 10% of the sibling's flows precede an idle router's reserve | In 2 of 8 seeds the sibling had lost 0.4 and 1.3% for as long as the drain lasted, and now in none |

On processes the case loses 68 Gbit in 6.3 s, none of them `interactive`. Before that last part it lost 77 in 24.6 s. Each is one run.

## On a mesh

`benchmarks.router_maintenance --preset demo --routers 32 --load 0.8 --count 6`, simulated, one run each. Mean seconds of the router's traffic, without the handover and with it:

| Seed | Drain and undrain | Unplanned loss and return |
| --- | --- | --- |
| 7 | 0.43, 0.35 | 0.51, 0.49 |
| 8 | 0.14, 0.12 | 0.57, 0.61 |
| 9 | 1.15, 0.94 | 1.17, 1.12 |

The gain is small there, and seed 8's unplanned losses are worse. We did not trace the remaining loss of these drains.

## Wrong assumptions

The first version divided the site's total evenly for the present traffic too. A tester's drivers had 80 Gbps at one router and none at the other, and the idle one's drain cut its sibling to 55 for 3 s.
Each router now keeps its estimated traffic, and takes an equal part of only the absent ones' (`test_the_drain_of_a_router_with_little_traffic_throttles_no_sibling`).

A division also stayed 2 s longer if the returning router could carry its traffic on backup paths. But it uses those only after its first reading, and seed 8's undrains lost 0.15 s in place of 0.07.
Its planned weights must now fit (`test_a_returning_router_gets_its_planned_allowance_although_its_backup_path_has_room`).

## Costs

Each router of the site gets up to four more plans. If the only controller stops inside a return's handover, the returning router keeps the smaller allowance.
A tester showed that on processes: 53 of 80 Gbps, where the code without handovers carried all. The routers now [finish the handover](bugs/controller-stops-during-handover.md) after 8 s.
The guard still predicts only settled states.
