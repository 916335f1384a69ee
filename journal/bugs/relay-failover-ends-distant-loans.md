# A relay's failure interrupted the loans of distant borrowers

**Found by** a tester of 0.6.0, with certificates and real latencies. A borrower 141 ms from its slice's relays admitted 58 of 80 Gbps for a second.

**Cause.** A member opens its stream to a new relay on demand, which takes 3.5 round trips. The relay waited 0.5 s for rates, and then counted the missing ones as 0.

**Fix.** A new relay waits up to 2 s for members that it has not heard at all. That came with [one solve per event](../one-transfer-per-event.md), and CI showed that it cures this case.
A member whose stream takes longer than 2 s still counts as 0.

**Test.** `test_a_new_relay_sends_no_rates_before_a_distant_member_has_connected`, and the case of this name, which passed 4 of 4 runs.
