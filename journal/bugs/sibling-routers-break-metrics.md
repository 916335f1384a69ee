# Routers of a site with several routers answered scrapes with an error

- **Found by:** a model that tested 0.6.0.
- **How it showed:** Three routers of the demo responded to every scrape with HTTP 500, and others omitted one site's traffic from their offered counters.
- **Cause:** The counters by target site were indexed with the router's index to omit its own site. No test scraped a network in which the two indexes differ.
- **Fix:** The index is that of the router's site.
- **Test:** `tests/node/monitoring/test_router_metrics.py`, and the case `devices/sibling-routers-break-metrics`.
