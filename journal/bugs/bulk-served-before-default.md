# Bulk was served before default

Found by a model that tested the running cluster.

- **Symptom:** One router's bulk traffic got 24 Gbps of a link, while another's default traffic got 32 of its 40.
- **Cause:** A pair's bulk traffic used its interactive headroom, which was reserved before any other pair's default traffic.
- **Fix and cost:** Those of [idle headroom](interactive-headroom-idles-link.md). Default traffic gets 38.4 Gbps, as it does
  beside constant interactive traffic. The rest is the error of its estimate.
- **Test:** `test_bulk_gets_no_interactive_headroom_before_default_is_served` in `tests/te/test_priorities.py`.
