# With gNMI, a stopped pair keeps its capacity

Found by a model that tested the running cluster and its clients.

- **Symptom:** A pair that replaced a stopped one got a fifth of its traffic for 40 s.
- **Cause:** A counter that stopped changing within a burst was taken for cached, and had no rate for 30 s. The estimator then waited for a second zero.
- **Fix and cost:** For 200 s after it was live, such a counter has its rate since then, or 0 if it is unchanged. The reader gives the estimator both equal reads at once. A router that starts to cache looks stopped at first, so its rates can be too low for one lifetime of the cache.
- **Test:** `tests/protocols/gnmi/test_reader.py`.
