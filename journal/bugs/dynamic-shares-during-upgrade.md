# `shares dynamic` accepted a partly upgraded cluster

**Found.** A model that reviewed the upgrade guide noted that the command refused only routers of 0.3.0.

**Cause.** The check predates [the lower floor of a share](share-floors-idle-a-link.md). A router of 0.4.0 uses a tenth of its provisioned
share without a grant, where a newer owner lends all but 3%, and drops the difference.

**Fix.** The command is refused while only some routers run 0.4.0. It still works if all do, so an upgrade can be abandoned after its first step.

**Cost.** None.

**Test.** `test_dynamic_shares_are_refused_while_only_some_routers_are_upgraded` in `tests/ops/operations/test_drain.py`.
