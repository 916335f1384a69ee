# A migration discarded the rates of cached counters

**Found by.** A model that tested 0.6.0.

**How it showed.** After `circuit resize`, the routers admitted 59% of the traffic for 52 s.

**Cause.** Each core got a new gNMI reader, whose warm-up left it with the forecast.

**Fix.** The new reader takes over the samples, and gives the new estimator each counter's last rate.

**Test.** `tests/protocols/gnmi/test_reader.py`: `test_a_new_core_keeps_the_rates_of_cached_counters`.
