# The checks that were looser than in 0.4.0

[A second reading](review-of-changed-checks.md) had found four.

| Check | Now |
| --- | --- |
| `verify --reference` | Not restored, since two runs of processes without faults differ. The original assertion is an expected failure. |
| The freeze of a router without a plan in force | It is exempt only if a site on its paths is drained, or all paths of a pair are drained or retired. A drain of those links was a false violation before. |
| `prepare --force` in `test_commands.py` | Not restored, since the refusal is true. The original steps are an expected failure. |
| An allowance of 0 after a heal | It is exempt only during a revocation of the router's slice. The original rule is an expected failure in `test_revocation.py`. |

The record with four reports of that last check was not traced. A new run of the drill `partitions` (seed 211, cycles of 30 s) had none in 15,724 polls.
Its three cores were starved, and many polls timed out. It had these other reports:

- Allowances summed above a share or a link, but only on arcs that the partition had cut off from a holder. No link was overloaded.
- Not traced: shares that summed to 105% late in a partition, six routers' stops of up to 4 s, a takeover that waited for the heal, a needless one, and 45% of central in one cycle.
