# What a router can know after the restore of a disk image

A restored router resumes an older plan than it acknowledged unless some evidence of a later write reaches it. `docs/design/store-verification.md` lists the cases without such evidence. We sorted them by whether any design could do better.

| Case | Can it be known? |
| --- | --- |
| Every connected router is restored to one snapshot | No. Each disk and message equals that after a power loss at the time of the snapshot, when promise 2 requires the plans to resume. The clock shows only that time has passed, which it also has after a power loss. The controller knows better, and replaces the plans when it connects |
| The witnesses stopped within 1 s of the write, lost their stores, or are silent | Only by waiting. A witness could save before it confirms, which adds a neighbour's fsync to every acknowledgment and still fails when both lose their disks. Waiting for silent neighbours stops a router after each ordinary power loss beside a failed neighbour |
| The volume is restored without a reboot | Yes. [Fixed](bugs/snapshot-without-reboot-resumes-old-plan.md) |
| Only routers in the interior of the restored region have written since the snapshot | Yes, but not built. No router outside has heard of those writes |

For the last case, the sequence of a write must leave the neighbourhood. Two designs would do that:

- **Flood each router's sequence.** A rollout to 1,000 routers would cause 1,000 floods. Link state is already most of the messages in [a region's return](where-the-time-goes.md).
- **Gossip the highest sequence that each router has saved,** its own or a heard one. A restored router at the boundary then finds that a neighbour remembers a higher one from it. Every write anywhere would cause a save at every router, up to once per second.

Both change flooding, which the work on speed may replace, so we built neither. The case needs a snapshot that is younger than the boundary routers' last plans, and so less than a cycle old while their controllers run.
`test_a_restored_region_resumes_no_old_plan_if_only_its_interior_has_written` shows it as an expected failure.

## The remaining cases, after the work on speed

| Case | Result |
| --- | --- |
| Restored without a reboot, with a clock from before cycle 0 | Fixed. A store with a plan is from a later time, whatever the clock shows. `test_a_region_that_is_restored_with_a_wrong_clock_resumes_no_old_plan` failed without it |
| Restored without a reboot, in two steps | Not built. The inner routers hear of a lost write that follows their own start, exactly as [healthy restarted routers](bugs/restore-stops-routers-that-restarted-earlier.md) do. They could distrust it from a neighbour that has not responded since their start. That would pass the test, but not cover routers further inside, whose neighbours all responded |
| Only the interior has written | Not built. Telling neighbours of heard sequences covers one more hop, and not a region. A router may pass a sequence on only after it has saved it, or a power loss would look like a restore. So gossip costs a write on every router for each hop and rollout |
