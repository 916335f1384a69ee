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

Three exemptions come from the promises: a drained site keeps its own traffic; a drained router is an egress or a relay if no permitted path avoids it; and a load may exceed a capacity just after a failure
(for 2 s here, and 1 s in the promise). Each check has a test with a planted defect in `tests/ops/operations/test_command_sequences.py`.

**Not covered:** the loss during a rollout, concurrent commands, `circuit add`, added routers, pauses, partitions, standbys, clocks, changing traffic, and drivers' buckets and minimum rates.
A freeze is seen to end only if the new plan has a path that the old one lacked: in 5 of 14 planted cases.

**Wrong guesses.** The first version provisioned for a path limit, but gave the simulated devices none. That produced 19 harmless refusals without any fault in 280 seeds, most of which
the limit then justified. A sequence was to cost 1 to 2 s, and costs 3.5 to 4 s on a busy machine, mostly in the routers' steps.

## Results
