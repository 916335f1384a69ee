# Random sequences of commands

The cases show that one known sequence is right. The aim was a check that knows no case: every confirmed command stays in force, no accepted command loses more than it
predicts, and the guard refuses no more harmless commands than 0.6.0 did. A model that wrote none of the fixes of the commands and the guard built it.

    python -m checking.sequences --count 2000
    python -m checking.sequences --first-seed 456 --count 1 --trace

## Method

**Networks.** Five seeds share one: 3 or 4 sites, 6 or 7 routers in a random order, 2 slices, bundles, shared-risk groups, and constant uneven traffic with noisy counters. Three of four have
classes. The policy can have a hard or soft ceiling and an exclusion. The devices have 1, 2, 4 or any number of paths per policy, and a third have a segment depth of 5. Three of five seeds use dynamic shares.

**Steps.** Eight per seed, drawn before the run, so that two releases get the same ones. Commands: drain and undrain of links, groups, sites and routers; freeze and unfreeze; resize and
retire; the three steps of a migration to another policy. Faults: a link, a router with or without its disk, a controller, a full disk, a slice's share messages. A quarter of the steps
are followed by the next within 3 s. The others wait for 30 s, or until the leases of a failed controller have ended.

**The commands are those of the Python API,** with their turn, guard, rounds and cluster directory. An event loop on the virtual clock runs the real cores whenever a command waits, and a channel
passes the real messages to them. The existing `CommandRunner` runs only the generators of rounds. With it the test would have had its own copy of what surrounds the guard, where several
bugs of 0.6.0 were. The API is also what both releases have, so the same files run on 0.6.0.

**The oracle** reads each router's policy table and offered traffic, and which links and routers are up. It follows each flow hop by hop, with its own record of the confirmed commands.

| Check | It fails if |
| --- | --- |
| In force, at confirmation and every 6 s | a bundle carries more than its live, undrained members of the confirmed capacity under the hard ceiling; a flow transits a drained site, uses a drained router although a permitted path avoids it, uses an excluded link, or has a path that the frozen plan lacked; or, without faults, an undrained router gets no traffic |
| Prediction, once settled | the loss against a replay of the seed without the command exceeds the prediction by 1% of all traffic, or by 0.1% of the interactive traffic. A command without a prediction, such as `undrain`, counts as predicting none. So does one that was accepted and then timed out |
| Refusals | never: each is forced in a forked copy, and is *harmless* if it loses under 0.1%. Beside faults or freezes it is measured again once all of those have ended |

Four exemptions come from the promises: a frozen plan that is lost, or is out of force beside a drain, may become the precomputed paths;
a drained site keeps its own traffic; a drained router is an egress or a relay if no permitted path avoids it; and a load may exceed a capacity just after a failure
(for 2 s here, and 1 s in the promise). Each check has a test with a planted defect in `tests/ops/operations/test_command_sequences.py`.

**Not covered:** the loss during a rollout, concurrent commands, `circuit add`, added routers, pauses, partitions, standbys, clocks, changing traffic, and drivers' buckets and minimum rates.
A freeze is seen to end only if the new plan has a path that the old one lacked: in 5 of 14 planted cases.

**Wrong guesses.** The first version provisioned for a path limit, but gave the simulated devices none. That produced 19 harmless refusals without any fault in 280 seeds, most of which
the limit then justified. A sequence was to cost 1 to 2 s, and costs 3.5 to 4 s on a busy machine, mostly in the routers' steps.

## Results

**Two of the three aims are not met:** some commands lose more than they predict, and more harmless commands are refused. Both are concentrated in networks whose devices have one path per policy.

Seeds 0 to 1,349 ran on f2bc1df7, and 1,350 to 1,999 on b0f45fc4. Refusals were forced only for seeds 0 to 499, which also ran on 0.6.0 (76a24948).

| Seeds 0 to 499 | 0.6.0 | f2bc1df7 |
| --- | --- | --- |
| Commands completed; timed out; refused | 2,212; 227; 601 | 2,147; 227; 666 |
| Sequences with a violation | 72 | 29 |
| ... with one path per policy (120 seeds); the others (380) | 48; 24 | 25; 4 |
| Sequences with a command that was not in force | 7 | 0 |
| **Harmless refusals** | **26** | **43** |
| ... in an intact network; beside faults or freezes | 6; 20 | 15; 28 |
| ... with one path per policy; the others | 4; 22 | 24; 19 |
| Refusals that are harmless now, but not once the faults end. The promise requires them | 35 | 43 |

