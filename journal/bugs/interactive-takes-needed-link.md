# Interactive traffic took a link that another class needed

Found by a model that looked in controllers for [a fault of `plan`](plan-with-classes-drops-traffic-that-fits.md).

- **Symptom:** Default or bulk traffic lost its only route to interactive traffic that had a second one within its bound.
- **Cause:** Interactive traffic was routed first and alone. It avoided only the arcs that had a price in the plan before.
- **Fix and cost:** The [alternative](interactive-headroom-idles-link.md) of a plan that loses traffic routes all classes in one solve.
- **[Fixed later](latency-bound-costs-throughput.md):** Interactive traffic never left its bound for a lower class, as a central solver does.
  In 300 random networks, 3 carried 89 to 94% of such a solver for that reason. One more carried 94.5%, because its interactive traffic was itself
  overloaded, and the alternative does not change which interactive pairs lose traffic. Another carried 94.4% in its first plan only.
- **Test:** `test_interactive_traffic_yields_a_link_that_another_class_needs` in `tests/te/test_priorities.py`.
