# A lender without short readings lost its bursts

Found by a model that tested the running cluster. It was a regression from [the faster recall of loans](periodic-burst-loses-to-flood.md), and is in no release.

**Symptom.** With a driver that reports only means of 10 s, a lender admitted 17% of its bursts, instead of 95%.

**Cause.** Every reserve was lent where others dropped traffic, which relies on a short reading to recall it. The share followed the bursts in antiphase.

**Fix.** A router tells its relay whether it takes short readings. If one with traffic does not, its slice lends only small reserves, as before.

**Cost.** Such a slice keeps the capacity of large, frequent bursts idle.

**Test.** `test_a_lender_without_short_readings_retains_the_capacity_of_frequent_bursts`.
