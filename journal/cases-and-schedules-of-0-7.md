# All cases, and the fault schedules, on 0.7.0

**Question.** Do the 510 cases, 10,000 fault schedules and the audit at 180 sites pass on the source of 0.7.0? CI runs 208 of the cases, and the others have not run since the work on speed.
Together that is about 50 core hours and 40 GiB at once, which eight cores do not hold, so it runs on one machine of 32 cores.

## Open cases that accepted either outcome

Six of the eight did, because their limit lay at the bug's usual size. The runner no longer has that option.

| Case | Change | Result; its control |
| --- | --- | --- |
| `core/periodic-burst-loses-to-flood` | The limit is its promise of 99%, not 90% | 90.7%; 100% |
| `core/slow-rise-drops-interactive` | The limit is 1%, not 4%. The control has little bulk, since constant traffic loses 2.6% too | 6.1%; 0.2% |
| `core/short-dip-drops-interactive` | Any sample with most traffic dropped counts, not four | 1.75 s; none |
| `core/gradual-shift-inside-slice-loses-throughput` | The shift is twice as fast; `--slow` is the old one | 92.1 to 92.5% in three runs; 99.2% |
| `core/lender-of-higher-class-idles-link` | The lender has 85 Gbps; `--smaller-lender` has the old 70 | 93.0% in three runs; 97.0% |
| `operations/retire-precedes-its-loans` | It delays the relays' solves itself | |
