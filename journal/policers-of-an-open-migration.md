# The policers of an open migration

## Problem

A prepared router could not tell whether headends were still on the old shares or already on the new ones, so it passed the larger of both: 180% of a link in a test.
On processes, a faulty prepared slice beside a committed one cut that one from 70 to 59.8 Gbps (`core/faulty-controller-hurts-other-slice-in-migration --canary`).

## Options

| Option | Result |
| --- | --- |
| Police at the smaller share once all are prepared | Not built. A commit then raises a headend before a distant policer, so each slice's commit and each way back would need a further step. |
| Delay a decrease of the policers, and an increase of the headends, by a timer | Not built. Slow flooding would drop healthy traffic. |
| **Police at one deployment's shares, and switch while every slice is prepared** | Chosen. All headends are then within both, so routers can switch in any order. The case delivers 70.0 Gbps. |

The selections name that deployment whenever a slice is not prepared. Otherwise the record needs one more bit. A new field would be dropped by the routers of 0.5.0 that
flood it, and leave two records of one version. So the bit is in a field that this kind of record did not use. To 0.5.0 the switch is a repeated step.

Switching at once failed 12 scripted tests in which routers skip steps, since a slower router still used the old shares. A router that has skipped steps now switches
in the middle of its 3 s wait, when all have heard of the steps and none has raised its shares.

## Cost

One more barrier before the first commit. A command of 0.5.0 writes no switch, so its first commit can drop traffic for one flooding time.
The fault schedules now check that policers sum to at most 1 during migrations too, and fail if the switch is removed.
