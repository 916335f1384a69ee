# No router admitted traffic after all clocks were set back

**Found by.** A model that tested the running cluster, and a random fault schedule.

**How it showed.** A cluster ran an hour ahead. After its clocks were set and all nodes restarted, no router admitted traffic or answered a controller for that hour.

**Cause.** A router does not finish its start on an unconfirmed time before its last write, and a starting router counted no majority. It also read the time of that write from its sequence, which never goes back.

**Fix.** Once the timeout for the first responses has passed, a starting router votes like a running one. The record has the time of its last write, so the next plan ends the restriction.

**Test.** `test_a_majority_confirms_a_time_before_its_last_writes` and the test after it in `tests/router/test_clocks.py`, and the case `corrected-clocks-stop-all-routers`.
