# A sibling that returned without a plan ended the other's loans

**Found by** a model that tested sites with several routers, on processes. **Open.**

**How it shows.** A revoked router returns, but its controller has stopped or cannot reach it, so it attracts no traffic. Its sibling then admitted 61 instead of 72 Gbps for 24 s, and 48 of 80 in a simulation.

**Cause.** The relay dates a move by link state alone. It halves the sibling's readings 3 s after the return, until the readings must show the move.

**Options, on paper.** None was built.

| Option | Why not |
| --- | --- |
| Lower the sibling only once the returned router's readings show traffic | Each ordinary return would then claim half as much again for up to 20 s, and displace other slices. `test_a_drain_and_an_undrain_displace_other_slices_only_until_the_traffic_has_moved` forbids that |
| Members report whether they attract traffic | That depends on their plans, and nothing that a controller does may be an input of the shares |
| End the assumption at the first reading of 0 that follows the move | It would shorten the loss to about 10 s. The relay would need the period that each reading covers, which no report has |

**Test.** `test_a_sibling_that_returns_without_a_plan_ends_no_loan_of_the_other` is an expected failure.
