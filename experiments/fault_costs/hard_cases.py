"""Run one hard case with `experiments.fault_costs`. Each is sized for 10 cores.

    taskset -c 0-9 python -m experiments.fault_costs.hard_cases CASE GELTRUN SEED OUTPUT [OPTION...]

An OPTION of `experiments.fault_costs` overrides the case's own. A fixture directory can serve only
cases of the same network. journal/hard-cases.md records what breaks in each.
"""

import os
import shlex
import sys

SHORT_CYCLES = "--cycle-seconds 15 --warm-up-seconds 17 --start-delay 15"
LONG_CYCLES = "--cycle-seconds 30 --warm-up-seconds 32 --start-delay 30 --poll-interval 10"
HARD_CASES = {
    "double-load": f"{SHORT_CYCLES} --generate-options '--load 2' --faults region-outage:28",
    "300-routers": f"{LONG_CYCLES} --preset fleet --generate-options '--routers 300'"
    " --faults region-outage:58",
    "300-routers-double-load": f"{LONG_CYCLES} --preset fleet"
    " --generate-options '--routers 300 --load 2' --faults idle:28",
    "1000-routers": "--preset fleet --cycle-seconds 60 --warm-up-seconds 60 --start-delay 90"
    " --poll-interval 30 --faults idle:60",
    "flapping-routers": f"{SHORT_CYCLES} --faults router-flap:1 router-flap:27",
    "slow-disks": "--cycle-seconds 10 --warm-up-seconds 22 --start-delay 20 --save-delay 1"
    " --faults region-outage:38",
    # Two cores of other load, and then two minutes to see whether a collapse outlasts its cause.
    "lasting-collapse": f"{LONG_CYCLES} --standbys --busy-processes 2"
    " --faults router-flap:1 region-pause:117",
}


def main() -> None:
    if len(sys.argv) < 5 or sys.argv[1] not in HARD_CASES:
        sys.exit(f"{__doc__}\nCASE is one of {', '.join(HARD_CASES)}")
    arguments = [*sys.argv[2:5], *shlex.split(HARD_CASES[sys.argv[1]]), *sys.argv[5:]]
    os.execv(sys.executable, [sys.executable, "-m", "experiments.fault_costs", *arguments])


if __name__ == "__main__":
    main()
