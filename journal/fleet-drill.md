# The drill of 1,000 routers

`python -m experiments.large_cluster` prepares nine cycles of 60 s of `fleet` with classes and standbys.

## On one machine

At 887d9316, seed 9301, as 1,024 processes on 32 cores, the machine is saturated from the first fault on.

## The question for more machines

One machine cannot tell whether the late rollouts come from its lack of CPU time or from the protocol. It also has no real round trips, no TLS
and no real power loss. So: with enough CPU time, does the drill keep the promises, and where does each process spend its time?
The smallest cluster that should answer it has six times the cores: 24 machines of 8 cores for the routers.

The second rehearsal, on 53 machines, showed controllers that stall for 10 to 30 s. A third, of the same size, asks whether their fixes end that.
