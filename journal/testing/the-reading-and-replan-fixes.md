# Testing the fixes to readings and replans

A model tested the running cluster after the changes to short readings, step reports, lenders' margins and even partitions.
The clusters had four or six routers. Simulations gave leads, and "before" is commit d2ec2f71.

## Finds

| Case in `tests/cases/core` | Observed | Control | Earlier code |
| --- | --- | --- | --- |
| `two-short-bursts-idle-link` | 91 to 93% of central in three runs, one in real time | 100% | 99.3% before |
| `lender-without-short-readings-loses-bursts` | The lender admits 12 and 17% of its bursts | 70% | 95.5% before |
| `lender-of-higher-class-idles-link` | 90 to 91% of central in two runs | 96 to 97% | 87 to 89% in 0.4.0 |

## What held

- A partition into halves, for 15 and 30 s, with loans on both sides: no link exceeded 100% at either heal. Loans resumed 14 s after
  each cut, as designed. That wait failed `verify`'s throughput check in cycles of 15 s.
- A frozen slice's loans returned within 1.3 s of such a heal.
- One router of 0.4.0 among new nodes, and replayers of 0.4.0 under new routers, logged no error. With dynamic shares, both mixes show the second find.

## Leads, only simulated

- Two dips of 2 s of an `interactive` pair, beside its own slice's `bulk`, leave it 90.8% of its traffic; 97.3% before. The cause is probably that of the first find.
- A lender whose `interactive` traffic dips for 4 s in each minute delivers 96.7% of it; 98.7% before.

## Leads, only read

- A regular reading never corrects `StepDetector`'s last rate. A router that misses a row's short readings may not report the step back.
- The emulated data plane discards undelivered short readings when it applies the next conditions, for example after a pause.

## Not run

The limit of one read in 10 s, the rules on what a node may learn, added routers and the isolation of controllers' faults were only read,
and showed no breach. The plan budget and replans after a fall had no test of their own. Neither did a partition during a migration.
