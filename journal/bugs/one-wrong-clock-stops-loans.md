# A clock error of 1.8 s at a first start stopped loans

**Found by.** A model that tested the running cluster.

**How it showed.** One router started 1.8 s ahead, and another slice's relay 0.8 s behind. The relay discarded that router's acknowledgments as future-dated, and the cluster carried 16%.

**Cause.** A first start counted the votes of any time within the tolerance, so each router confirmed its own clock. A restart takes its neighbours' time instead.

**Fix.** Before cycle 0, a router counts only votes within half the tolerance, and steps to the confirmed time if it is further off. Smaller errors stay, because a backward step makes a router start over.

**Cost.** Neighbours that are over 1.06 s apart may confirm their time only as cycle 0 begins. If a majority first connects later than 2 s before cycle 0, the errors still remain until they have slewed away. So can one of a router that is adjacent to a majority, whose direct votes count within the whole tolerance.

**Test.** The tests with "a_first_start" in their names, in `tests/router/test_clocks.py`, and the case of this name.
