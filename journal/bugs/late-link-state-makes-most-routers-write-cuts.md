# Late link state made hundreds of routers write cuts

**Found by.** The logs of a region's outage and return on `fleet`, with 1,000 routers on 32 cores.

**How it showed.** The outage had 249 cuts instead of one, and the return about 100 by islands of a few routers. All routers were on the floor of some arcs for most of a minute, and flooded requests for copies.

**Cause.** The n-th router writes a cut 2 log₂ n s after the first, but counted from the first unreachable router. If the rest of the failure took 16 s to arrive, most routers were due together.
A minority's relay wrote its cut after 1.5 s of quiet, or 6 s under overload, although its links were about to come up.

**Fix.** The delay counts from the last change of the reachable routers, and is four times as long under overload. An overloaded minority, or one of a large group, writes its cut only at the floor's deadline of 14 s.

**Cost.** A real minority that starts while it is short of CPU time stays on the floor for 15.5 s instead of 7.5 s. The first version had no deadline, which a second reader found: 45 s.

**Test.** `test_a_later_writer_of_a_cut_counts_its_delay_from_the_last_failure`, `test_an_overloaded_minority_writes_its_cut_later` and `test_an_overloaded_minority_leaves_the_floor_by_a_cut_four_times_as_late`.
