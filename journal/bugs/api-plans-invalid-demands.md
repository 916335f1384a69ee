# The API planned invalid demands

Found by a model that tested 0.6.0.

- **Symptom:** Unsorted pairs lost 100 of 600 Gbps, a NaN rate was left out, and arguments of another type raised `TypeError` or `AttributeError`.
- **Cause:** Only files and `build_demands` were normalized, and nothing did what argparse does for the commands.
- **Fix and cost:** Every matrix passes `normalize_traffic`, as a file does. One decorator checks the arguments of each function against its annotations, and reads an iterator once.
- **Test:** `tests/te/offline/test_plan_inputs.py`.
