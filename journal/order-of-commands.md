# The order of commands

## Problem

A later change was detected by comparing values. That misses a later command that restores the old value, or that confirms the present one.

## Circuits

| Option | Verdict |
| --- | --- |
| Fail whenever any later command has written a step | Two `circuit` commands for different circuits, started together, would fail whenever the later one gets the turn first |
| A version for each row | A row is reused after going back, so a suspended `circuit add` would return in another row |
| **A version for each circuit's name** | Chosen. `circuit` writes it for the circuit that it names, and every migration for those that it changes |

An overtaken command still succeeds if it has nothing left to change. A change of only the latency writes no version: `circuit` cannot reverse it, and a fresh import can change
every latency, while records are never deleted.

## Deployments

A deployment names its base, which gives the order: whatever differs between the base and the present deployment is later. The defect was the list of what is compared.
Refusing every deployment whose base is not the present one was rejected, since a target that already has the later change is harmless.

## A failed command behind three unreachable routers

A controller keeps a `freeze` that reported failure if its only copy was lost while three other routers are unreachable. Compare two histories:

1. The command reaches router A, which tells the controller. It fails. A loses its disk, and B, C and D stop.
2. The command reaches A, B, C and D, and is confirmed. Only A tells the controller. The same faults follow.

Every reachable node is in the same state after both. Dropping the freeze would end a confirmed command in the second.
A final write that marks a command as confirmed only moves the problem, since that write can be the one that is lost. The command cannot undo its write either:
it has failed because it reaches too few routers. So exit status 3 keeps its meaning, "may still take effect", and repeating or reversing the command settles it.
