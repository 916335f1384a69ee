# The cost of a router's start

## The problem

When 250 routers of `fleet` returned, their processes started after 6 to 10 s, and in a saturated run after up to 20 s. That spread made the starts [time out on each other](heal-barrier.md).
The supervisor pickled the inventory of 1,016 nodes for each child, on its one event loop. Each child then decoded the network and the inventory four times each, and computed the latencies that rank the relays.

## The changes

| Change | Alone, on `fleet` |
| --- | --- |
| The fork server unpickles the inventory once, from a file in memory | the supervisor's CPU time per node: 5.7 to 0.8 ms |
| The network and the inventory are cached by their files' content, and the fork server fills those caches and that of the latencies. A start still reads and checks every file | with the other two, a start's CPU time until it listens and has ranked the relays: 0.101 to 0.069 s (medians of 15 starts, alternated three times: 0.094 to 0.110, and 0.063 to 0.075) |
| Only a mirror that has a copy of a migration step builds its operational state | not timed alone |
| The supervisor kills all nodes of one instant before it starts a thread for any | 180 kills on two busy cores: 1.0 to 0.5 s |

The last one changes the emulated fault, and not the product. A router that dies late first advertises its links to the others as down, and those stale advertisements split the returning region into islands.
So a part of the gain of an emulated outage or return against 0.6.0 is the emulator's.

The commit's message claims half of the CPU time. That compared 0.15 s on a busy machine with 0.07 s on a quieter one; the alternated runs above show a third.

On 32 cores, the 250 processes now start after 4.4 s (5.9 s at most), while a new cycle's revocation has all cores. On 10 cores, 45 of `backbone` run after 0.4 s.

## What is left

- A fork takes 2 to 4 ms of one server, and no child runs before the last fork. For 180 routers that is 0.9 s, after 0.9 s for the kills and exits. More servers would overlap it, for 45 MiB each.
- A start has 4,300 page faults, since reference counts write to the shared pages. No function has over a tenth of the rest.
- Each start syncs about 25 input files and directories. Skipping that needs evidence that they are durable, which only a reboot gives.
