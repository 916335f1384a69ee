# A counter for an added site voids a gNMI response

Found by a model that read the code, and confirmed with fake routers.

- **Symptom:** A controller that did not know an added site yet lost every read of a router with traffic to that site.
- **Cause:** An index beyond the controller's topology made the response malformed.
- **Fix and cost:** Such counters are omitted. A response with only unknown sites is still a lost read. No cost.
- **Test:** `tests/protocols/gnmi/test_reader.py`.
