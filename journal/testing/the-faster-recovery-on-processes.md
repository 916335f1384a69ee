# Testing the faster recovery on processes

The subject is 3539d7b1, compared with 41c96333. No promise was broken. One sentence of the changelog claims too much.

## What ran

Generated networks of 36 routers in three slices, with a standby each, a network namespace per node, 1.25 times the peak load and cycles of 300 s.
The region has 17 routers behind 19 to 26 bundles. In each run the traffic of two slices shifted during a fault. A client polled all routers about once a second,
and compared the admitted traffic with its own linear program. The last column is that ratio at the end of the run.

| Faults and commands | Of the optimum |
| --- | --- |
| The region is killed and returns, with an undrain and a drain in between. It is then paused in a freeze, while the first controller of each slice is killed | 99.1% |
| Three partitions with controllers on both sides, a drain, an undrain and a freeze. At one heal the larger side's controllers are killed | 98.9% (41c96333: 99.0%) |
| A hub is killed, and each slice's first router is paused. The region is killed, six of its disks are wiped, and it returns in two parts | 98.2% |
| `migrate commit` spans a partition, and `finish` a pause of the region | 97.2% |

No poll showed an overload or a lower version on an intact disk, no router stayed `empty`, and every confirmed command was in force at the end.
`verify` found no violation in the first three; it did not run on the fourth. The cluster had two to four cores, so the runs say little about deadlines.

## A repeated heal can stop the larger side

The changelog says that a heal stops the smaller side of a partition. Eight routers of one slice, with a standby, were cut into five and three every 28 s.
The larger side was `empty`, for up to 2.4 s, at the second, fourth and sixth heal. On 41c96333 it was at the first, third and fifth, so this is no regression.
The majority's round stays a cycle ahead after the first heal. At the next cut both sides then continue from the highest known round, and the clock no longer separates them.

## The changed tests

All tests and checks that changed since 41c96333, and that commit, were read. None is weaker for the behaviour that remains.

- `test_a_solve_from_the_outage_does_not_replace_the_earlier_routings` has a longer solve. It still fails if `Restoration._supersedes` always returns False.
- `test_renewals` no longer requires the resending for 0.5.0. That behaviour is gone, and upgrades go through 0.6.0.
- The seeded case of `keep_cut_after_return` has a scripted replacement with the same planted bug and invariants.
- Five expected failures of seeds are plain cases now. Three have scripted ones in their place. Seeds 973 and 374 of `test_open_violation` have none, although the known issues
  still cite that test for an undrain in a frozen slice and for `migrate finish`.

## Leads

- A forced `drain` whose prediction had timed out ended with SIGABRT ("terminate called without an active exception") instead of status 3. It was seen once, on starved cores
  without compiled kernels. The prediction's daemon thread was probably still running at the exit.
- In that run a leader logged nothing for over 50 s, and its routers were `empty` for 30 s after a heal. It was probably waiting for the compiler; the run with compiled kernels did not show it.
- After a return with shifted traffic and an undrain, one run carried 96.4% of the optimum until its next fault, 12 s later, and its repetition 98.2%.
  A bid from before the outage was not ruled out, and the run of 41c96333 was too short of CPU time for a comparison.
- Not run: several routers per site, wide-area latency, lost messages, and faults across a cycle's start.
