# Why a router reached 176 MiB

On 1,000 machines 18 routers peaked above the target of 100 MiB. Fifteen were hubs. The three largest
had only 8 to 13 neighbours. We suspected a queue toward a cut-off peer or a slow disk. There is none:
each neighbour has one pending update.

The three were neighbours, and their logs show that their bundles were among the first to return when
the partition healed. Controllers replan at once, so for a few seconds the likely route of the pairs
between 250 sites and the other 750 was through them. Their event logs were not kept, so we did not count
the flows. `python -m benchmarks.router_memory DEPLOYMENT` reproduces both kinds of peak on the largest
hub of `growth` (36 neighbours, mutual TLS), at about 850 bytes for a flow of under 60.

## Changes

Peak resident MiB, one run each. Each row adds to the one above.

| Change | 31,524 flows (the safe plans) | 100,000 flows |
| --- | --- | --- |
| release 0.1.0 | 109 | 168 |
| one malloc arena, not one per gRPC thread | 103 | 131 |
| no loop variable retains a stream's last message | 100 | 122 |
| no gRPC retry buffers; a step builds one port's update at a time | 94 | 114 |
| read buffers of at most 32 KiB | 92 | 109 |

Retry buffers alone were 6 MiB of the first column. Without gain, or not worth its cost:

- A fixed `mmap` threshold gave 107 and 136 MiB by itself and nothing beside one arena, for up to 60% more
  CPU time.
- Disabling channelz, and smaller HTTP/2 frames, changed nothing.
- Imports are 55 MiB, mostly Python, numpy and gRPC; the deployment is 1 MiB. Only prometheus-client
  (5 MiB) could go, and only on a router without metrics.

The event log buffers 4 MiB on a full disk; the former 16 MiB would have broken the target.

## What remains

This hub has 87 MiB with almost no flows, and exceeds 100 MiB at about 60,000 (129 MiB at 150,000). Going further needs
updates and steps in bounded blocks, which changes the wire format for the sake of the emulation alone.
Delaying a replan after a link returns would avoid the peak at a heal, but not behind a region's last bundle.

## Relays

With dynamic shares, the 32 relays of `growth` peaked at 126 to 156 MiB, against a target of 128. `router_memory --relay`
loads the relay of the largest slice without pause. Peak MiB; runs differ by about 4, and each row adds to the one above.

| Change | one class | `--classes` |
| --- | --- | --- |
| none | 157 | 175 |
| claims and the deadband in blocks of arcs; one serialization per broadcast; no retained envelope | 142 | |
| read buffers of at most 8 KiB | 132 | 149 |
| claims divided in place, and finished rounds' claims dropped | 136 | 141 |
| a hub with too many peers is not a relay (7 neighbours, not 36) | 118 | 130 |

The deadband's temporary arrays were 16 to 22 MiB, and those of the claims 5. Shared channel credentials, read buffers of
2 KiB and an `mmap` threshold of 1 MiB gained nothing. One of 128 KiB gained 5 MiB for half as much CPU time again.
Avoiding all hubs would lengthen a round on `backbone` from 54 to 86 ms, so the limit counts all of a relay's peers.

With classes the target is missed by 2 MiB. A connection costs roughly 150 KiB, so one per pair of routers, not one in
each direction, should save about 10 MiB. We have not tried it.

**Later, both cases missed it.** On a deployment whose largest slice has 51 routers, a relay peaked at 135 MiB, and at 152 with classes (173 at
commit 2174d26). Of the 152, 63 are imports and the deployment, and about 45 are arrays. Most of the rest belongs to
its 190 connections. Keeping only the newest claims of a burst of rounds gained nothing, and single precision in the bid filter 2 MiB, which is within the noise.

## Reconnecting after the heal

Most links returned within 2 s, the last after 5 s. We suspected the connection timeout of 8 s. Against a
loopback port that drops SYNs and then opens, 100 channels each connected in a mean of 0.60 s (at most 2.0)
with 8 s, and 0.52 s (1.0) with 4 s. We kept 8 s, which a handshake on a starved machine needs.
