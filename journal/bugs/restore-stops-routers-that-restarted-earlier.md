# A restore stopped another slice's routers, which had restarted long before

A model that reviewed the fix of [snapshots without a reboot](snapshot-without-reboot-resumes-old-plan.md) found it. No release has it.
A slice's controller was down, and its three routers were restarted. Half a minute later, two adjacent routers of the other slice returned to a snapshot.
All three healthy routers entered quarantine, and admitted nothing.

## Cause

Every restarted store counted as a possible image until its next plan. A restored neighbour passed on the lost write of the router behind it, which no healthy router had heard.
Each restarted router then passed it on in turn.

## Fix

A restore follows the write that it loses, and a process that reads the image starts later still. So a lost write that is dated after a router's start says nothing about its store.
That needs a clock which was not restored, so it applies only without a reboot. After a reboot the rule is that of 0.6.0, and so is this false alarm.

It also remains for a router that restarts between the last lost write and the restore, and gets no plan. While the restored routers' controller runs, that period is at most a cycle.

## Test

`test_a_restore_stops_no_router_that_has_restarted_before_it` in `tests/router/test_restored_images.py`, and the case of this name.
