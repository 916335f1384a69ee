# Share recovery that concerns only the routers involved

This replaces the digest of resets, the isolation timers and the majority rule of [causal resets](causal-resets.md) and [expiring loans](expiring-loans.md). Commit 2586a361 has them.

## The problem

On `backbone` with 10 cores, one returning router cost 23 s, and 45 routers 138 s. Three of the causes were in the share protocol:

- A reset changed a digest in every grant, so a restarted router needed a new grant from each of 180 owners.
- If one was 3.5 s late, it revoked all loans. Every router then flooded twice, which made more grants late.
- Adjacent dead routers were awaited for 14 s, and a minority never lent.

## Options

| Option | Outcome |
| --- | --- |
| Adjacency epochs in the labels, and reservation rounds | Not built. It needs label checks in the data plane, and one silent router blocks every healed link. |
| Flood each slice's retained shares, so that any neighbour can tell a returning router | Rejected on paper: 5 kB per slice and change, to every router, grows as the square of the network. |
| Flood the end of each slice's leases | Rejected on paper. It ends the floor after a restart of all routers, but not at the start of an outage, and floods every 10 s. |
| Save grants on disk | Rejected before. It does not cover what a relay has acknowledged for a dead router. |
| **Copy the grants from a router of the slice** | Built. That router was awaited, so it holds at least what was acknowledged. |
| Mark each isolated router, and let it answer | Rejected on paper. At the heal of a partition every router would originate an advertisement. |
| **Flood one cut per side, confirmed by its boundary in share messages** | Built. |
| Delete the revocation | Not possible without a floor of a minute. If a whole slice restarts while share messages are lost, only the borrowers know its loans, and only link state reaches them. It remains for that case. |

## What the model found

    uv run python -m experiments.shares.cut_model 20000

The model has no clocks: link state and share messages take any time. Three versions of the rule failed before any product code was written.

| Version | Violations | Cause | Change |
| --- | --- | --- | --- |
| 1 | 3 of 400 | A router confirmed a cut because the far end's old advertisement had the link down. Its own end was up. | It confirms only its own ends. |
| 2 | 38 of 10,000 | After a heal, a relay that had not yet heard of the cut gave a copy. Or the other side's relay went on acknowledging for a relay that had returned. | A request names the cuts. An acknowledgment names its relay. |
| 3 | 1 of 6,000 | A relay missed a whole return and second failure, and kept using the first cut. | An acknowledgment names its cut, and the owner accepts only its own intact one. |
| 4 | 0 of 30,000 | | |

Version 4 is also simpler: any return ends a cut, where version 3 tracked each returned router. The model detects 9 of its 11 mutations. `acknowledgment_under_any_cut` and `acknowledgment_outlasts_restart` survive 14,000 schedules, so those two rules rest on the argument and on unit tests.

## What the product's checks found

| Symptom | Cause | Change |
| --- | --- | --- |
| A relay that restarted in an outage stayed on the floor of its own links | Its own recall echoed its challenge, and so ended the floor without a share | A recall is acknowledged on the floor, and does not end it |
| Shares summed to 1.29 in 1 of about 400 schedules (seed 1032) | A link failed and healed with neither end noticing, which the model does not draw. The routers behind it never heard of a second failure, and sent across that link as soon as it healed, 50 ms before the cut reached them | Only labels in the data plane, or waiting, can stop that. In the first 14 s, a healed link now waits for an echo from each router behind it. A minority writes its cut only after 14 s, or its heal would make most routers echo |
| On `backbone`, the links of 45 returning routers stayed down for 15 s | Each return broke the cut, and each new cut needed new echoes from routers whose links were waiting for echoes | An echo answers a failure, not a cut, and none is needed 16 s after it. A new cut waits 1 s for further returns |
| On `backbone`, 45 returning routers stayed on the floor for 9 s after their links were up | Three of them were relays. Each took its role back at once, without grants, so its slice waited for every owner | A router that has restarted in the last one to two leases is a relay only after all others |
| Two routers that started as a minority stayed on the floor for over 5 s (seed 7022 with `--shares`) | Their recalls awaited the dead routers for 14 s | A relay on the floor writes an early cut, which is cheaper than a revocation |
| A policer dropped a provisioned share (seed 5193) | Brief static shares ended a floor outright, and the router renewed its lease on a grant from before the cut | Static shares only release the floor, and no lease is renewed on it |
| Shares summed to 1.07 (seed 7053 with `--shares`) | All other routers restarted during one router's pause. Their new cut had a lower sequence than a record that only the paused router remembered | The sequence includes the clock, as that of link state does |
| A policer dropped a loan for one flooding delay (seed 6185) | Two routers restarted in a partition, forgot a revocation and lent. At the heal, the echoes of their previous runs released it at once | An echo counts only if its sequence is at least its origin's reset |
| A slice's only router stayed on the floor for 14 s, in 3 of 12 schedules of share faults | The revocation waited four times as long while the other relays were heard | That rule is gone. Only overload and changing link state delay it |
| A router stayed below its provisioned share 49 s into an outage (seed 1116) | It had copied the lease of an owner that was its own relay, and so renewed without a network | A lease is extended only within 0.4 leases of another router's message |
| A slice in an outage would keep every cut unconfirmed (by reading) | Its boundary routers confirm in share messages | After 14 s a cut counts as confirmed, on the old assumptions |

