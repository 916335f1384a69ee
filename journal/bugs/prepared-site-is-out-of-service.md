# A site that was only prepared was shown as out of service

- **Found by:** a model that tested the running cluster.
- **Symptom:** After a `prepare` that added a site to a network with `routers.csv`, `status` listed it as out of service, and the page said that its traffic was lost.
- **Cause:** Prepared routers have the links to it, so a poll takes the new topology, whose added router may not start yet.
- **Fix:** A silent router that no responding router's deployment has is "not deployed", as in past states. The page shows that as intended.
- **Test:** `test_an_added_site_is_out_of_service_only_from_its_commit`.
