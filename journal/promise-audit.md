# An independent audit of the promises

`geltrun verify` trusts the nodes' own logs. This audit, by a model that wrote none of the product, trusts only
what clients receive.

    python -m experiments.promise_audit --run OUTPUT_DIRECTORY --seed 101
    python -m experiments.promise_audit --observe CLUSTER_DIRECTORY

A run has 20 routers in 4 slices at peak load, for 32 cycles of 4 s. An observer polls every node ten times a second
while an operator drains links and freezes slices. Three slices take about 30 faults between them: kills, pauses of up to
4.5 cycles, wiped and corrupted stores, and failed writes (`RLIMIT_FSIZE` of 0), also across a restart. The scenario
adds a partitioned controller, a rogue one, a member failure and a site cut off. No node of the fourth slice is touched.

## What is promised

| Promise | Check on the record |
| --- | --- |
| 1. A controller fault affects only its slice | fault-free slices hold a current plan; no policer drops a healthy slice |
| 2. One complete, versioned plan, which survives a restart | versions and election IDs never decrease; a version has one content; paths connect |
| A full disk acknowledges nothing; a lost or corrupt store starts `empty` | the version is constant while writes fail; no policy until a plan or the lease's end |
| 3. No overload; allowances fit the share at every instant | measured loads; limits against allowances; summed allowances, to 1e-6 |
| 4. Three missed cycles, then the safe plan | lease times against the router's clock; safe paths and allowance |
| 5. 95% of central | settled delivery against the audit's own LP over all paths |
| An acknowledged drain or freeze is durable | every poll until the next command |
| A node that exits is restarted; a controller continues on a full disk | the run completes (read from its output, not asserted) |

Not checked here: bit-identical isolation, power loss, clock faults, refusal of bad plans, TLS, gNMI, BGP, migration
under faults, and states shorter than two polls.

Four bugs planted in one copy (no shrink wave, acknowledging a failed write, no `empty` state, a late lease) each failed
their check. On that run `verify` reported overload and isolation, but **held durability and fallback**: it missed
the last three. The late lease was within its tolerance of 1 s.

## Bugs found, each fixed with a test

| Symptom | Cause | Fix |
| --- | --- | --- |
| One router's full disk stopped all 28 nodes (seed 1). | Three failed restarts ended the supervisor. | After cycle 0 it retries without limit. |
| That router could not start. | SQLite creates a shared-memory file on opening. | The `unix-excl` VFS. |
| `verify` reported 131% for that stopped run. | It replayed cycles that never ran. | Supervisors log their stop. |
| Version 13 was followed by version 1 (seed 2). | A one-router slice lost both stores. | Without a ledger, versions start from the clock. |
| A corrupt header prevented a start (by reading). | It read as a newer format. | An integrity check comes first. |
| A damaged write-ahead log restored an old plan (by reading). | SQLite discards it silently. | An unsynced count of writes. A rollback journal would need more fsyncs per plan. |
| A link reached 100.09% (seed 5). | A router resumed from a pause and had missed a member failure. | It assumes the smallest member for 1 s. |

I changed two checks after seed 2. Throughput now skips cycles in which a router did not answer, because my LP
assumed that all were up; `verify` still judges those cycles. A lost store may now come back with a lower election ID if its
version is higher.

## After the last fix

| Seed | Promises 1 to 4, drains and freezes | Promise 5, audit | Promise 5, `verify` |
| --- | --- | --- | --- |
| 5 | no violation | one cycle at 94.6% of the optimum | held, 95.1% |
| 101 | no violation | held | 1 of 15 cycles missed, 93.8% |
| 102 | no violation | held | 4 of 16 missed, worst 79.6% |
| 103 | no violation | held | 2 of 16 missed, worst 94.3% |

Each run has about 25,000 router replies, and `verify` agreed on promises 1 to 4. The machine was heavily loaded by other
work. Timing varies between runs, so the clean seed 5 does not by itself prove the fix for its overload.

## Open

- **Promise 5 is missed under combined faults.** Each of the seven cycles above had a router killed or paused, and
  another fault. Seeds 3 to 5 had earlier given 90.5% to 94.0%, with a drained link, which the audit's LP ignores.
  I did not separate the loss to shares from the recovery time, which is large in a 4 s cycle.
- A router restored from a whole backup answers before it catches up. The controller's inode check would not close this: it
  missed `cp` in place and `rm -r; cp -r`, and caught only `mv`. It would also discard acknowledged plans when a host is renamed.
- Link state can still be stale after a partition or a pause below 3 s.
- A controller and a router that restarted together used a drained link for one poll (seed 2).
- A node with no store and a full disk cannot start until there is space.

## Review of changed checks

| Change | Verdict |
| --- | --- |
| 2777eed: a share excess fails only above 5% | Enough for promise 3, whose check on true demand is unchanged. Not as strict as before, and the failure behind it was real. Its bound is per slice, so two slices at 4% pass. The process fault test again asserts no excess. |
| 0c267df: the two-machine test waits for plans | The wait is right. It checked one cycle's throughput instead of all, and edited `run.json`, which hid the stopped-run bug. It now checks three cycles, durability and fallback, unedited. |
| A restored router is exempt from the share invariant | Weaker than promise 3; a stated limit. The exemption ends at its next plan. |
| Cloned live controllers are not injected | Weaker; a stated limit. Counting those schedules apart would keep it measured. |
| The planted-bug test searches for a seed | Sound: it needs a seed that fails with the bug and passes without. It shows that `verify` can detect a bug, not that it always does. |

## As a new user

From a fresh clone on 2 cores with no numba cache, `uv run geltrun run` took 39 s and exited with 0. The commands of the
pages on import, planning, inspection and operations, and the three Python examples, worked on the demo network,
except `freeze --slice 3` on its 3 slices. Prometheus, GoBGP, the public data sets and the full benchmarks were not tried.
