# `provision --from` changed a capacity without a message

Found by a model that read the code.

- **Symptom:** An export from before a `circuit resize` gave the circuit its old capacity, and nothing said so.
- **Cause:** Only retired, restored and added rows were printed.
- **Fix:** Resized rows are printed too, with both capacities. The export still decides, because a real change of capacity looks the same. No cost.
- **Test:** `test_provisioning_again_names_resized_circuits` in `tests/model/test_alignment.py`.
