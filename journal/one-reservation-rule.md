# One reservation rule for allowances and shares

## Problem

A controller reserves allowances for its routers, and the owner of an arc reserves shares for the slices. Both take the maximum over the grants that
may still be in use, and add a default once a lease can have ended. Each had its own code for that, 366 lines together.

## Options

Times are from one busy machine. The controller's is one phase of `benchmarks.reservation_table`, on 25,000 arcs. The owner's is one acknowledgment, grant and
policer update for 8 slices and 14 arcs, relative to the two tables in an adjacent run, which took 49 to 60 microseconds.

| Option | Lines | Controller, 25 and 1,000 routers | Peak memory, 1,000 routers | Owner |
| --- | --- | --- | --- | --- |
| Two tables | 366 | 8 and 444 ms | 450 MB | 1.00 |
| One table of `[holder, arc]` with a list of sparse grants | 401 | 4 and 130 ms | 700 MB | 1.28 |
| **One `Reservation` for each group of holders that get the same grants** | 374 | 7 and 266 ms | 850 MB | 1.23 |

The two users differ in one way that decides the design. An owner sends all slices the same grant, and they acknowledge different ones, so it needs a list of dense grants.
A controller sends each router its own plan, and a router acknowledges only the last one, so one merged grant is enough. The single table kept a list for the controller too.
That list grew with every retry to a router with a full disk, and merging would have added more lines.

The chosen class serves an owner as one object of `[slice, arc]`, and a controller as one object of `[arc]` per router. It also made `Allowance.compute_maximum` needless, so the source
has the same size as before. The shared rule is only ten lines. The rest of each module is its own: missing reports and bridge times in one, revisions and recalls in the other.
The controller's dense rows cost memory only far beyond real slices, which have about 30 routers.
