# Fragments leave their connection's path on Open vSwitch (open)

**Found by.** A model that tested 0.6.0.

**How it showed.** A fragmented datagram took another link than its connection's small ones.

**Cause.** The split is by source port, and the switch gives every fragment port 0.

**Fix.** None. We passed fragments through the connection tracker and split them by `ct_tp_src`. Datagrams still arrived whole, but in version 3.1.0 only the first fragment followed its connection, so one datagram took two paths. The fragment mode `nx-match` should do the same. Either would satisfy the case, which looks only at first fragments, so we kept neither. Committing each connection with its bucket as `ct_mark` was not tried: it needs a table entry per connection.

A second design was only reasoned through. It reassembles a copy of each datagram to learn its port, and releases all fragments under the first one's actions. The userspace datapath holds the last fragment of a datagram
whose others are under 1,200 bytes, and releases fragments into other packets' batches. That would trade reordering for loss.

**Mitigation.** Fragments took a policy's first path, and other packets without ports its last, either of which can have 1/256 of the rate limit. Both now take the heaviest: `test_packets_without_ports_take_the_heaviest_path`.
That costs up to three flows per policy.

**Test.** `tests/drivers/test_ovs.py`: `test_all_fragments_of_a_datagram_take_the_path_of_its_connection`, a strict expected failure.
