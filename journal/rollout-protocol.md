# The rollout protocol

**Partly reversed.** The stored ledger, the inode check and the smallest-member rule were [replaced](rolled-back-stores.md).

The problem: keep a slice's allowances inside its share at every instant, with any message lost and any node stopped. Of the starting
rules only the lease rule had been checked. Counterexamples are marked as found by reasoning or by the fault simulation.

## One bridge time per slice

The starting rule computed `bridge_at` per plan, from the routers whose safe plans were not reserved. Reasoning: router z is silent
with its safe plan reserved, and q gets a late bridge. Then r gets an early bridge and grows into z's reservation. After r's bridge time
z is safe, q is on its plan and r holds up to its safe allowance, which nobody reserved.

Checking the sum at every distinct bridge time would fix it, with several slack vectors. I chose one slice-wide bridge time that never
decreases: one check per grant, and a four-line proof. Extending it is always safe, so when to do it only affects throughput.

## Other rules that changed

| Counterexample | Found by | Fix |
| --- | --- | --- |
| X's fence overwrites the ID of Y, which had sent plans to a minority; X trusts its ledger | reasoning | a fence is a compare-and-set |
| A deposed instance fences a router that lost its store, and sends it a plan | reasoning | a quorum must confirm after each router is fenced; empty routers do not vote |
| A restarted router assumes all members of a bundle are up | reasoning | it assumes the smallest member until a neighbour's database arrives |
| One faulty request takes the largest version or an endless lease | reasoning | routers bound both |
| With opposite clock errors, one router goes safe at the instant another bridges: 135% of the share | simulation | a margin of 2.25 clock errors, not 2 |
| A second instance starts from a copy of a live ledger: 150% of the share | simulation | the controller's store checksums its host name and inode |
| A router starts from a backup: 180% of the share | simulation | **not fixed**; documented. An inode check could discard acknowledged plans where inodes are unstable |

My wrong guess was that a copied ledger lay outside the model; it is what an operator does when a partitioned controller looks dead.
Timer lateness counts as clock error: starved routers bridged 0.51 to 0.62 s late against a 0.5 s margin, and a slice exceeded its
share by 2.2% of a link.

## Waves

The first version resent a plan whenever a grant changed. A one-ulp difference then resent it every round trip (8,000 plans in one
outage), and with a tenth of the routers slow it sent 31 plans per router and cycle instead of 2. Now a partial grant must halve the
shortfall. The silence timeout went from 10 s to 40 s, because one 11 s fsync cost two extra solves. The two changes were not measured apart.

## A full controller disk

Sending nothing would put the slice on its safe plans. The controller instead takes an election ID that it cannot record. The check
that detects another instance then also detects its own outdated ledger after a restart.

## Determinism

A link failure at a cycle's start races with the telemetry, so one run solves twice and another once, and their warm starts would
differ from then on. Every solve of a cycle therefore starts from a copy of the previous cycle's last planner.
