# Testing first starts and gradual traffic

A model that tested the running cluster did this at commit 1ca0719f, in an hour on five cores of a shared machine.

## Bugs

Each has a script in `tests/cases/core/`, showed at least twice, and passed without its trigger. None is fixed here.

| Case | Result |
| --- | --- |
| `clock-errors-overload-link-at-fallback` | A first start keeps clock errors of ±1.8 s. A link then reaches 132% at a fallback. |
| `one-wrong-clock-stops-loans` | With the same cause, one clock that is 1.8 s ahead leaves 16% of the traffic. |
| `faulty-controller-hurts-other-slice-in-migration` | With static shares, a link's policers sum to 124%. A healthy slice loses 15%. |
| `deleted-marker-blocks-all-writes` | A running router whose write markers are deleted refuses every later plan. |
| `no-takeover-without-telemetry` | A standby does not replace a dead leader, and a revoked router stays empty. |
| `full-disk-on-idle-router-idles-link` | 58% of the traffic. The design states the reservation, but not its cost. |
| `gradual-shift-inside-slice-loses-throughput` | 94.6% of central, without a fault. |
| `slow-rise-drops-interactive` | 8.1% of interactive traffic is dropped, twice the known issue's figure. |

The first six came from reading the code, and the last two from about 25 constructed simulations.

## Runs

`tests/cases/audit/checker` ran twice, with classes, standbys, loans, one-way delays of up to 107 ms and cycles of 30 s.

| Seed | Sites | Duration | Other conditions |
| --- | --- | --- | --- |
| 9101 | 10 | 600 s | kills, cuts, clock steps, a slice without controllers, a migration, drains and freezes |
| 9102 | 8 | 720 s | kills, pauses, cuts, clock steps, old and empty disks, drains, TLS and gNMI reads |

Neither had an overload or a lost plan. Both were short of CPU time, missed some deadlines of recovery, and had cycles at 91 to 94% of the optimum
under faults. `verify` gave seed 9102 a worst cycle of 84% of central, which is within the known issues.

Seed 9102 had two false alarms. Versions repeated after two disks were lost, which the checker now handles. A router with an empty disk
logged its start on a clock 60 s behind, which the checker still reports as a lost plan.

Forty simulations of random networks with lasting faults, asymmetric links and surges had no cycle below 95%.
Three more were refused for a difference between the scenario's and the deployment's topology, probably from the script's own reverse capacities.

## Leads

- Lost control packets take a healthy link of 100 ms down. With 2 to 3% of packets lost, a cycle carried about 97%
  (`tests/cases/core/lost-hello-takes-long-link-down`). A loss of 0.5% caused one such outage in four minutes.
- A controller exited once when its file system failed just after its start. By the code, `wait_for_new_address` first reads
  the manifest after 3 s, outside its error handling. A router survived the same failure.
- A former leader reuses plan versions if it leads again after its routers have lost their disks. No harm was seen.
- By the code, a slice's instances alternate while one linked router refuses their polls as foreign, since it records no heartbeat.
- By the code, a controller ignores new shares if a site without outbound links reports them first (`controller/reported_shares.py`).
  One simulation showed no loss.
- In `simulate`, opposite sine waves of two slices, with a period of 120 s, carried 95.0% of central.
- Not run: disk images with a reboot, power losses, and clock drift.
