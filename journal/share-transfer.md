# Moving shares: relays, revisions and leases

**Partly reversed** by [expiring loans](expiring-loans.md). Relays and two-phase transfers remain; floors after a lease and the checkpoint do not.

## Who computes the claims

In the proposed design each headend splits its own traffic and each owner prices its own arcs. A round is then six hops and
about 850 messages on `backbone` (counted, not built). A relay per slice that holds its slice's readings needs one hop and 56
messages, so 24 rounds take 2 s. The price is that one router sees its own slice's matrix. Owners still divide and grant, so
safety has a single writer per arc.

We also considered one root relay, with 14 messages a round. It would put every grant's renewal behind one router.

## Safety

One open proposal per owner, tagged with a boot nonce, became a list of revisions tagged with the owner's clock. It is the
controller's reservation rule again: reserve the maximum of what may still be held. Leases already need clocks, and timestamps
let a relay aggregate acknowledgments by a minimum. A grant that reduces nothing keeps its revision, so renewals and increases
need no acknowledgment. `checking/share_exploration.py` explores every order of up to six actions on the real classes, and finds
each of four planted bugs.

## What went wrong

| Symptom | Cause | Change | Result |
| --- | --- | --- | --- |
| 60 share changes per router in 150 s | a relay forwarded each peer's part of a transfer, and republished noise | 0.5 s between updates except after a failure; a deadband; rounds end at a residual | 14 |
| A relay's failure left `longhaul` at 95% for 15 s | its successor ran its rounds alone, and the others timed out on it | relays await each slice's expected relay, and repeat a round for a new one | first shares after 0.5 s instead of 1.5 s |
| Relays at 200 to 280 MiB on `growth` with four routers per core | stale messages queued in 8 MiB flow-control windows | six messages in flight; claims as float16; prices in every sixth round | 126 to 156 MiB with one core each, so not a like-for-like figure |
| 1,217 rollouts of one controller in 250 s | it took each router's copy of the shares, so late copies looked like changes | follow one router; pause after each rollout | 16 in 40 s |
| `backbone` as processes delivered 8% on a machine at load 190 | stalls of 10 s ended the compressed lease of 8 s, and floors caused more refits | the lease is at least 30 s | 91% at load 60 |
| The audit restarted 3 of 20 routers while another was down: 75% delivered for a lease | a restarted owner awaits every router's acknowledgment | a checkpoint of its grants in the machine's memory, saved before each report | a process restart moves no share; a power loss still does |

## What is left

A dead router costs more than a cut bundle. Its slice cannot give up any share for one lease, including what an unconverged first
update granted: one `longhaul` site stayed at 97.8% of the optimum for 44 s, and then at 99.5%. Its allowances also stay reserved
inside its slice, about 1% there, because it may restart without its controller.

Neighbours could vouch for an isolated router if it had to take their revisions before they accept its traffic again. That would
also allow a long lease, so that a failed protocol leaves the shares in place instead of the floors. Each version that we wrote down
had a hole when a neighbour restarts, or needed hellos on every link, so none was built.

Holding the smaller of the last grant and the provisioned share after a lease would degrade more gently, but a dead router would then
pin its slice's shares until it returns.
