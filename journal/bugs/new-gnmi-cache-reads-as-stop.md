# A new gNMI cache reads as repeated stops

Found by a model that tested the running cluster and its commands.

- **Symptom:** After a live counter began to be cached, its rate was 0 for 60 s with a cache of 15 s, and for 530 s with
  one of 60 s.
- **Cause:** Changes in two successive reads reset the cache's lifetime, so the next repeated value was a stop again.
  Once a rate of 0 was accepted, no interim rate was plausible.
- **Fix and cost:** A counter that changed twice since it was live has not stopped, and interim rates are compared with
  its last live rate. The first lifetime of a cache still has the samples of a stop.
- **Test:** `tests/protocols/gnmi/test_reader.py`.
