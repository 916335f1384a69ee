# Cached gNMI counters had wrong rates after a controller's start

Found by a model that tested the gNMI reader against faulty routers.

- **Symptom:** Behind a cache of over 30 s with fresh timestamps, live traffic read as 0 for up to 15 minutes. Behind any cache, the
  forecast applied for over 200 s.
- **Cause:** A counter that had never changed was idle after 30 s. The cache's own timestamps were not used for rates.
- **Fix:** Until any counter of its router has changed, a counter is idle only after 300 s, the longest supported cache. With the cache's
  timestamps, two successive steps that agree within 5% give a rate until the long window does. Timestamps count as the cache's if a burst repeats
  them, they have lagged the local clock, and they are not whole seconds, which may be rounded times of the responses.
- **Cost:** If no router has a live counter, a router without any traffic keeps its forecast for 300 s instead of 30.
- **Test:** `tests/protocols/gnmi/test_reader.py`, from `test_an_unchanged_counter_is_idle_only_after_its_cache_has_changed` on.

Two cases without the cache's timestamps stay open, as expected failures. Both need more than the permitted read in 10 s, or a later first plan.

- Beside live routers, a cache that has not changed yet gives exactly the responses of an idle router. To give it its forecast restores
  [a worse bug](gnmi-restart-plans-idle-pair.md), which needs no faulty router.
- For up to 19 reads, 20 Gbps behind a cache of 10 s has the same steps as 21.05 Gbps behind one of 9.5 s. So no earlier rate is certain to be within 5%.
