# A drain loses traffic for minutes, because no relay asks for the loan

**Found by** the [random sequences of commands](../command-sequences.md), seeds 94 and 107.

**How it showed.** With dynamic shares, some time after a router had stopped or returned, a drain printed `Predicted loss: none`. It then lost 2.8% and 3.7% of all
traffic for at least three minutes, while the other slice held an unused share of the detour.

**Cause.** Each relay solves the whole network, and publishes only its own row. Around a router's failure the two relays had published for different inputs, so the
owner granted slice 0 only 87% of an arc where its relay expected 100%. That was harmless until the drain needed the whole arc. The relay compared the new solution with the
share that it *expected*, saw no gain, and published nothing. `_check_loans` did not react either, since the published solution still fitted the grants.

**Fix.** After a change of the links or drains, a relay compares with the smaller of the expected and the granted share, unless a transfer is still under way.
Other solves keep the old comparison: beside a frozen slice the grants stay below the expected shares, and every solve would cause a transfer.
[A later change](stale-claim-keeps-lent-share.md) extended this to the solves after a repair.

**Test.** `test_drain_gets_its_loans_after_relays_published_for_different_inputs`. Both seeds fail without the fix.