## Measurements

`backbone` as processes on 10 cores, seed 8123, which was also used for tuning. Cycles last 30 s, and each cell is one run, some with a profiler.
Flooding, the controllers and the share rule changed between the rows, so no row shows one change alone, except the second.

| Code | One router returns | 45 stop | 45 return |
| --- | --- | --- | --- |
| 2586a361, cycles of 60 s | 23 s, 544 Tb | 34 s | 138 s |
| Copies and cuts alone | 5.8 s, 119 Tb | 22 s | over 30 s |
| With sparse flooding | 4.8 s, 88 Tb | 24 s | over 30 s |
| With paced plans, share work every 0.1 s, and one echo per cut | | 10.8 s | 35.5 s |
| With one echo per failure | | 9.7 s | 28.2 s |
| With relays that stay, updates with news only, grouped returns and the new share rule | | 22.4 s | 17.5 s |

The first 45 restarts of a rolling restart carried 99.3% on average, on about 6 cores. A restart of all routers had not recovered in 45 s: links kept coming up for 39 s,
each return broke the cut, and no restarted owner could grant. That run predates the last row.

In the last row, returning routers reached the others at 5 s, began the share protocol at 8 s, had their copies at 9 to 12.5 s, and the grants of their own links at 17 s. The CPUs were saturated throughout.

## Not built

- **A recall that keeps the loans.** A restarted owner could read its last grant from its relay, and recall to that instead of to the provisioned shares. Then no other router would refit, which was 18% of the routers' time in a rolling restart.
  Its policers would rest on a grant that may be stale.
- **Cuts that survive a return,** as in version 3 of the model. They would let owners grant while routers still return one by one.
- **No floor at all after a restart without share messages.** A router cannot know what its slice has lent without one message. Flooding the request at once would make every restart cost a copy of 10 kB per router.
- **A policer that passes a restarted owner's loans.** It needs the same stored grant, or links that stay down until every router has heard of the reset.

## Updates without news

Each acknowledgment of a transfer made the relays update all of their members, at up to 17 times a second. One restart cost 12 share messages per router on 10 sites, and 24 on 40.
A relay now omits a member whose update would only renew what it has, and sends it within a second. That gives 9.5 and 9.7.

An overloaded router ran the protocol every 2 s, except for 3.5 s after a reset. On `backbone` a restarted owner's arcs therefore had grants only after 14 s, since that takes six steps in sequence.
It now runs every 0.1 s, and only the relays slow down.

## Shares that summed to 105% late in a partition

[One drill](restoring-looser-checks.md) reported this, and its logs were not kept. On 2586a361 the same report reproduces without starvation: cut sites 4 and 5 off the test ring for two minutes.
The sum is 100% for 55 s, and 124% from then on. A minority put the other side's arcs on the floor only when its link state changed. In a quiet partition the floor's lease ran out,
and the routers reported their provisioned shares of arcs that the majority had lent. They could not reach those arcs, and reset again at the heal, so no link was overloaded.
The drill's partitions last longer than that lease, and its check sums over all routers. A headend now has the floor on every arc that it cannot reach, unless only one router is unreachable.
