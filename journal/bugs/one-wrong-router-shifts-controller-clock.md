# One router's wrong clock shifts its controller's

**Found by.** A model that tested the running cluster. It was a regression from 0.4.0. [The controller now follows the median](../electing-one-time.md).

**How it shows.** A router whose wall clock is 3.4 s ahead starts before the others. Its controller ends 1.7 s off all routers. No loss of traffic was shown.

**Cause.** The controller steps to the middle of its routers' clocks, including the wrong one. It does not step again while all of them are within 2 s of it.

**Test.** The case of this name and `test_a_controller_follows_the_median_after_a_wrong_first_router`.
