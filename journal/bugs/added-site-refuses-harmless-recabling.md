# An added site made a harmless recabling fail its check

Found by a model that tested the running cluster and its commands.

- **Symptom:** One migration added a stub site, and replaced the only circuit of another site of that slice. `prepare` predicted a loss of 23% and
  refused it. With `--force`, nothing was lost.
- **Cause:** The [check of unstarted routers](inserted-site-cuts-off-neighbour.md) assumed that a slice gets no plans until its added router starts.
- **Fix:** That slice is predicted with new plans if its controller runs. Beside a stopped controller, its safe plans still decide.
- **Test:** `test_migration_is_checked_for_the_time_before_an_added_router_starts`, and the case `operations/added-site-refuses-harmless-recabling`.
