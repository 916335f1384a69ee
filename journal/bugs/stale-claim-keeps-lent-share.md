# A slice does not get its own share back from a borrower that no longer uses it

**Found by** a model that tested 0.6.0. The forms below were found by a model that reviewed [the first fix](repair-counts-on-ungranted-shares.md).

**How it showed.** A slice borrowed 43% of an arc for a detour that existed for 0.25 s, and kept the claim. When the lender needed the arc, every later cycle carried 93.9% of central.

**Cause.** The lender had published for a later link state, so it expected 98% of the arc. It compared each new solution with that, and saw no gain.
The first fix compared with the grants, but only in a repair, and only 3 s or more after a publication. A failure inside those 3 s still left 93.9% on processes (`--early`).
A rise of the lender's traffic left 96.2% in a simulation; two runs of that on processes recovered.

**Fix.** From a repair until its next request between repairs, a relay compares every solution with the smaller of the expected and the granted shares. A comparison
during a transfer is repeated after it. For 300 s after a denial the grants are not used, because a fault withholds them and a transfer cannot help.

**Cost.** Requests for transfers in simulations of `small`, one run per seed. The first two rows have twelve link failures in four cycles, and the last has four drains.

| Condition, and seeds | Expected shares only | First fix | This fix without the 300 s | This fix |
| --- | --- | --- | --- | --- |
| No share fault: 3 | 34 | 33 | 34 | 34 |
| A rogue slice: 1, 4, 7, 10 | 56, 46, 50, 33 | 80, 68, -, - | 84, 71, 85, - | 64, 52, 60, 35 |
| A frozen slice: 1, 3 | 15, 19 | 16, 21 | not run | 20, 23 |

No cycle's throughput differs by over 0.2% between the first and the last column. Beside a rogue slice at 1.3 times the load, the comparison with static shares is at its limit of 98% in every column.
Seed 1 missed it in the two middle columns, and seed 7 in each that was run (97.9% in the first, 97.7% in the last).

**Left.** The borrower still withdraws a claim only when some relay requests a transfer. Bids that differ for their traffic alone, with no repair, are compared as before.

**Test.** `test_a_lender_recovers_a_share_that_it_expected_but_was_not_granted`, and the case of this name with and without `--early`.
