# An independent review of recovery

[Catching up](rolled-back-stores.md) removed the stored ledger and added witnesses. A reviewer who had written none of it
looked for counterexamples, judged the changed tests, and upgraded a running cluster.

## Counterexamples

Each was found by reading and then reproduced, and each fix has a test. The random schedules had found none: they keep
clocks within the tolerated error, and their liveness invariant checks leases, not the size of allowances.

| Faults | Result | Fix |
| --- | --- | --- |
| A router starts with its clock 1 h behind; then its controller restarts | 109% of the share, one lease later. Release 0.1.0 kept the share. | Reserve the plan that a router with a wrong clock reports. |
| At a first start, 3 of 9 routers answer after 4 s, and one never | 67% of the share for 4 cycles. Release 0.1.0 granted over 99%. | A late report adds to the usable share. |
| A witness with a higher sequence answers after a router's first write | The next restart discarded a healthy store. | Number each write above every witnessed sequence. |
| A reply's allowance has an arc out of range, or NaN | The controller crashed, or planned with NaN. | Ignore the reply; the router counts as silent. |
| `migrate prepare` adds links | 4 of 6 routers admitted nothing for 1 s. | The new runtime inherits the link state. |

The first two have one cause: the stored ledger had also held facts that the rebuild did not read from the reports.

## Chains of rebuilds

That review missed a wrong rebuild that the fault simulation met once in 60,000 schedules. `tests/controller/test_reservation_model.py`
now runs only this kind: real controllers, each with a random majority of 3 to 7 routers, on one arc. It checks every future
instant, for all tolerated router clocks and all plans in flight.

| Ledger | Schedules above the share |
| --- | --- |
| bounded by the current cycle | 16 of 2,517 |
| bounded by every coming cycle | 0 of 28,111, and 0 of 10,842 with 20 steps instead of 8 |

My first schedules, of 30 steps, found it once in 788. Each partial rebuild shrinks the allowances, so later steps were far below the
share. Short schedules that start from a full share and ask for all of it do better.

Reading the proof found one more counterexample. A router reports, and its clock steps while the election still waits for a silent
router. The clock fault replaced its lease times, so its expired plan counted as held in every cycle: 140% of the share. Such a router
now counts with its bridge only. With wrong clock readings added to the model, 1 of 3,887 schedules failed before, and 0 of 10,373 after.

## Changed tests and checks

| Change | Verdict |
| --- | --- |
| `share` no longer exempts restored routers; `limits` excuses each failure for its own first second | Stricter. A violation after an unwitnessed restore is labelled, and still counted. |
| The test of a copied ledger became tests of a clone and of a joint rollback | Stricter: they check the share. With the matching planted bug, 3 of 3 and 2 of 3 cases fail. |
| A restart with a full disk and a silent router no longer waits one lease | Stricter in time, with the same invariants. |
| The test of a resumed router was deleted | Weaker at first; replaced by one that expects no traffic until a neighbour answers. |
| Service tests start three routers, not one; the test of a restart expects no traffic until then | As strict. A router without a neighbour has its own test. |
| `verify`: a write per acceptance, exact paths, summed excesses, empty after a lost store, causal order of skewed logs | Stricter. The first missed a router that never saved; fixed. |
| `verify`: a lease may end `clock_error_s` late, not 1 s | As strict at the default, and stricter with short cycles. |
| `verify` on several machines: two clock errors are exempt after a failure's first second, and before its end | **Weaker**, but no log can resolve less. The routers' own readings keep 1 s. |
| `verify`: a run ends at its last record | **Weaker**: a cluster that dies whole is verified up to then. |
| `verify`: a router's erasure of an old store no longer excuses the start before it | Stricter. The expected version is reset only after a lost disk or a reported violation. |
| A corrected clock step no longer extends the bridge | As safe: the hold still ends no earlier than the lease, on the first clock and on the current one. |

## Bad input

`ExchangeLinkState` got truncated bytes, 64 MiB, a million advertisements, sequences out of range, six wrong pairs of
certificate and sender, another authority and plain TCP. The slowest refusal took 0.23 s, and the plan stayed in force, also
across a restart. It accepted negative sequences and echoed a 7 kB sender name; both are fixed. A Unix stream that was cut at any
byte, or held random bytes, was closed within 0.1 s. Partitions cut only a controller's connections, which still use TCP.

## Do Unix sockets delay a repair?

One starved run had read 114% after a member failed, and release 0.1.0 read 104%. We ran `backbone` on 3 shared cores with
only the transport changed, once each:

| | gRPC | Unix sockets |
| --- | --- | --- |
| failure to a headend's next change of policies, median and last | 2.1 s, 6.7 s | 0.5 s, 2.0 s |
| worst link, by the policies | 135.8% | 136.5% |
| worst link, by the routers' readings | 96.2% | 124.3% |

Both miss the one second, because the routers at the failure ran their timers 0.8 to 4.2 s late. Under gRPC the readings
are lower only because they held 38% of the traffic.

## Upgrading from 0.1.0

The demo ran as 20 `geltrun node` processes with TLS, 6 s cycles and one frozen slice, on 3 cores.

| Replacement | Stores and freeze | Worst link | Timeouts of live neighbours | Delivered, of central |
| --- | --- | --- | --- | --- |
| all at once | kept | 99.6% | 0 | 97.4% in the worst cycle with all controllers up |
| one every 3.3 s, each on its own host address | kept | 99.8% | 0 | 97.5% overall; 92.7% in the worst cycle |
| the same, all on one host, before the fixes above | kept | 100.0% | about 40 | 95.9% overall |

In a small network, routers on one host now exchange hellos, which 0.1.0 does not send. So a host's routers should be
upgraded together, as restarting `geltrun start` does. We did not add a version check for this one transition.
