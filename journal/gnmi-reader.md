# Wrong rates from gNMI

The reader decoded only the first update of a response, trusted the router's timestamp, and
extrapolated its first two values (0.5 s apart) over a cycle. A split response gave a demand of 0, a
counter cached for 3 s gave 0 or six times the rate, and after a stray zero the counter's whole
lifetime counted as one cycle's traffic.

| Problem | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| Units and steps of the router's clock | Clamp each timestamp between request and response on the local monotonic clock, and carry the correction forward. | Guessing the unit misses steps. Local time alone adds queueing delay to a window of 0.5 s. |
| Cached counters | Three samples back to back. A counter that does not change twice gets a window of 200 s, where an age of 10 s is an error of 5%. | Waiting for a repeated value: reads every 10 s never repeat a cache of 3 s, and are up to 20% wrong. |
| Stray values | The median of the three; then a rate above twice both the last rate and the rate within the burst waits for the next read. | A bound by capacity passes most wrong values. Always waiting delays every real surge. |

The reader hands the estimator the integral of the accepted rates, so the estimator is unchanged.
`tests/protocols/gnmi/test_reader.py` runs each fault with reads every 10 s and every 300 s: estimates
stay within 1%, or 5% for cached counters.

The cost is three Gets instead of one at the start, at every tenth read, and whenever one of a
router's rates halves or doubles. Even with steady rates, a read of `backbone` takes 184 ms of the
controller's CPU instead of 102 (`python -m benchmarks.integration`, one run each on a shared machine).
A router that caches keeps its forecast for the first window, also after a controller's restart,
and a cached pair that stops keeps its estimate for at least 30 s. For longer caches, see [their entry](bugs/gnmi-long-cache-reads-as-idle.md).
