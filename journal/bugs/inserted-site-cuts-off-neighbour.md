# Inserting a site cut off its neighbour

**Found.** A model that tested the running cluster inserted a site into another site's only span. Both steps predicted no loss, and
67 to 90% was delivered until the added router started.

**Cause.** The guard took the added site's links as up, although its router starts only after the commit.

**Fix.** It also checks the new deployment without the added routers that do not run.

My first version relied on the link state, in which no router reports a link of a deployment that it has not loaded. The second assumed that the
added router's slice gets no plans until it starts. A tester showed that it does, so that version refused harmless migrations (`operations/added-site-refuses-harmless-recabling`).

**Cost.** Inserting a site takes two migrations, or `--force`. A migration that adds a site runs up to twice as many predictions.
It is refused beside a stopped controller if that slice's new safe plans need the added site.

**Test.** `test_migration_is_checked_for_the_time_before_an_added_router_starts`, and the case `operations/inserted-site-cuts-off-neighbour`.
