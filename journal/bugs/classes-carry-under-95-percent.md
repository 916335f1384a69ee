# A network with classes carried under 95%

Found by a model that tested the running cluster.

**Symptom.** Six sites with a narrow link of low latency carried 93.7% of the optimum.

**Cause.** Interactive claims react a fifth as strongly to a price as default ones, so two slices still claimed 6 Gbps of a link of 1 Gbps at a price of 77.
The bid filter took both for faulty, and made them retain all of their provisioned shares.

**Fix.** The filter tolerates interactive claims up to the mean capacity of an arc, beyond its other limit, and leaves an ignored slice's retained load as it is.

**Failed attempt.** [Bounded retention](../bounded-retention.md) alone seemed to fix it, but that simulation ordered the sites differently. The cluster still carried 93.9%.

**Test.** `test_only_lower_classes_on_a_narrow_arc_are_ignored_and_lending_continues` in `tests/te/shares/test_rule.py`.
