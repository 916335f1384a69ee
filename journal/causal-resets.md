# Resets and revocations without timers

**Partly reversed:** [copies and cuts](local-share-recovery.md) have replaced the digest of resets and the isolation marks.

## The problem

[Expiring loans](expiring-loans.md) ordered three things by waiting, and each wait was either too long or too short.

| Wait | What went wrong |
| --- | --- |
| A restarted router accepted only grants issued a flooding bound and two clock errors later | It spent 3.5 s on a tenth of its shares |
| Headends ended an owner's loans when they saw it return | If no neighbour noticed a restart, the owner policed other slices' loans for 2 s |
| Policers followed a revocation after 0.8 s, and lenders after 1.2 s | When a partition of 180 processes healed, flooding took seconds. Rate limits exceeded the shares by 2 to 16% of a link, in every one of nine runs. A second reader reached 163% of an arc behind an undetected break |

## Telling a new grant from an old one

| Option | Outcome |
| --- | --- |
| Owners stamp grants with the time that the router requires, as with a Lamport clock | Rejected on paper. Another router's reset can raise the stamp, so it proves nothing |
| The slice's relay vouches for its table | Rejected on paper. It does not help if the relay restarts too |
| Grants carry a digest of all link state | Rejected on paper. Every flap would void the grants in flight |
| Grants carry a digest of the flooded resets | Built. On a ring, grants return in 0.3 s and loans in 0.5 s |

The digest is added to the checksum, so no message grew, and a field of three message types went. A headend keeps the last 16 digests since its own reset,
so a series of reboots does not keep the first router waiting. A restarted owner dates its first grants two clock errors ahead instead of waiting for that time.

## Revoking by echoes

Each router advertises what it has revoked, and then what its policers have released. That costs two floods per router, but revocations are rare. The same partition
then held promise 3 in all five runs on 8 cores. Static shares take effect after one round of echoes instead of 5 s.

The price is liveness: a router behind an undetected break delays the release by up to 14 s. The loan schedules exempt that time from `provisioned`, and no longer
exempt anything of this kind from `division`.

## Remembering an isolation

A restarted relay did not know how long a member had been down, and waited 2 or 14 s again. Meanwhile its peers timed out and revoked all loans, which cost healthy slices 2 to 3% of all traffic.
Routers now mark an isolated router's reset record, and a router that starts or returns trusts the marks that it finds.

Our first version used the marks at all times, and a schedule broke it. A router that returns resets only the owners that it could not reach, so a mark says nothing
about a later cut inside its own region. Each router therefore still times the links that it sees fail.

## What the checks found

| Symptom | Cause |
| --- | --- |
| A region's heal ended in a revocation | An owner did not replace a recall whose shares happened to equal its target |
| No slice borrowed for an hour | Two routers revoked while their clocks were an hour ahead. Such a record is now ignored, and its origin withdraws it |
| Shares summed to 1.54 in one of about 1,300 schedules | A router alone behind a cut that only it had detected needed no echo but its own |
| Policing after a start with static shares | The router presumed that unreachable routers without a record were of version 0.3.0 |
| On processes, `shares static` loaded a link to 106% | Emulated traffic takes a second per hop unless a control message carries the causal context that retires it. The timer had hidden that link state carried none |

## What we left

**A region is isolated only after 14 s.** With 2 s, an inner router that had not detected the cut could send on stale loans until the mark reached it.
Holding the healed links down for a flooding bound would prevent that. By our estimate the second of outage costs four times what the 12 s do.

**A minority does not lend.** On `longhaul` that leaves up to 1.1% of all traffic unserved while a quarter of the sites is cut off. Lending there would make every router of the majority reset at each heal.
