# A repeated `shares dynamic` ended all loans for 4 to 6 s

**Found by** a model that tested the running cluster (`operations/repeated-dynamic-command-ends-loans`). Delivery fell to the 71% of static shares.

**Cause.** Every command writes a new record, to keep its place in the order. A router cannot tell whether it has missed static shares between two records, so it returned its loans at each.

**Fix.** A repeat names the record that it has read, by a checksum in its version's `step`. A router that holds that record keeps its loans and prices.
A router that holds another has seen a concurrent command. It floods a revocation, so that the others return their loans too, before any link to them heals.

**Cost.** A router that starts alone with an old or empty disk, and only then hears of a repeat, also floods that revocation. Routers of 0.4.0 flood the `step` and ignore it.

**Tests.** `tests/router/shares/test_repeated_mode.py`.
