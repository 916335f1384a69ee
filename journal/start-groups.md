# Starting a machine's routers together

**Not merged.** Commit c1ce8338 has the change as `experiments/pending/start-groups.diff`. [What replaced it](flooding-tree.md#a-restart-of-all-routers).

When all 180 routers of `backbone` restart on 10 cores, they start over 1.6 to 7 s. The first ones find their neighbours missing, and flood the failure and the return of each link.
The change makes a supervisor hold each loaded router until the others that are loading have loaded, for at most 4 s.

In one run (seed 8123, a busy machine), the first router started at 2.7 s and half of them by 3.3 s, and throughput stayed at 99% from 36.9 s. Without the change,
but with a longer start in the routers themselves, it did so from 35.4 s. So no gain was shown. One router started only after 26 s, and a supervisor test
failed in one of two runs. Neither was traced.