A second count on c8b3111f was stopped after seed 459. It has 39 harmless refusals, where 0.6.0 has 21.
A refusal beside faults can also be right for a subset of them that the test does not try. With one path per policy, 0.6.0 refused less because its guard ignored the limit.

Of the 2,000 sequences, 109 had a violation. 108 of those ran again on cc1ab7ad, and 100 still had one. The last, with two paths per policy, did not run again.

| Paths per policy | 1 | 2 | 4 | any |
| --- | --- | --- | --- | --- |
| Seeds | 440 | 400 | 410 | 750 |
| With a violation | 77 | 16 | 6 | 10 |
| Still on cc1ab7ad | 76 | 13 of 15 | 4 | 7 |

By kind, in the first run: 54 drains, 14 undrains, 11 steps of a migration, 7 freezes, 7 unfreezes, 4 resizes and 3 retirements lost over a point more than predicted. 30 commands lost interactive traffic
that they did not predict, 17 of them drains. One router drain was not in force. Two reports of a changed frozen plan were the documented exception, which the oracle then got.

**Fixed:** [a relay that counts on shares that it lacks](bugs/repair-counts-on-ungranted-shares.md), before that run, and [a freeze beside a stopped router](bugs/freeze-takes-allowance-from-siblings.md), during it
(seeds 548, 710, 806, 1036 and 1109). Seeds 48 and 124 also showed the relays' traffic from a drained router, which was fixed at the same time for its own case.

| Open, each with a strict xfail | Seeds | Cause |
| --- | --- | --- |
| With one or two paths per policy, a guarded command loses up to 6 points more than predicted, or is refused for a loss that does not occur | 456, 795, 406 | The planner solves without the limit, and keeps the heaviest paths of a split flow. A controller has noisy estimates and a warm start, so it keeps other paths than the guard. Seven such seeds pass without the limit. A pessimistic guard would refuse still more; the planner needs to solve with the limit |
| A safe plan ends at a drained router, although it has a path to the sibling | 1486 | It closes arcs for all classes at once, and the exclusion of another class needs that arc |
| `undrain --router` lowers the throughput, by up to 15% | 1441 | In this seed the router takes an equal part of its site's traffic, which its links cannot carry. `undrain` is never refused, and predicts nothing |
| An undrain in a frozen slice loses 4.5% | 973 | The router rightly takes no traffic, but the slice's loan on one arc falls from 22% to 2%. The reason is not known |
| A router drain loses 2.7% of the interactive traffic, in a network that already drops half of all traffic | 1078 | Not known. Lower classes of the other slice keep traffic on the full link |
| `unfreeze` and `migrate finish` lose 1 to 2 points | 1013, 374 | Not known |

Five more guarded commands exceed their prediction with four or any number of paths, and were not analysed further: by 1.0 to 1.3 points in seeds 968, 1076, 1193 and 1577, and by 0.2% of the interactive traffic in 1820.

## Why one path per policy causes harmless refusals

On c690c1a8 we ran one seed of each of the 24 networks with one path per policy among seeds 0 to 499, and repeated each prediction without the limit. Seven sequences had a harmless refusal.

| Seeds | Predicted loss with the limit; without it | Cause |
| --- | --- | --- |
| 112, 227, 267, 432, and 406 from the tests | 1.1 to 7.5%; none | `limit_weighted_paths` keeps the heaviest path of each split flow, and never moves a policy to a path with more room. The guard rounds once, from its own solution, and the controllers' roundings lost nothing |
| 382 | 3.5%; 0.5% | The same |
| 407, 487 | Equal in 407 | Another one: a freeze that is predicted to lose 0.2% of the `interactive` traffic, and a site that counts as cut off beside faults |

0.6.0's guard ignored the limit, which explains its lower count. The rise from 43 to 50 was not traced.

The guard and the planner share that function. [A better rounding](packing-few-paths.md) has since lowered both counts, and fixed seeds 456, 795, 406 and 1078.
