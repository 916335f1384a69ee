# A migration could escape the check of its loss

**Found.** The models that wrote and reviewed the guard noted four gaps: a change of shares alone, a drain beside a `prepare` that only
lowers the segment depth, a failure between `prepare` and `commit`, and an `undrain` that withdraws the proposal of a waiting `circuit
retire`.

**Cause.** Only `prepare` was checked, and only if it lowered a capacity or the depth. Other commands saw it only through its proposals.

**Fix.** Every `prepare` is checked. `commit` checks again, and so does `circuit` between its two steps, where it undoes the prepare if it
is refused. By then every other command sees the target. The step's record says whether `prepare` had `--force`, which covers the commit, so
scripts need no change.

A new kind of proposal for the depth was rejected: routers of 0.4.0 would not store it.

My first version took the links of an added site as down, since its router starts only after the commit, and refused a valid migration
beside a paused controller.

**Cost.** Every `prepare` and `commit` runs a prediction, as `drain` does. The smaller shares of a prepared slice are still not part of it.

**Test.** `tests/ops/operations/test_migration_guard.py`, and the last three tests of `test_guard.py`.
