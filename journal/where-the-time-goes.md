# Where the time goes

## The question for an idle machine

At full size, which stages take the time of a cycle without faults, and of a region's outage and return? Do the nodes compute, wait for a core, or wait for each other?
The development machine was busy, so the runs need one other machine of 32 cores.
