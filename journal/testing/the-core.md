# Testing the core on processes

A model that tested the running cluster made these runs, on two to four cores of a shared machine.

## Finds

Each has a directory in `tests/cases/core/`, with its figures and cause.

| Case | Promise | Symptom |
| --- | --- | --- |
| `restart-revives-failed-member` | No link exceeds 105%. | Both ends of a failed member restart before their replayers, and advertise it as up. |
| `power-loss-after-configure` | An acknowledged plan survives. | `configure` syncs none of its JSON files, so no router starts after a power loss. |

## Runs without a find

- **Power losses.** 36 rounds hit one, two or all of six routers, just after a cycle's start. Each router had its own
  ext4 or XFS loop mount, which was shut down without a flush. Every router returned and admitted traffic, with its
  controller paused. The boot ID did not change. The last 12 rounds used markers that are identified by birth time.
- **Latency and clocks under load.** `tests/cases/audit/checker/load.py` ran 12 routers with standbys, and one-way
  delays of up to 107 ms. Seed 11 ran for 420 s with commands, and seed 12 for 330 s with TLS. Together they had 44
  settings of wall clocks, by up to an hour, and 15 kills, pauses and cuts. No link was overloaded. The checker reported:
  - two cycles at 94% of the optimum, with a router down, a freeze or static shares, which is a documented limit;
  - `status` without a down router's traffic, which is a known bug;
  - one lost plan, a false alarm: the disk was restored, and the start was logged on a clock 5 s behind;
  - late first elections, slow process starts, and one router that was empty for 3 s after such a start. That run had
    24 nodes on two cores, so starvation is the likely cause.
- **Unusual requests.** 22 accepted requests had empty tables, extreme weights, limits, allowances and times, or
  every link drained. None ended a router or lowered the traffic that the other slice admitted. Neither did 8 s
  of back-to-back plans, polls or new generations.

## Leads

These come from reading the code.

- A router that starts with its clock ahead can apply its replayer's future conditions before the correction. It then
  ignores the present ones for up to half a cycle (`lab/dataplane/emulated.py`, `schedule_conditions`).
- In cycles under about 9 s, a common wall-clock step of just under 1 s backwards exceeds the tolerance and still counts as
  a vote. Every router may then resynchronize (`model/clock.py`).
- A controller that restarts while one connected router is unreachable limits its slice for a whole lease
  (`controller/reservations.py`). The loss was not measured.
- Not tested: isolation against a reference run, packet loss, suspends, and power losses with a new boot ID.
