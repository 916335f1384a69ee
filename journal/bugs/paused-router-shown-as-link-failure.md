# A paused router was also listed as failures of its links

- **Found by:** a model that tested 0.6.0.
- **How it showed:** `events` listed healthy circuits as down for the whole pause of a router.
- **Cause:** A neighbour can detect a stopped process before the supervisor logs it. The timeout then preceded the pause, and counted as a one-way cut.
- **Fix:** A pause that is logged within the supervisor's detection delay explains the timeout. The timeouts are also collected once, and no longer from every log for each pause.
- **Test:** `test_a_neighbour_that_detects_a_pause_first_shows_no_link_failure`, and the case `planning/paused-router-shown-as-link-failure`.
