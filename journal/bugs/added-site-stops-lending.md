# A slice with an added site lent nothing

Found by a model that tested the running cluster.

**Symptom.** For as long as an added site's router ran, 72% of the traffic was delivered, as with static shares. A bundle between two added sites also used only one member.

**Cause.** No replayer serves an added site, so its router had no reading. A slice lends nothing without the readings of one of its routers.

**Fix.** The emulated data plane of an added site reports readings of no traffic, and that its links have a signal.

**Cost.** None.

**Test.** `test_the_slice_of_an_added_site_lends_before_and_after_the_finish`, and the cases `operations/added-site-stops-lending` and `operations/added-sites-use-one-bundle-member`.
