# Drawing the slices

## The problem

Sites of one slice lend each other unused capacity every cycle; sites of different slices never
can. So the partition affects throughput as well as the reach of a fault. The tables use the harness
and notation of [share training](share-training.md), with shares trained for each partition.

## Connected or scattered

I expected scattered slices to win, because they rise and fall together less. They do win when a
region shifts or a trunk fails, since the change is spread over all slices. They lose more
elsewhere, because every arc is then divided among all slices.

`backbone`:

| variant | peak 1.3 | drift 1.3 | sites 1.3 | region 1.3 | slices 1.0 | slices 1.3 | failures 1.0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| default | 98.2 / 100.1 | 96.4 / 98.6 | 96.4 / 98.4 | 97.5 / 98.8 | 95.8 / 96.3 | 93.3 / 95.9 | 99.3 / 99.8 |
| minimum-cut-slices | 98.3 / 100.3 | 96.4 / 98.5 | 96.7 / 98.8 | 97.4 / 98.6 | 95.9 / 96.4 | 93.5 / 96.3 | 99.3 / 99.9 |
| scattered-slices | 97.9 / 99.8 | 95.0 / 96.9 | 96.0 / 98.2 | 97.9 / 99.2 | 95.4 / 95.7 | 91.2 / 93.2 | 99.5 / 99.9 |

`longhaul`:

| variant | peak 1.3 | drift 1.3 | sites 1.3 | region 1.3 | slices 1.0 | slices 1.3 | failures 1.0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| default | 98.8 / 99.4 | 96.4 / 97.5 | 97.0 / 97.5 | 97.7 / 98.7 | 97.0 / 96.6 | 93.7 / 94.8 | 93.7 / 93.1 |
| minimum-cut-slices | 98.7 / 99.3 | 96.1 / 96.7 | 97.0 / 97.3 | 97.8 / 98.8 | 96.9 / 96.7 | 93.1 / 94.0 | 93.9 / 93.3 |
| scattered-slices | 99.1 / 99.6 | 96.1 / 96.8 | 96.3 / 96.8 | 98.3 / 98.8 | 96.8 / 96.3 | 93.0 / 93.7 | 95.8 / 95.6 |

Connected slices stay: they win most cases, and a controller can reach its routers without crossing
another slice. The default groups sites whose reference flows use the same arcs. Minimizing the
capacity of the cut is as good on `backbone` and up to 0.8 worse on `longhaul`. Connected slices
stretched as far apart as possible lost 1.2 on `backbone`'s slice shifts and gained 0.4 on its region
shifts.

## The search

Each cell is the part of the affinity inside slices, and the largest slice over an even part.

| search | `backbone` | `longhaul` | rf1755 |
| --- | --- | --- | --- |
| growth and greedy moves, best of 16 | 0.265, 1.01 | 0.381, 1.02 | 0.311, 1.07 |
| annealing single sites, best of 8 | 0.338, 1.01 | 0.379, 1.01 | 0.321, 1.25, one disconnected |
| annealing, with a cut vertex's dependent sites | 0.337, 1.01 | 0.386, 1.02 | 0.319, 1.05 |

Greedy moves stop at once under a tight balance, since nearly any move breaks it. Annealing with a
rising balance penalty gained about 1 point on `backbone`'s slice shifts (92.2 to 93.4 at load 1.3,
together with the change of affinity). On sparse maps most boundary sites are cut vertices, so it
stalled until a move took the dependent sites along.

## Choosing by measured throughput

Eight annealing seeds on `longhaul`, each trained and measured, ranged from 96.5 to 96.8 in the mean
over all cases. On Abilene all seeds gave one partition. Selecting by simulation would multiply the
provisioning time for about 0.1, so the annealer's own cost decides.
