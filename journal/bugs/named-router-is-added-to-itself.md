# One router was added to itself

Found by a model that tested the running cluster and its commands.

- **Symptom:** A restarted poller polled a router again after 8 s, or one site's export was appended to that of all. Both were summed.
- **Cause:** Repeats were sought only at equal times, and only where most pairs of the file had them.
- **Fix:** A series that rarely has two times in a poll keeps the later one, unless only their sum continues its rate. Appended copies are also sought per router.
- **Cost:** Appended exports of one site's unnamed routers with exactly equal, varying rates need `--repeated-rows sum`.
  That changed 10 of 2,750 generated files, and no other result became wrong or a refusal.
- **A regression:** At first a rarely active second router replaced the first (`clients/second-router-is-read-as-retry`). A repeat must now have the
  same router's name, and no repeat in an adjacent poll.
- **Test:** `test_a_restarted_poller_may_repeat_a_poll` and `test_an_export_of_one_site_may_overlap_that_of_all` in `tests/ops/formats/test_router_rows.py`,
  and the case `clients/named-router-is-added-to-itself`.
