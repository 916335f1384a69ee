# A soft ceiling was exceeded although the traffic fit

Found by a model that tested 0.6.0.

- **Symptom:** `plan` exceeded a soft ceiling by up to 9% of it in 8 of 600 random networks, always on a link of 10 Gbps. Controllers and relays use the same solve.
- **Cause:** The solve's gap is relative to all traffic, and an excess costs 1% of the traffic's value. So 0.2% of all traffic could stay above a ceiling. In one network, the routing under the ceiling left a residual instead.
- **Fix and cost:** An excess whose cost is within the gap gets a second solve, with a tolerance relative to that cost. `plan` also refines its routing under the ceiling exactly. None of 1,500 networks exceeds its ceiling.
- **Test:** `test_traffic_that_fits_exceeds_the_soft_ceiling_of_no_small_link` in `tests/te/test_ceiling.py`.
