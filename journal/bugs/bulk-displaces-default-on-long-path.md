# Bulk displaced default on a long path

Found by a model that tested the running cluster.

- **Symptom:** Default traffic across 18 links that were full of bulk traffic got 7 of its 50 Gbps.
- **Cause:** Default traffic had 16 times the value of bulk, whatever the length of a path.
- **Fix and cost:** Its value is at least 1.25 times the most hops that a path can have, in controllers and in `plan`. Up to the
  default depth of 12, nothing changes.
- **Still open:** An estimate that is too high now idles its error on all 18 links. With an error of 6%, cycles carried 93 to 95% of central.
  Before, the total was higher only because default traffic was dropped. A controller has no second measurement that would show the error.
- **Test:** `test_default_traffic_displaces_bulk_on_every_arc_of_a_long_path` in `tests/te/test_priorities.py`.
  `test_an_overestimate_on_a_long_path_costs_under_five_percent` is the expected failure.
