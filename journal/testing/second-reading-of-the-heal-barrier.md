# Second reading of the heal barrier and the group's start

A model that had not written them read `heal_barrier.py`, and the changes of `heal_checks.py` and `synchronization.py` from 41c96333 to fb86f8db. It looked for a link that comes up too early, and for a wait that nothing ends.

- **The barrier only delays a link.** The holds for echoes and probes are computed as before, and each new wait has a deadline that also survives a backward step of the clock.
- **One find.** A router counted as revoked for as long as a generation listed it, also after it had had plans again. If its group was then cut off and it restarted before its neighbours noticed, it admitted nothing for 12.5 s, against 0.5 s before.
  That was shown in a scripted simulation with a group of nine routers, and not on processes.
  It was fixed. A second pass read that fix, the wait of every island of a large group, and the requests of a provisional clock, and found nothing; it ran no script.
- No existing test became weaker: `test_restart_cost.py` only gained tests.

Not examined: the fork server's shared inputs, and any run beside routers of 0.6.0.
