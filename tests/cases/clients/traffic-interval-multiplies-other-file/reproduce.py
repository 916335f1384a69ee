"""The option that `import` demands for --history does not change the rates of --traffic.

The traffic has a poll per minute. The history is a short flow export with bins of 5 minutes, for
which the command asks for an interval. With --control it has every bin, and needs no option.
"""

import re
import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import write_links
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

START_S, RATE_GBPS = 1_767_600_000, 10
HISTORY_BINS = range(14) if IS_CONTROL else (0, 3, 6, 10, 13)


def write_rates(path, times_s):
    rows = [f"{time_s},a,b,{RATE_GBPS}\n" for time_s in times_s]
    path.write_text("time,source,target,rate_gbps\n" + "".join(rows))


def check_promise(workspace):
    write_links(workspace.root / "links.csv", [("a", "b", 100)])
    write_rates(workspace.root / "history.csv", [START_S - 86_400 + 300 * i for i in HISTORY_BINS])
    write_rates(workspace.root / "traffic.csv", range(START_S, START_S + 3600, 60))
    arguments = "import", "links.csv", "out", "--traffic", "traffic.csv", "--history", "history.csv"
    result = workspace.run_geltrun(*arguments, check=False)
    print_log(result.stderr)
    if result.returncode:
        if not (advice := re.search(r"(--[a-z-]+) 300", result.stderr)):
            raise HarnessError(f"the error names no option: {result.stderr}")
        result = workspace.run_geltrun(*arguments, advice[1], 300, check=False)
        print_log(result.stderr)
        if result.returncode:
            return True, "the files cannot be imported with the option that the error names"
    rate_gbps = np.load(workspace.root / "out/traffic.npz")["rate_gbps"].mean()
    return abs(rate_gbps - RATE_GBPS) > 0.1, f"expected {RATE_GBPS} Gbps; observed {rate_gbps:g}"


run_reproduction(check_promise)
