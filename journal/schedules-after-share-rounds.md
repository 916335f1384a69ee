# Fault schedules after the share rounds and the flooding tree

Batches of `benchmarks.fault_schedules --mixed` ran from seed 41000000 on each newest commit. None exceeded a share or a link.
A seed draws other events after any change of timing, so the column "c1ce8338" comes from running the regression test there.
All times are simulated. No fix was measured on processes.

| Violation | Seeds | Cause | c1ce8338 | Fix |
| --- | --- | --- | --- | --- |
| `floor`, `progress` | 9102016, 9102023, 9102039 of the mix below | An echo arrived while the hold-down still kept the link down. It was latent, and stayed unmerged for 4 s after the heal began to await it | Yes | Waiting promotes what has arrived ([flooding-tree.md](flooding-tree.md)) |
| `floor` | 9102006, 9102015, 41000591, 41001065, 41001185, 41003474 | No router of a slice had grants. The start took 1.2 s, the revocation's timeout 3.5 s and the revocation up to 0.6 s | Yes | The timeout is 3 s, and is no longer rounded up to the next check |
| `floor` | 41001242 | All routers restarted and skipped a migration step. The floor's timeouts began only after that wait of 3 s | Yes | They count from the floor's start |
| `clock` | 9101032 on 0d6fb0dd | A machine stopped for 0.7 s before the first vote had ended. Only a confirmed neighbour could correct a short stop | Yes | A clock that was never confirmed follows if its wall clock, the median vote and all neighbours are ahead |
| `clock` | 41002055 | The checker was wrong; see below | Yes, by its code | A running router with an unset clock becomes a time source as late as a starting one |
| `containment` | 9400001 | A returning router got a partial grant of 6e-17, and then of 0. It had attracted half of its site's traffic with the first | The residue, yes. It had no siblings | Grants have no residue. A router stays out of service until it has an allowance |
| `containment` | `--siblings` 42000098 | The same, but the planner's own target had 4e-22 on one arc. The first fix had kept a value that equalled its target | Likewise | No partial grant has a fraction under 1e-8 |
| `containment` | `--siblings` 42000207 | An unresponsive router held the share. The solver left this one 9e-11 on one arc, and then nothing. The first guess, a residue of the available share, was wrong | Not tested | A routing with only such a residue has no allowance, and its router stays out of service |
| `clock` | `--siblings` 42000117 | Wall clocks stepped during a vote; see "Left open" | Yes, by its code | None |
| `continuity` | 41005048 | A corrected wall clock completed the first vote; see "Left open" | Not by that seed, but it has the same rule | None |
| `containment` | 41005565 | A late plan without an allowance; see "Left open" | Not tested | None |
| `containment` | 41002361, 41003009 | A router's only live link led to a drained sibling. Its plan became empty, because backup policies counted paths over that sibling | The missing policies, yes | Backup policies cover the sites that only a drained router connects |

The `floor` violations of 41002136, of `--siblings` 117 and the four from 41004000 to 41004599 ended with the first three fixes, and were not traced one by one.

The mix that had five violations in 40 schedules has none now:

    uv run python -m benchmarks.fault_schedules --shares --first-seed 9102000 --schedules 40 --faults \
        share_partition share_isolation share_owner_restart share_site_cut share_replay crash mass_reboot router_pause

c1ce8338 has both of its causes, and one violation in 25 schedules. The first guess, a regression by the rounds or by a group's return, was wrong. Whether the new timing made them more frequent is not known.

| Schedules | Code | Count | Violations |
| --- | --- | --- | --- |
| `--mixed`, 41000000 to 41004599 | Before these fixes, except the echo's in the last 1,200 | 3,000 | 13 |
| `--siblings`, from 42000000 | With the first fixes | 240 | 3 |
| `--mixed`, from 41005000 | Without the last fix | 600 | 2, both open |
| `--mixed`, from 41006000 | With all fixes | 600 | 0 |

The target of no violation in 5,000 new schedules is missed.

## The floor's deadline

Nine schedules in ten delay each share message by 0.4 s. A relay's challenge takes five messages, and a restarted owner first needs a confirmed cut if a router is down.
That is about 5 s, so only the revocation can meet the deadline. Its time had been 1.2 + 3.5 + 0.35 s, and the schedules missed by hundredths of a second.
With 3 s, the slack is 0.2 to 0.4 s. The price is a revocation, and so 20 s without loans, whenever the challenge takes 3 to 3.5 s. An overloaded router still waits 14 s.

A faster challenge would avoid the revocation. It was not built, since the messages alone take 2 s.

## The checker's error

The checker let a running router become a time source at the instant at which it was connected to one. In 41002055 the connecting router crashed in that instant, and twice more within 0.13 s.
No confirmed time crossed it. Later a router started with a wrong wall clock beside the supposed source, and neither could know which of them was right.
Starting routers already had one round trip per connected router for this. No tolerance or deadline has changed.
A second reader agreed: a router that never had the time cannot pass it on before a message has reached it, and the allowance is bounded.

## Left open

In 41002361 and 41003009 the router carries nothing, with or without the fix: it stays in service, but no path may transit its drained sibling.
The fix only keeps its backup policies, so traffic resumes as soon as a link returns. `containment` counts their allowance, and may still fail if no share is unused.
The router should leave service. That changes the definition of "in service", which the emulator, the optimum and `drain` share, so it is a known issue.

In 42000117 all routers restarted, and five of eight were connected with right wall clocks for 0.5 s. Those were at both ends of the tolerance, so the vote needed its timeout of 3.5 s.
Three wall clocks then stepped by an hour, and two neighbours took that time. A router without a confirmed time cannot tell such a step from a correction.
The checker counts a majority as a time source after a round trip per router, which is more than the vote promises. It was left as it is, and the seed is an expected failure.

In 41005048 two of three routers ran with unconfirmed clocks that were 2 s apart, and one wall clock was wrong. Its correction gave the vote a quorum.
After the timeout of 3.5 s one router stepped back by 1 s, and so started over. The invariant allows that within 5 s of a start, but not after a step of a wall clock.

In 41005565 a router was in quarantine, and another had not reported, so the controller could grant it nothing. It sent that plan anyway, to renew the lease. The plan was delayed by 14 s, and by then the router used its safe plan.
Not sending it would keep the safe plan reserved, and delay the bridge's extension. That trade-off was not measured.

## The batches

Each has 600 `--mixed` schedules from its first seed, and 60 with `--loans`. None of the latter had a violation, and no schedule exceeded a share.

| Commit | First seed | Violations |
| --- | --- | --- |
| 07e8182a | 41000000 | 1 `floor` |
| 2cec0f6b | 41001000 | 3 `floor` |
| 2a79cf3e | 41002000 | 1 each of `floor`, `clock` and `containment` |
| 1785dccb | 41003000 | 1 each of `floor` and `containment` |
| d1dcefa7 | 41004000 | 4 `floor` |
| 7c8c3a2d, with the fixes | 41005000 | 1 each of `continuity` and `containment` |
| f129633f | 41006000 | none |
| a1774ada, the last change of the source | 41007000 | 1 `clock` (seed 41007409), not traced |
