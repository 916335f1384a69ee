# A heal between two leaders violates the throughput promise

**Found by** [the drill of 1,000 routers](../fleet-drill.md#why-the-heal-violated-the-promise) on 227 machines, at 6df69607 with seed 9784, in one run.

**How it showed.** The cycle with a region's partition and its heal carried 92.5% of central. In three slices with a leader on each side, the winner's fences came 2.5 to 5.8 s late, and two losers took over again.

**Reproduction.** `python -m experiments.large_cluster.two_regions DIRECTORY --routers 180 --slices 2` on 12 cores has TLS, round trips of 150 ms, and half a core per controller. It shows the same late plans and second takeovers.
The drill's logs are gone, so that it had these causes too is an inference.

**Causes.** A thread sampled the event loops' stacks every 10 ms.

1. **TLS handshakes filled the event loop:** 3.4 of the 10 s after one heal, and 4.3 s with the rest of connecting. Each open call needs its own connection. Late replies caused further polls, and each further campaign a further fence, so a slow loop opened ever more.
   The first answer from behind the cut also replaced the channels of all other routers there, in the middle of their handshakes.
2. **The loser often campaigned,** up to three times in 0.5 s, because the winner's generation reached it before the winner's election ID. It then deposed the winner, and had to connect to the majority.
3. **The winner campaigned too,** because the revoked routers reported the loser's election ID. That is a write on every router, and no plan until a quorum has answered.
4. **A standby took over while the winner was reconnecting,** 4 to 6.75 s after its own last heartbeat, which cost another campaign.

We had suspected the solve beside the campaign, and the GIL. A solve ran in 2 of those 10 s, and the loop was as late without one. Collections of garbage stopped the loop for up to 0.4 s, and copying each fence for its encoding took 0.5 s in all.

**Fix.** A router has one open poll and one other request, and a channel that has just connected is kept. The loser yields to the later generation. A revoked router's lower ID starts no campaign, since an instance that sends plans in a generation has at least its ID.
Each router whose heartbeats resume restarts a standby's delay once. With only the limit on calls and the changes of 2 and 3, 300 routers showed no gain: the loser took over in both heals.

**Cost.** If the winner stops just before the heal, the loser leads again only after a standby's delay. After a partition of a few seconds, a poll waits for TCP's retransmission, where a new one would have connected.

**Test.** `tests/controller/test_overload.py`, `test_a_router_has_only_one_open_poll` and `test_only_the_last_request_follows_an_open_one`. [The measurements](../recovery-at-the-limits.md#a-heal-with-two-leaders) show what is left.

## A second reading of the lower ID

Another model checked that a revoked router's lower election ID needs no rebuild, and agrees. Let A have revoked X in generation G, which is A's election ID, and let B have a lower ID. The rebuild matters only if B has sent a plan that is in force beside A's.

- A router that knows G refuses a fence that does not name it. An instance that names G has seen it, and has campaigned with a higher ID. So B reaches only routers that lack G.
- Behind the cut, those hear of G before their links come up, and then hold nothing. If B has a generation of its own, it is either earlier and loses, or later, which A reads from the same reply.
- If members have forgotten G, their own reports still count, since they are not revoked. X alone gives A no quorum: it votes only with a member that has run since the announcement, and such a member knows G.
- If X reports a plan in force, because G has ended, its reply is not neutral. A reserves that plan, and needs a new quorum.
- The exception ends with X's first plan or A's next campaign, each of which clears `is_revoked`.

This was by reading; no new test came of it.
