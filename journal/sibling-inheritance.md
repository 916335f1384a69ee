# Inheriting a sibling's safe allowance

## The problem

Allowances are per router. Without a controller, the siblings of a failed or drained router got its traffic but not its allowance.
On `longhaul` with 200 routers, safe plans lost 49% of a withdrawn router's traffic at the peak. [No static division helps](room-for-siblings.md#sites-of-two-routers).

## The options

Three parties can want an absent router's safe allowance: the router itself when it returns, its heirs, and a controller that has given the allowance away.

| Option | Why not |
| --- | --- |
| The controller reserves a site's safe allowances beside each router that may be on its safe plan | One unreachable router would idle the allowances of up to 15 others, and the proof in `controller/reservations.py` would change |
| The absent router offers its allowance while it is on its safe plan | It can accept a plan and fail before the end of the offer has flooded |
| An heir acts on link state alone | Its view can combine advertisements of different moments, so the router may never have been cut off |
| A claim with a lease | 15 heirs and 125 routers would flood about 190 echoes per second to renew it. A returning router would wait for a dead heir's lease |
| **A claim that limits the whole slice to its safe allowances** | Chosen |

Only the last was built. Safe allowances fit the share, so the controller needs no change: whatever it sends, no connected router holds more while an heir uses its part.
A first round without any limit, the request, keeps a router that has lost only its controller from cutting everybody's plans down to the bridge.
The echoes at the edge of a cut use the field of the generations, with negative IDs, and the claims are share records. So no message has a new field.

A named router keeps 1% of its allowance. Its pairs then keep a floor if traffic reaches it before the claim ends, and the checkers' rule that a running router admits traffic needs no exemption.

## Results

Single runs on the 12 routers of `tests/lab/simulation/test_several_routers.py`. One of two routers leaves a site, whose other router has links of 800 Gbps for 841 Gbps of traffic.

| | Admitted by the sibling |
| --- | --- |
| Safe plans, before | 743 Gbps |
| Safe plans, with inheritance | 785 Gbps, from 1.7 s after the drain |
| With controllers | about 787 Gbps |

On processes, at a lower load and with a power loss, the sibling's limits rose from 742 to 784 Gbps after 1.6 s. The returning router had its allowance 0.07 s after its links.

The expected failure had compared the loss with that of an intact network. Controllers miss that limit too, because the other slice's 1.5% of the two links is within the relays' threshold for publishing.
The test now compares with the same drain under controllers. Its former assertion would still fail, with 15.3 Gbps against a limit of 3.7, so a drain on safe plans is not free of loss.

Offline on `fleet`, safe plans lose 0.2% of a withdrawn router's traffic instead of 29%, and 40% of a failed one's with its transit instead of 50%.

The sibling schedules seldom reach a safe plan, so `--inheritance` stops the controllers at the start. An heir starts to use an allowance about four times per schedule. None exceeded a share:

| Schedules | Count | Violations |
| --- | --- | --- |
| All kinds of fault, from seed 70000 | about 148 | two of `containment`: a controller sent a plan without any allowance, and no claim applied. A fix to the release phase ended both |
| The same with devices, from 71000 | about 79 | one of `clock` in the first 4 s (71062), from a slow response that misplaced votes; since fixed |
| Only pauses, crashes, outages and failed links, from 72000 | 52 | none |
| `--siblings`, from 73000 | 60 | none |

## What is left

- **Plans.** An heir does not know its sibling's plan. [A later design](inheriting-on-plans.md) covers a failure in the first three to four cycles of an outage.
- **A sibling that runs but is `empty`** is in service by link state, so nobody claims its allowance.
- **Transit.** A failed router's transit traffic needs allowance on detours, which inheritance does not give. That is four fifths of a failure's loss.
- **Slow flooding.** An heir waits 1 s before its request, and a router 2 s before it ignores a lost heir. Routers behind a cut that they have not detected by then could exceed the share for one flood after its heal. Policers drop the excess.
- The guard's predictions do not count on inheritance.
