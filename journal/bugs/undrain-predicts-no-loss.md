# `undrain --router` lost traffic without a word

**Found by** the [random sequences of commands](../command-sequences.md), seed 1441.

**How it showed.** After `undrain --router`, the network carried up to 15% less than during the drain. The command printed only "Undrained."

**Cause.** A site's traffic enters in equal parts at its routers. This router's links could not carry its part, so the network was better off without it. No plan can avoid that loss.

**Fix.** The command reads the traffic before it writes its record, and prints the guard's prediction afterwards: 91.7 Gbps in that seed, which then lost 75.5.
It is still never refused, and a failed prediction does not fail it. The write waits for the solver's import and one round of reads.

**Rejected:** a refusal. An undrain reverses a mistaken drain, and must not depend on the turn or on a prediction.

**Test.** `test_undrain_predicts_the_loss_of_a_router_whose_links_cannot_carry_its_part`.
