# A rise and an equal fall look like a corrupt read

Found by a model that read [the estimator's fix](one-bad-read-corrupts-estimate.md). Open.

Rates of 10, 17 and 3 Gbps leave the estimate at 10 until the next read. A constant 10 Gbps with one value that is too high gives the same three counts,
so no estimator is right for both. The next read corrects it. `test_a_fall_after_an_equal_rise_is_followed_at_once` is an expected failure.
