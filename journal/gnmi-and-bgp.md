# gNMI and BGP

All timings come from a heavily shared machine, so the comparisons use CPU time where they can.

## Where the stubs come from

| Option | Finding |
| --- | --- |
| gnmi-pb | typed and newer, but unofficial, and it makes the protobuf compiler a run-time dependency |
| gnmi-py | last released in 2022, with the same dependency |
| our own, from the upstream files | a large vendored file, and its descriptors clash with pygnmi's in one process |
| **pygnmi's** | maintained, one small extra dependency, works with protobuf 5.29 and 7.37; untyped, and gNMI 0.8.0 |

Being untyped cost one bug at once: the module does not export the version option, mypy could not know, and
Capabilities failed on the first real call.

GoBGP's API has 2,100 lines of .proto, and wraps every segment in a `google.protobuf.Any`. It also accepts NLRI and
attributes in wire format, which needs 40 lines of .proto and lets numpy encode a whole table at once. The tests
read the second daemon's parsed form, so GoBGP's parser checks the encoder. The structured form was not timed.

## How a controller reads 250,000 counters

Every controller reads every router, so at `growth` size each router answers 32 times per cycle. The cost for one
router with 250 demands, without the transport:

| Request | Router CPU | Decoding CPU | Bytes |
| --- | --- | --- | --- |
| OpenConfig `in-octets`, one update per leaf | 1.94 ms | 0.29 ms | 45,152 |
| **`/geltrun/demands`, one JSON value** | 0.33 ms | 0.05 ms | 11,444 |

The native path is needed in any case: OpenConfig counts traffic per policy, so it never shows a demand that has no
policy yet. Both requests stay in the benchmark. I expected decoding to dominate the controller's read. It is
about 5%; 1,000 calls that carry no counter already cost 45% of a read. Going lower needs a collector between
routers and controllers, which would be a fault domain common to all slices.

## The worst gap was not a timing

With gNMI reads the demo lost more than with the replayer's feed, though its counters have no noise. The loss was
in the first two cycles. Routers keep no history, so a starting controller had one value per counter and planned
from the forecast. And a counter is listed only once it is above 0, so a new demand waited an extra cycle for a path.

| `geltrun run --cycle-seconds 2`, one run each | Cycle 0, Gbps | Cycle 1, Gbps | Mean Gbps lost to paths | to the estimate |
| --- | --- | --- | --- | --- |
| the feed, with 12 cycles of history | 15,485 | 15,737 | 0.9 | 9.7 |
| gNMI, one read per cycle | 15,125 | 15,492 | 38.1 | 28.2 |
| **gNMI, with an inferred earlier value** | 15,497 | 15,689 | 1.4 | 5.4 |

One rule covers both cases: extrapolate a counter's first value back along the line through the router's previous
read, where an absent counter is 0. At a start, the previous read is a baseline from 0.5 s earlier. Passing that
baseline to the estimator directly does not work, because it discards reads closer than 5% of a cycle as
duplicates. A rate gauge on the router would be simpler, but in the emulator it would reveal the true demand.

## Keeping the router responsive and small

The busiest `growth` router has 44,922 leaves, which take over half a second to encode, and the lease timer runs on
the same event loop. So the tree is a set of lazy columns, read in batches of 128 rows. The first version also
yielded after a column's last batch, which made a small Get wait behind a subscriber's batches for no reason.

A stream must remember each leaf. I guessed 250 bytes per leaf and allowed 20,000; it is about 400, and eight such
streams took the router to 110 MiB. With 8,000, which still fits all 6,898 weights, the peak is 87 MiB.

## Noticing that GoBGP restarted

A gRPC channel reconnects silently, and a controller that sends only changes would never notice the empty table.
Listing the table periodically would move 29,000 policies per slice each time. An open `WatchEvent` call for peer
events carries almost nothing and ends with the daemon, so the announcer lists the table only then. The same listing
finds what an earlier controller process left behind. That is kept for one lease instead of being withdrawn at
once, which would move a whole slice to its fallback at each controller restart.

The first end-to-end test compared GoBGP's weights with those in force on the routers, and never matched: a headend
refits a plan to its traffic. The test now compares with the plan that each router stored. The difference is real,
and is one of the reasons why BGP alone does not keep the promises.

## Which policies are a controller's own

A restarted controller recognized its policies by the classes' present colors. After a change from color 100 to 300, the six old
policies of a triangle stayed announced, and two policies held one binding SID.

| Option | Finding |
| --- | --- |
| Claim every policy whose distinguisher is one of the slice's routers | Not built. It would withdraw an operator's own policies of other colors. |
| Store the earlier colors | Not built. A new cluster directory would lose them. |
| Name each candidate path `geltrun` | GoBGP 3.10 reads three bytes past the name at each hop: its length went from 7 to 10 and 13. |
| Give each path an identifier in GoBGP's API | Chosen. The daemon lists it and does not send it to peers. Paths of 0.3.0 have identifier 0, and are still recognized by color. |

Two instances of a controller announce the same NLRI, so BGP selects one route before a headend compares RFC 9256 preferences.
The election round therefore goes into LOCAL_PREF.
