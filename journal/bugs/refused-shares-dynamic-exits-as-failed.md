# A refused `shares dynamic` exited as failed

**Found by** a model that tested 0.6.0.

**How it showed.** Beside a stopped router it exited with 3, which means that it may still take effect. It had written nothing.

**Cause.** It raised `RunError`.

**Fix.** It raises `InputError`.

**Test.** `test_dynamic_shares_are_refused_while_a_router_does_not_respond` in `tests/ops/operations/test_drain.py`.
