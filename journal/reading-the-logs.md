# One reading of the logs

## Problem

`status --cycle` and `verify` each rebuilt the state from the logs, and disagreed. `status` knew only supervisors'
faults and the first deployment. "Settled" was 90% of a cycle in the isolation check, three clock errors before its
end in the report, and 3% before its end in `status`. `verify` also misjudged three cases:

| Case | Cause | Fix |
| --- | --- | --- |
| a router paused for 33 s | only a supervisor's record made a pause | infer it from the logs |
| a replayer's outage | the controller logged nothing, and so looked paused | it logs `ControllerIdle` |
| a clean migration | the controller's core starts again | that start is no fault |

## Decisions

**`ops/history` is the one reader.** It is in `ops` because operators' tools may not import the lab. Inspection
builds the same `History` without decoding policies, and then decodes them only near the requested instant.

**The pause.** The first guess, a late supervisor record, was wrong: `SIGSTOP` for 33 s under `geltrun run` (`demo`, seed
101, 4 s cycles) gave no violation. With the supervisor's log removed, as when a whole machine is suspended, the same
logs violated three promises: limits 0.448% over the shares, a plan kept 17 s past its lease, and 80.8% of central.
With the inferred pause all three hold, at the figures of the supervised run (97.7%). A late timer alone is not taken as
evidence, because it would excuse a router that forwards but starves its timers. A neighbour must have lost it too.
The same run with dynamic shares failed again: a resumed router backdates the expiry of its policies, and any record
used to end a pause.

**The replayer.** Trusting supervisors to see every controller fault needs no new record, but misses suspended machines
and partitions. A plain heartbeat would count a partitioned controller as up. So a controller without reads asks its
routers for their state, and logs whether any replied. A record for missed reads alone was too narrow: a slice
frozen before its first plan also sends nothing, and was listed as killed.

**The incomplete cycle** is replayed up to the end of the logs, and kept out of the means: its first moments precede
the rollout, and would fail the throughput promise for no fault. A running cluster's logs end when their reading began.
Otherwise a grow step could be read without the shrink step before it.

**A restarted owner** polices at the floors while headends still hold its earlier grants, which the check took for an
excess. Allowing any slice the unassigned capacity needs no state, but would miss one slice above its grant. So the check
keeps the shares from before the restart, until the owner assigns the capacity again or their lease ends.

## The cost of `verify`

No solver delivers more than is offered, so `verify` solves the central baseline only for cycles that lose over 5%.
Without baselines it also uses long ranges, because each range decodes the logs from their last keyframes.
On one static `backbone` run (seed 1, 12 cycles, single timings on a busy machine) the first change took it from
15.7 to 9.5 CPU seconds, together with the rewritten replay, and the second to 7.9, together with skipping records by header.

Dynamic shares and replans then took most of that back: a router now logs about 12 tables per cycle, not 3. CPU seconds
for 16 cycles of `backbone`, seed 101, each version on its own simulation; median (worst) of three alternating runs:

| Command | 0.2.0 | Now |
| --- | --- | --- |
| `geltrun verify RUN --workers 1` | 25.5 (26.0) | 20.6 (23.8) |
| `geltrun status RUN --cycle 9` | 1.0 (1.3) | 2.6 (2.9) |
| `geltrun events RUN` | | 2.0 (2.1) |
| `geltrun report RUN --cycle 9 --workers 1` | | 15.0 (15.2) |

That is 1.29 s per cycle, and the target of 0.5 is missed. The profile is flat: the first pass over the logs takes 35%,
the second 20% and the replay 29%. Disabling the garbage collector gained 4% in one timing, and was not kept. The next
step would be one pass that feeds both the history and the replay, and a compiled loop over a cycle's changes.
