# A gNMI cache of over 30 s reads as idle

Found by a model that tested the gNMI reader against faulty routers.

- **Symptom:** Live traffic was estimated as 0.
- **Cause:** Any counter that was unchanged for 30 s was idle.
- **Fix and cost:** Each counter learns the time between its changes, up to 300 s, and is idle after twice that. Rates are measured only at changes. A repeated timestamp also shows a cache. Behind such a cache, a stopped pair keeps its estimate for up to 600 s. Without that timestamp, a counter that does not change in a controller's first 30 s still reads as 0 until two windows have confirmed its rate: until it changes, its samples are those of an idle pair.
- **Test:** `tests/protocols/gnmi/test_reader.py`.
