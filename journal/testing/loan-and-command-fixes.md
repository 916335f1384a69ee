# Testing the fixes to loans, headends and commands

A model that tested the running cluster read these fixes and tried to break them on unchanged processes.
The cases are in `tests/cases/core/`.

| Fix | Verdict | Evidence |
| --- | --- | --- |
| Lend reserves, class margins and overflow routes | broken | `unrelated-overload-lends-reserve` and `flood-takes-interactive-margin` are regressions. `interactive-borrower-and-lender-idle-link` is not. Overflow routes were only read. |
| Raise a plan's rate limits when its share has grown | held | No overload or policer drop in two runs of `loan_drill.py` and one of `checker/`, each of 4 minutes. |
| Resume loans within seconds of a revocation | held, for safety | The same runs, with 28 restarts and repeated share outages in the drills. A link's failure and heal beside a flood cost as much as before. The time to resume was not measured. |
| Police at the new shares after a commit | held | No policer drop in forced partial commits and reversals, in either share mode. No faulty controller was tried. |
| Take over from an earlier circuit command | held | Three rounds of three concurrent commands applied every confirmed change and left no migration open. Two retirements that together cut off a site were both refused. |
| Check partial commits; predict stopped and expired frozen routers | held, for harmless changes | No crash or false loss while a site was added and partly removed again, beside a freeze, a stopped router and a stopped controller. |
| Keep loans at a repeated `freeze` or `shares dynamic` | only read | A repeated freeze caused no overload in a drill. |
| A freeze during a commit; frozen paths above a lower depth; status and verdicts | only read | |

The drills check safety only. Under their constant faults and swapped floods, `verify` reported cycles at 22 and 44% of central.

## Leads

- `circuit add` exited with 3, "a later command has taken over", and that command then applied the circuit.
- From reading: `circuit --force` also forces the earlier, unforced migration that it completes.
- From reading: a `FrozenShares` entry outlives its freeze. An owner that misses a later freeze, and hears only
  of its repeat, holds the earlier freeze's shares.
- From reading: overflow routes, like reserves, yield to an overload anywhere in the network.
