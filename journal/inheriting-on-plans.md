# Inheriting while plans are in force

## The problem

[Inheritance](sibling-inheritance.md) worked only on safe plans, which begin three to four cycles after a controller's failure. Until then, the sibling of a failed router got its traffic but not its allowance.
In `sites/failed-sibling-keeps-planned-allowance`, a slice that fills 92% of a link admitted 65%. The heir cannot know what its sibling held: a rollout may have stopped anywhere.

## The options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| The slice falls back early | It breaks promise 4, and costs a large slice more than one router's loss |
| It falls back only on the heir's full arcs | A router whose plan has 60% of an arc and whose safe plan has 20% loses more than the heir gains |
| Each router floods its allowance when its controller falls silent | A router that fails together with its controller has flooded nothing. Without standbys, heartbeats are a third of a cycle apart |
| A plan includes the siblings' allowances, which the controller then reserves | A new leader that cannot reach the heir would have to reserve them unseen, and one of 0.6.0 would not |
| All routers scale their allowances down for the heir | It is safe without any knowledge, but leaves the failed router's part idle |
| **The survivors declare what they hold, and the heirs take the rest** | It needs nothing from the failed router or from a controller |

## Why it is safe

Take one arc, and the heirs that use their parts at one instant. For each such heir, each other router of the slice is in one of three states:

- It has accepted the claim with a declaration. It then holds at most that, in any lease state and under any later plan, until the claim is withdrawn or its heir has been unreachable for 2 s.
  A restart does not end this, because the router reads its declaration back from the link state. An heir that no longer reaches the router withdraws within 1 s, since its claim names all unreachable routers.
- It is named, and knows the claim. It holds at most 1% of its safe allowance, so all such routers together hold at most 1% of the share.
- It is named, and lies behind bundles that routers which echo the claim advertise as down. It cannot load the arc, and hears of the claim before it can.

So all that is held, apart from the inherited parts, leaves at least the remainder that any one of these heirs has computed. Each has accepted the others' claims, and reduced its part before it said so.
Each thus divides by at least their number, and the parts sum to at most the largest remainder. No step depends on what a controller has sent. The assumptions are those of the safe plans' claims: link state floods within 1 s, and in order.

Version 0.6.0 cannot decode a plan request, and so treats it as a request that limits nobody. Its acceptance lacks the mark, so no claim follows beside such a router.
If it was down, it reads the claim as one of safe plans that names it, which is the limit that the heir assumes. A simulation with the module of 0.6.0 on the failed router, on an heir or on a third router confirmed both, and kept the share. No mixed cluster ran as processes.

## What it costs

- Each router of the slice floods 5 bytes per arc of its plan, once per claim. That must not happen beside a working controller, whose repair it would delay. So no router takes part after a fence or a plan, and a controller fences all routers to revoke the failed one within about 1 s.
- The heir waits 4 s after it has noticed the failure. A further failure in the slice interrupts the inheritance for as long.
- A named router that returns sends 1% of its safe allowance until the heirs have withdrawn, which takes a round trip. The first draft let a minority name the majority, which would have stopped most of a slice at a heal.
- A declaration can hold back a new plan for up to 3 s, if the controller reaches the other routers and not the heir.
- The audit `check_plan_allowances` now also exempts a router whose sibling is absent while its slice has no controller. The audits of the sums are unchanged.

## Results

The case admits 100% after the failure, the return, a second failure and the controller's return, in 4 of 4 runs on processes.

`--inheritance` now alternates with a schedule in which the controllers stop and return beside plans in force. None of 29 such schedules had a violation, and an heir started to use its part about 120 times in them, on plans or safe plans. Ten of them, and ten of the older kind, ran on the final code.
That is far fewer than the first design got, because the machine was saturated.
Seed 97310039 with devices was stopped after minutes of CPU time. It had about 6,000 events per simulated second while two routers with clocks 8,000 s behind were starting, and flooded only two claims in that period. The cause was not traced further.

A test that ignored the declarations found no violation: a returning controller fences every router first, which ends the claim before any plan arrives. So that limit rests on the argument and on a unit test.

## What is left

- A drained sibling that still runs had no heirs at first. [It has now](bugs/controller-stops-during-handover.md), except in a frozen slice.
- A controller that fences the routers after the failure, and stops before it has sent plans. A slice in which a reachable router is on its safe plan, or over half of the routers are unreachable.
- **A slow device.** It delays an heir's withdrawal. A router that has been cut off for 2 s ignores the claim, and could get a larger plan and return before that device has caught up. After a revocation the heal waits for the heir's echo,
  so this needs a plan without one, which can only add what no router was granted. It was later [scripted and fixed](bugs/slow-heir-misses-cut.md).
- Heirs whose devices take 3 s inherited only in part, [until the timeout counted only refusals](bugs/slow-heirs-inherit-in-part.md).
- The guard's predictions do not count on this inheritance.
