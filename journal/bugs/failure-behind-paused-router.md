# A member's failure overloaded its bundle behind a paused router

**Found by.** An audit of the documented limits. The fault schedules never drew it, because they detected every pause in 0.7 s.

**How it showed.** A paused headend kept its rate limits after a member had failed, until its neighbours' hold time ended. That is 3 s on one machine, and up to 12 s after a late hello.

**Cause.** Only the hold time cut a paused router off, and it grows so that a slow neighbour causes no rerouting.

**Fix.** A short timeout is needed only when part of a bundle has just failed. Every router then expects an update from each neighbour. After 0.1 s it asks the silent ones for a confirmation, as it does of a witness, so 0.4.0 answers too. After 0.6 s and a round trip it takes their links down, until they have synchronized.

A router that restarted after taking such links down blocked them, but logged and reported them as up for a second (mixed seed 81100084). It now keeps those of its previous advertisement down until the neighbour responds.
One that restarts during its probe has no such advertisement, but blocks the bundle too (seeds 93000967 and 72136). That report was false: the invariant `limits` read the advertised links, whereas `share` and the data plane use the blocked ones. It now does too.

**Cost.** Up to two more messages per arc after such a failure. A neighbour that stalls for 0.5 s just then loses its links until it runs again.

**Still open.**

- Both ends of the member are paused. Nobody sees the failure, so only faster hellos would help, and they cause false timeouts at all times.
- Routers that are short of CPU time, or share a machine in a network of over 500 arcs, are not probed. A failure makes all of them refit at once, so they would cut each other off. In an attempt with probes and 0.5 s per hop, one failed member took 7 of 8 links down, and the last returned after 1.5 s. A timeout that tolerates such hops exceeds the second.
- A whole bundle fails, which starts no probe, and one member returns before a paused headend is detected (mixed seed 93001985). The heal would have to wait for a round of probes. No fix was attempted, and it has an expected failure.
- The headend is more than 1 s of latency away, or the traffic of its old limits is still on its way. No message can be faster. Only headroom for every member's failure would avoid that, and it conflicts with the promise on throughput.

**Test.** `tests/router/test_member_failures.py`, with expected failures for two paused ends, a starved router and slow links. `tests/controller/test_generations.py` has one for a heal behind slow links.
