# A second reading of a router's cheaper step and fit

A model that wrote none of these changes read 6c4ddd3c, a2d04e94, eb19934a, 87dd1a8b, 5e9a7ca3, bff2b20e, efe66c22, c6e695ea, e04fb289 and 49e0f176. It found no bug in the product.

## What it ran

| Risk | Check | Result |
| --- | --- | --- |
| A poll skips a step that had work, and nothing wakes it | A patched runtime ran the step at each idle poll, and compared the desired state, status, writes, policies, shares, messages and next deadline. `small` ran as processes through a router's and a region's outage, a cut and a pause | None of 3,007 steps had an effect |
| The faster fit admits less, or exceeds a budget | 600 fits of safe plans of `fleet` and of `backbone` with classes, against the earlier kernels. Up to 40% of the links were down, budgets fell to 0, and rates were up to five times the forecast | No budget was exceeded. The admitted fractions differ by at most 1.2e-9 |

The run had dynamic shares, the emulated data plane and one version. Static shares, devices with a gate, migrations, clock steps and peers of 0.6.0 were only read.

## What it checked by reading

- A wake-up that arrives while the timer task yields is followed by a step in the same pass.
- A deadline that moves later never replaces a requested wake-up.
- The deadline that `IntentReplica.get_next_deadline` omits from its first test precedes one that it includes.
- A write counts as witness-only just after a successful write of the same process, and never with a request. So each acknowledgment still waits for the log's sync.
- Each unchecked pass of the kernels follows a check of its indexes and of its argument's length.

## A lead

`RouterRuntime.is_isolated` is updated only by a step. After a start it can stay set until the next step with work, instead of the next poll. The router then asks a mirror for a migration's step needlessly.

## Changed tests

These commits add six tests, and change or delete none. But this reading missed that efe66c22 weakened a check: the schedules' check of resumed plans followed the events of saves,
and so was skipped after a witness-only write. A failing test showed that, and the check now follows the records.
