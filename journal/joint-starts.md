# Bundles between routers that start together

## The problem

Two of 3,700 fault schedules put 110% of a link into the devices' allowances. Their histories suggested that a starting router opens its link to a starting neighbour, whose device still holds a revoked allowance.

We scripted it: one or two revoked routers, a restart of one, two or all other agents, six orders of the starts, and fast or slow devices. That gives 72 runs.
The first two versions of the script passed without any fix. In the first, the revoked router had failed links, which makes it program its device before it responds.
In the second it was the most distant router, so its neighbours had finished their starts before its response came, and then checked it as any heal. With the nearest router, 10 of 72 runs failed.

## Options

| Option | Result |
| --- | --- |
| Hold every starting router's response until its device is programmed | Not built: each restart of an agent would empty its device |
| Always block the bundles to revoked routers that have not echoed | Not kept: a faulty controller could block transit links by revoking its own connected routers, again and again |
| Block only a bundle that an unsynchronized response opened, while the neighbour is revoked without an echo, or starts in front of such a router | 4 of 72 fail, and both seeds pass |
| The same, and also until a synchronized neighbour has responded | None fails. **Chosen** |
| A flag in the response, for a device with an earlier state | Not needed: the neighbour's own advertisement already passes its device gate, so the protocol is unchanged |

The four failures were two hubs that start together. One opened its bundles to the other and to the revoked router before anyone had told it of the generation, and the other's device still forwarded to the members.
We had guessed that this needed a third fault.

## Cost

A starting router that has heard only from starting neighbours blocks their bundles, as it already did for silent ones. That matters only if its device is programmed in that time: after 2 s, or at once if it has a failed link.
It lasts until the first synchronized response, or the end of the start. A revoked router that stays down blocks nothing, since its neighbours' echoes show that it is cut off.
The exception is a restart of all other agents, which loses those echoes. On six real agents with drivers, that blocked healthy links for 1.3 to 1.6 s in sum, in each of three runs; 0.6.0 blocked none.

## What remains

A router can finish its start by the timeout, without the generation, if every path to a router that knows it leads through agents that respond and then stall. It then opens its bundles until the generation arrives.
We did not script that. Storing the blocked bundles would close it, for one more write at each failure.
