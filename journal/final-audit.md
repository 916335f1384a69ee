# The final audit of 0.6.0

A model that wrote none of the product listed the promises of the brief and the manual, recorded what clients sent and received while nodes failed at peak load, and checked the record against each promise.
All judgments are that model's. Each row is a single run on processes, on three or four cores of a busy machine. Every run is listed, and none was repeated to get a better result.

The first round ran on 281b5123 to 41731e72, so that findings could be fixed. The second ran on **e9775738** with new seeds.

## Method

    python -m experiments.promises.stored_data write RELEASE_VIRTUAL_ENVIRONMENT STORED --seed 2401    # for each release
    experiments/promises/run_all.sh OUTPUT_DIRECTORY 2201 GELTRUN_0_5_PROGRAM 0-3 4-6 STORED...

A client polls every router and controller four or five times a second, and records each operator's command and each fault. The networks have 20 sites, 24 routers, 4 slices and three classes.
Each has two policies, between which it migrates. They have soft and hard ceilings, exclusions of links and of a site by class and pair, and latency bounds.
The client resolves the rules itself, and computes the optimum under them with HiGHS. `geltrun verify` judges the same run from the nodes' logs.

The earlier tools assumed one router per site and no policy. After their extension, `experiments.promises.mutations` planted 39 bugs in a record. The checks found all 36 that had cases there.
Those for clock steps, long share outages and the throughput after a drill had none.

## Findings

| Finding | State |
| --- | --- |
| `drain --router` returned while safe plans still ended at that router: 19 Gbps of one router's traffic. `verify` did not look at the ends of paths | Fixed. The command now waits, and `verify` checks the ends of a controller's plans |
| When a partition healed, backup policies sent up to 480 Gbps to a drained router until the next plan | Fixed in 9efdbe50 |
| In a partition, a standby that had just taken over sent two plans that ended at a drained router: 350 Gbps per headend for 11 s (seed 1604, 180 s). Only the classes with an exclusion did so | **Open.** Neither a simulated takeover nor a new planner on the same network reproduces it |
| `verify` reports a lost write if a router loses its disk while its wall clock is before cycle 0 | **Open,** with an expected failure. The router itself admits nothing then |
| The baseline of `shadow` ignores the policy, and so beat geltrun under a hard ceiling (81.6% against 79.6%) | The guide now says so |
| Measured loads exceeded a hard ceiling in 1% of polls, as was known | Fixed in a0b48a6b; no poll of the second round did |
| A warning about NaN with a rogue controller; a traceback when a caller died | Fixed |
