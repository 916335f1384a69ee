# Shadow with classes never plans

Found by a model that tested the running cluster and its commands.

- **Symptom:** With `--class-label`, no router got a plan, and the safe plans were reported as the result.
- **Cause:** Pairs were ordered by (source, class, target). Controllers refused each read, and the forecast merged the wrong pairs.
- **Fix and cost:** `build_demands` sorts the pairs. `traffic-source.json` has version 2. A directory of version 1 with classes is not resumed, since its comparisons cannot be corrected, and `report` refuses it too.
- **Test:** `tests/shadow/test_classes.py`.
