# Reading the code against its specifications

Until this audit the BGP encoder was checked only by GoBGP's parser, gNMI only against revision 0.6.0, and RFC 9256
only from quotations. A lenient peer hides mistakes, so each source below was read beside the code. Deliberate
deviations are in [docs/guides/integration.md](../docs/guides/integration.md).

## Sources

| Source | What was read | Not read |
| --- | --- | --- |
| RFC 9256 | sections 2 to 10 | manageability, IANA |
| RFC 9830 | **Second hand:** the wire formats and the normative sentences of sections 2 to 5, as quoted in `rfc/short/rfc9830.md` of ze-software/ze | the RFC's own text, beyond its abstract |
| RFC 4271, RFC 8402 | sections 4 to 4.3 up to the attribute types; section 3.4 | the rest |
| RFC 3032 | section 2.1, from quotations | the rest |
| gNMI | specification 0.10.0, the newest found, with its history back to 0.8.0, which we announce; path conventions 0.4.0; History extension 0.1.0 | most of Set |
| OpenConfig | openconfig-srte-policy 0.1.0 and its types; the bindings in ocbindings 0.1.0 (2025) | |
| GoBGP 3.10.0 | `gobgp.proto`, the three calls' handlers, the SR Policy parser, UPDATE packing | later releases, except excerpts |
| gRPC 1.86.1 | `channel_arg_names.h`, and the code that reads the options | |
| SQLite 3.40.1 | the passages on `synchronous`, WAL, `unix-excl`, POSIX locks and errors in a transaction | |

## Mismatches and fixes

| Requirement | What the code did | Fix, and its test |
| --- | --- | --- |
| gRPC resolves a name at most every 30 s, whatever the reconnect backoff | A host that returned at a new address was unreachable for up to 30 s (30.0 s measured) | 2.0 s. `test_name_resolution.py` |
| `ssl_target_name_override` is documented as for tests only | Every TLS channel used it | `default_authority`, which the TLS connector verifies. `test_gnmi.py` |
| GoBGP's `WatchEvent` needs an event type | It sent none. That is the error "no events to watch", which 3.10 discards. Restart detection depended on that accident | It requests peer events and drains them. `test_announcer.py` |
| gNMI 3.2: models have versions | Empty versions | `test_gnmi.py` |
| gNMI 2.7: a path is identified with its origin | Origin `cli` returned OpenConfig data | `UNIMPLEMENTED`. `test_gnmi.py` |
| History extension: data as of the given time | Ignored, so current values answered a request for past ones | Any extension is `UNIMPLEMENTED`. `test_gnmi.py` |
| RFC 9256, 7: the state gives the reason why a policy is inactive | Only `active: false` | `invalid-reason`. `test_subscription.py` |

Reading the reader also found a bug of its own. If a router answered a starting controller's baseline read and missed
the next, the baseline counted as reported, and its demands had no rate for one more cycle (`test_reader.py`).

## What conforms

