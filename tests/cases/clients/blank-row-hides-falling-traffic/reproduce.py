"""A pair's traffic follows its active router after the rates of its other router become blank.

With --control the other router's rates are 0, not blank.
"""

import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import write_links
from harness.workspace import IS_CONTROL, print_log, run_reproduction

POLL_COUNT = 288


def check_promise(workspace):
    write_links(workspace.root / "links.csv", [("a", "b", 100)])
    expected_gbps = 50 + 40 * np.cos(2 * np.pi * np.arange(POLL_COUNT) / POLL_COUNT)
    lines = ["time,router,source,target,rate_gbps"]
    for index, rate_gbps in enumerate(expected_gbps):
        time_s = 1_700_000_000 + 300 * index
        standby_cell = "0" if index < 3 or IS_CONTROL else ""
        lines += [f"{time_s},a1,a,b,{rate_gbps:.3f}", f"{time_s},a2,a,b,{standby_cell}"]
    (workspace.root / "traffic.csv").write_text("\n".join(lines) + "\n")
    result = workspace.run_geltrun("import", "links.csv", "scenario", "--traffic", "traffic.csv")
    print_log(result.stderr)
    observed_gbps = np.load(workspace.root / "scenario/traffic.npz")["rate_gbps"].sum(axis=1)
    return np.abs(observed_gbps - expected_gbps).max() > 1, (
        f"expected a minimum of {expected_gbps.min():.1f} and a mean of {expected_gbps.mean():.1f}"
        f" Gbps; observed {observed_gbps.min():.1f} and {observed_gbps.mean():.1f}"
    )


run_reproduction(check_promise)
