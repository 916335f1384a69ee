# The cost of provisioning

Every run provisions first, and training is most of that time: one solve per slice and sample.

| `backbone`, 216 samples | wall s | CPU s |
| --- | --- | --- |
| threads, one per slice | 64 | 112 |
| one process | about 25 | about 25 |
| 8 processes, 3 samples per task | 20 | 62 |

All three ran on a busy machine. I expected threads to scale, because the solver's kernels release
the interpreter lock. But a sweep takes 0.3 ms, with numpy calls between sweeps, and the threads
spent 47 s in the kernel passing the lock. Processes get each slice's state with each task, so the
result does not depend on which worker runs it. Halving the sweeps per solve and cutting the samples
to 120 then cost under 0.2 points ([share training](share-training.md)).

Workers take over a second to start, so networks under 10,000 candidate paths use none.

A deployment has one file per node, because `growth` is over 150 MiB, nearly all of it safe plans,
and a router needs one of them. On one router's file of 108 KiB, zstd at level 19 saved 26% and xz
34%, each for 85 ms, or 85 s for all routers. The default level stays.
