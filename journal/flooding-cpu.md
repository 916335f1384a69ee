# What link state costs a router

This continues [flooding-tree.md](flooding-tree.md). When 250 of `fleet`'s 1,000 routers returned on 32 cores, link state took [46% of the routers' CPU time](where-the-time-goes.md).

The machine was busy during this work, and the same run varied by a factor of 2. So most figures are counts, or come from old and new code run alternately.
`experiments.flooding_costs` simulates link state alone, and replays the updates of ten routers through the codec and the flooder.

## Where the time went

We expected the Python code per advertisement. A profile of 41c96333 (`fleet`, seed 9702, the return's first 90 s, 2,216 CPU s) showed something else:

| Work | CPU s |
| --- | --- |
| Functions that only copy or hash bytes: building a message 187, the emulator's second parse 67, looking entries up 46, serializing 38, the decoder's second parse 32, `ByteSize` 26 | 396 |
| Receiving and classifying advertisements | 135 |
| Decoding new ones | 111 |
| `find_partial_failures`, on all down links at each change | 60 |
| Merging | 56 |
| The tree | 28 |

The only large advertisement is a copy of a slice's grants, with 36 KB. Each went to every router over most of its bundles, and each new stream repeated all that the database had.
We inferred that from the profile and the formats; the run did not count bytes.

On `backbone`, messages matter more than their content. Each costs 0.3 to 0.6 ms at both ends together, in a flat profile of cold code. A temporary patch logged why each was sent:

| Reason | One router stops | 45 return |
| --- | --- | --- |
| Witnesses: 4 per write, more after a timeout, and notices that replace hellos | 6,400 | 15,300 |
| Repairs, and failures that go to all neighbours | 4,500 | 7,700 |
| The tree | 1,900 | 10,200 |

## Changes, and what each gains alone

| Change | Before | After |
| --- | --- | --- |
| Advertisements are `bytes` fields of the update, with the same encoding on the wire. Nothing parses or serializes an update twice. The cache keeps the greatest version and one other, so a late duplicate evicts nothing | decoding 7.5 ms, encoding 2.8 ms | 4.9 ms, 1.5 ms |
| A batch is queued with one dictionary update per neighbour, and classified only until its priority is settled | 9.6 ms | 5.4 ms |
| The database sorts a batch by type once, and rebuilds its down links only if they changed | 3.2 ms | 1.7 ms |
| The tree relaxes only the arcs into routers that came closer | 0.49 ms per tree | 0.33 ms |
| Copies of grants use only the tree | 18,233 sent | 8,618; 7,160 are needed |
| A neighbour's update postpones a repair to what it still lacks | 29,900 messages | 27,400 |
| In a series, the end with the lower index repairs every 0.3 instead of 0.2 s | 27,400 | 20,600 |
| Only the first failure of a series goes to all neighbours at once | 5,719 messages | 5,426, with the last two rows |
| A late confirmation asks two more witnesses, and only then all | 7 more per timeout on `backbone` | 2 |
| An update is a mutable dataclass, built once | 2 times 5 µs | 0.5 µs |

The first three rows are per router, in the replay of `fleet` (one router's stop and return, and a region's stop: 594 new advertisements in 111 updates), as the best of six.
With scheduling, that replay went from 35, 38 and 40 ms to 23, 25 and 31 ms, and `backbone`'s with a region's return from 39, 48 and 41 ms to 33, 28 and 31 ms. Neither has the copies of a collapse.

The copies are 40, flooded during a region's return on `backbone`. The repairs are those of 100 resets in 5 s there, and the failures those of a region's stop.
With the root of the tree paused and undetected, the slowest of 50 resets reached every router after 0.70 s, against 0.67 s before. The longest wait per hop is still 0.4 s.

Three changes were not measured alone. A router's hellos share one timer. A hello without news no longer makes the next poll advance the core. And the heal of the last down link is merged without the quiet time, which is 0.1 s, or up to 3 s under overload.

### On processes

These are single profiles of `fleet`'s return on 32 cores. The second machine was idle, and other parts changed at the same time, so they do not show this work alone.

| CPU s of all routers | 41c96333, first 90 s | 7e4a13cf, the whole return of 27 s | 50174b84, a return with a loan revocation |
| --- | --- | --- | --- |
| Decoding updates | 223 | 39 | 109 |
| Encoding them | 185 | 9 | 24 |
| Receiving advertisements | 135 | 36 | 77 |
| Merging | 56 | 16 | 29 |
| Everything | 2,216 | 769 | 1,030 |

The second profile also showed the search for half-healed links, at 40 s of an outage's 399. It now runs only if a batch changes some router's down links.
A loan revocation remains the hard case: each of 1,000 routers advertises twice, and that return took over 60 s.

### Why a copy may be overtaken

Flooding keeps causal order because an update carries the whole backlog. A copy is still sent only with the whole backlog, so it overtakes nothing. But later advertisements may now overtake it.
That is safe, since only its requester reads it, and only to leave the floor. It stays in the other backlogs, so a new neighbour of the tree gets it, and all connected routers eventually do.

## What failed, or was not built

- **A fixed extra wait of 25 ms** for heals on their way up the tree made a heal on a ring miss its test's 1.2 s. The extra wait now equals the backoff's present interval, which starts at 6 ms. With no extra wait, prompt echoes exceeded the bound of 12 messages per bundle.
- **numpy for `find_partial_failures`** took 40 µs for 624 links, against 227 before. But its fixed cost made it the largest part of classifying one advertisement on `backbone`. A table of each bundle's members takes under 90 µs, and has no fixed cost.
- **Other forms of Bellman-Ford.** `reduceat` over arcs sorted by tail gained a quarter. A padded matrix gained half, but one hub would make it huge.
- **Version vectors and digests** remove duplicates, not messages. A duplicate now costs about 1 µs, and a message 300. In a storm the vector of a neighbour is also older than the repair delay, so a repair would still carry everything or need a round trip.
- **One log with cursors** saves the 0.4 µs per advertisement that the backlogs now cost.
- **Leaving the echoes of a large cut's edge to hellos** would save most messages of a new generation. But a controller's revocation waits for them, not only a heal.
- **Longer repair delays for resets.** A restarted router leaves the floor by the clock, which assumes that its reset floods within 1 s.
- **Repairs on a sparse subgraph** would at most halve a series again, and weaken that bound when several routers are silent.
- **Two instead of three hellos per hold time** on one machine would save a third of them with the same detection time. But a starved neighbour would be lost after 6 instead of 8 s, and the collapse had delays of up to 22 s.
- **A shorter hold time for closed streams.** A closed stream means a restart beside a device that still forwards. A machine without power is silent, and found in 0.7 s.

## What stands in the way

A new advertisement costs a router about 25 µs in the replay: 8 to decode it and its duplicates, 9 to classify and queue them, 3 to merge it, 2.5 to send it, and the trees come on top. No function has more than a tenth of that.
A few microseconds would need arrays on the wire and in the database, beside the present format for the previous release. That would save 12 ms per router in a region's outage of `fleet`, whose 50 updates per router cost 15 to 30 ms.

So the limit is the number of messages. In a series, the tree carries 10 per router and second, and repairs 3 per bundle and second. Both rates follow from the flooding bound of 1 s with a silent router on the path.
What remains is to originate fewer advertisements, and to send fewer plans, since each has four messages of witnesses.