| Requirement | Where |
| --- | --- |
| 9256, 2.1: a policy is (headend, color, endpoint), with a nonzero color | `model/segments.py`; `router/validation.py` refuses a repeated endpoint |
| 2.3 to 2.6: a configured candidate path defaults to originator 0 and discriminator 0; in BGP the distinguisher is the discriminator | `gnmi/tree.py`, `encode_policies` |
| 2.7, 2.9: the default preference is 100, and the highest wins | `PREFERENCE` is 200 |
| 2.11: a list carries its weight over the sum | `PolicyTable.compute_splits` |
| 4: the first segment is the top label | `_encode_segment_lists`, `_read_labels` |
| 5.1: an empty list, weight 0 or an unresolvable first SID is invalid; the last SID may be checked against the endpoint | `router/validation.py`, `fit_policies`; BGP omits weight 0 |
| 9830, 2.1: NLRI of 96 bits; 2.2: one tunnel TLV, of type 15; 2.4: one Preference, one Weight per list, two length bytes from type 128, zero flags and reserved bytes, S bit 0 | `bgp/sr_policy.py`. GoBGP checks few of these, so `test_sr_policy.py` now has bytes derived from the formats |
| 9830, 4.1, 4.2: a route target in IPv4 format that equals the headend's identifier, or else NO_ADVERTISE | `build_attributes`. NO_ADVERTISE would stop the route at a reflector |
| 9830, 2.1: mandatory attributes | We send ORIGIN, and GoBGP adds AS_PATH and LOCAL_PREF. Its withdrawals have only MP_UNREACH_NLRI, against the letter of this section; its API cannot change that |
| 4271, 4: at most 4,096 bytes | By strace, the largest policy makes an UPDATE of 3,989 bytes. GoBGP packs one policy per UPDATE, and checks the size only when sending, so our check is the only one that a controller sees |
| 3032: labels have 20 bits, and 0 to 15 are reserved | 100,000 to 499,999 at the link limit, now a test |
| 8402, 3.4: adjacency SIDs should persist | A migration only appends bundles, so no label changes |
| gNMI 2.2 to 2.4: nanosecond timestamps, `target` reflected, bare JSON leaves, RFC 7951 names and 64-bit strings, recursion | `gnmi/notifications.py` |
| 3.3.2, 3.3.4, 3.5.2.4: one notification per path, and the tables of status codes | `gnmi/service.py`, `gnmi/selection.py` |
| 3.5: no aggregation, `sync_response`, `updates_only`, interval 0, heartbeats, deletes in streams, a second subscription list refused | `gnmi/subscription.py` |
| GoBGP: field numbers; a withdrawal needs no attributes; next hop 0.0.0.0 becomes its own; requests of up to 256 MiB | `protocol/gobgp.proto`. One headend's request is at most 20 MB |
| gRPC: `min_reconnect_backoff_ms` is the connect timeout; a ping has its own timeout, by default 60 s; pings must be further apart than the server's minimum | `cluster/transport.py`: 8 s; 10 s; 10 s against 5 s |
| gRPC: 8 KiB of metadata; our limit of 64 MiB per message | An error of 605 characters is at most 7.3 KB when percent-encoded. The largest read is 48 MB |
| gRPC: a call has no deadline by default | Unary calls and finite streams set one. Endless streams rely on keepalives, or on loopback for GoBGP |
| SQLite: in WAL mode only FULL syncs a commit; a new log's directory is synced | By strace, each `save` has one `fdatasync` of the log before it returns, and opening syncs every ancestor directory |
| SQLite: `unix-excl` excludes other processes; closing any descriptor of a file drops its POSIX locks | `_sync_files` opens the log, never the database. A second process got "database is locked", and there is no `-shm` file |

TTL 255 and TC 0 as "the receiver chooses" could not be confirmed for RFC 9830. RFC 9716 says so of the TTL in its
type A segment.

## Considered and left

- **The current OpenConfig layout.** I first announced model versions of 2021. Loading our JSON into pyangbind
  bindings of 2025 then failed: the interfaces load, but the SR model has since moved `in-octets` and `sids`. Moving
  ours would break released paths. Serving both would send every label twice, and no revision would accept the
  tree. So Capabilities names the revisions of 2019.
- **Signalling Drop-Upon-Invalid.** It would match our routers. But on a router without an agent it turns a
  failure into loss, and a receiver that lacks the sub-TLV should discard the whole route (RFC 9830, 4.2.2).
- **`valid` and `invalid-reason` on every segment list.** They would push subscriptions that fit today over the
  limit of leaves, and section 7 requires a reason only for an inactive policy.
- **A site removed by a reverted migration** keeps its policies in GoBGP until the daemon restarts. No router has that
  route target. Withdrawing unknown sites would let a controller on the old deployment withdraw a new site's policies.

## Profile at backbone size

The load average was above 100 on 32 cores, so only alternated CPU times are compared.

| Controller CPU per gNMI read of 180 routers, median of 11 | ms |
| --- | --- |
| gRPC's default options, which the benchmark used by mistake | 309 |
| **the product's options** (no bandwidth probes) | 241 |
| and retries disabled | 256 |
| and channelz disabled | 257 |

gRPC's own threads take over 40% of that, and decoding takes under a third of the event loop's part. Replacing
`np.diff` with a comparison of slices lowered the decoding of one response from 35 to 26 microseconds.

Announcing one slice's 3,401 policies costs the controller about 110 ms of CPU and GoBGP 190 to 370 ms. Caching site
addresses lowered the encoding of one headend from 1.1 to 0.85 ms. The remaining profile is flat. One stream for all
headends could overlap the two processes, for at most 0.1 s per cycle; it was not built.

A whole backbone cluster on that machine lost 502 of 5,760 reads at a load average of 190, and 1 at 45. In a repeat
under the high load every warning was an expired 2 s deadline; local routers run at a lower priority.
