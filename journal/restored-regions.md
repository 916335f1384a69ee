# Disk images that are restored together

## Problem

A router whose disk image was restored together with those of its witnesses resumed an older plan than it had acknowledged.
[The earlier entry](bugs/restored-image-resumes-old-plan.md) called that undecidable, because the restored routers' disks equal those after a power loss.
That holds for the restored routers alone. In the failing test two other routers kept running, and both hubs learned from them that their own stores were old.
The router had already accepted the hubs' word, and nothing withdrew it.

## Options

| Option | Result |
| --- | --- |
| Bind the record to a virtual machine's generation ID | Not built. No unprivileged interface of Linux for reading it was found. The `vmclock` counter is recent, and is specified for loading a saved state, not for a boot from an old disk. A snapshot of a volume changes neither. |
| A restore command | Not built. It would delete the write markers, which one `rm` does, and it helps only if the operator runs it before the router starts. |
| Flood every write's sequence | Not built. It adds one flood per plan and router to the traffic that already limits recovery. |
| An exposed router no longer counts as a witness | Not built. Two adjacent routers inside the region still verify each other. |
| Every rebooted router enters quarantine once any image is exposed | Not built. One restored router would stop all traffic after a power loss of the whole cluster. |
| **Announce the lost write's sequence, and compare it with each store's latest** | Chosen. |

Sequences follow the clock, and a router saves those of its neighbours. So a store that survived a power loss has a sequence at least as late as the exposed router's last write,
and an image from the same snapshot has none. The announcement is one integer in the updates that neighbours exchange anyway. It stops at the first router that is later,
and 0.5.0 ignores it. It travels with the advertisement that brings the boundary's links up, so an old plan does not use them.

A false positive needs a restored image next to a router that was switched off before that image's last write. It costs that router a quarantine until its next plan.

A process that resumed from a snapshot of its memory ignored a later witnessed sequence, because it had written since its start. It now discards its record if that sequence has its own tag.

## What stays undecidable

Let every router of a connected network return to one snapshot. Each disk and each later message is then also that of a run in which the power failed at the snapshot and returned later.
That run must resume its plans, so the other does too. They are the plans of one instant, for which the rollout invariant holds. Only something outside all disks can tell the two runs apart.

## Results

`tests/router/test_restored_images.py` restores 3, 6 and 9 routers of a ring of 10, with and without a power loss of the others. No restored router resumes, and every other does.
200 schedules with `--faults image_restore late_image_restore mass_reboot power_loss snapshot_restore crash` from seed 55000 had no violation.

## A lead: a response that undoes a volatile fence

`Recovery.record_response` reverts to the saved record, but only in the state `UNVERIFIED`. A volatile fence follows `begin_write`, which leaves that state, and nothing returns to it.
So no fence can be dropped. `test_a_late_response_does_not_undo_a_volatile_fence` keeps it so.
