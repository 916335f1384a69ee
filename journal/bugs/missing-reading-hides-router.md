# One missing link reading hid a router

**Found by** a model that tested the running cluster.

**Symptom.** A driver reported NaN as one bundle's load. `status` listed its router as unreachable, and `drain` used the forecast, predicted no loss and lost 29%.

**Cause.** `decode_state` refused the whole state.

**Fix.** The router sends NaN for any load that is no rate, and the link state's capacity for a missing one. The decoder accepts NaN in link readings.

**Tests.** `test_a_missing_link_reading_keeps_the_rest_of_the_state`, and `tests/cases/clients/missing-reading-hides-router`.
