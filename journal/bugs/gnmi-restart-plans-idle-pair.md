# A starting controller planned an idle pair at its forecast

Found by a model that tested the running cluster.

**Symptom.** With `--gnmi-reads`, resizing an unused circuit made routers admit 42% for 39 s. A controller's restart did the same.

**Cause.** Both start a new reader. It gave an unchanged counter no rate for 30 s, because it might be cached, and an absent one none for six reads.
So a pair that had been idle for minutes got half of a full link.

**Fix.** If any router has a live counter, then a counter that is absent or has never changed is idle at once, unless its router has shown a cache or
repeats a timestamp. The evidence comes from all routers, because the idle pair can be its router's only one.

**Cost.** Where only some routers cache, and with fresh timestamps, their pairs look idle until the cache first changes, instead of having their forecasts.
From then on they have approximate rates, where a long cache used to read as idle for up to 15 minutes.

**Tests.** The three tests with `beside` in their names in `tests/protocols/gnmi/test_reader.py`, and the case `clients/gnmi-restart-plans-idle-pair`.
