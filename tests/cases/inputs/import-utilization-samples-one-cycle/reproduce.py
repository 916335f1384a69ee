"""import --utilization must scale the median cycle, also with 30,000 pairs."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from harness.workspace import IS_CONTROL, run_checks


def check_median(workspace):
    """A star, so each link's load is the sum of its site's traffic. A day with its peak at noon."""
    names = np.array([f"site-{index}" for index in range(40 if IS_CONTROL else 174)])
    workspace.write_csv(
        "links.csv",
        "source,target,capacity_gbps,latency_ms",
        [("hub", name, 400, 1) for name in names],
    )
    source, target = np.nonzero(~np.eye(len(names), dtype=bool))
    hourly_factor = 1 - 0.5 * np.cos(2 * np.pi * np.arange(24) / 24)
    np.savez(
        workspace.root / "day.npz",
        source=names[source],
        target=names[target],
        rate_gbps=np.outer(hourly_factor, np.ones(len(source))),
        start_time=1767571200,
        interval_s=3600,
    )
    workspace.run_geltrun(
        "import", "links.csv", "scenario", "--traffic", "day.npz", "--utilization", 0.8
    )
    arrays = np.load(workspace.root / "scenario/traffic.npz")
    median = np.median(arrays["rate_gbps"][:, arrays["source"] == names[0]].sum(axis=1)) / 400
    return abs(
        median - 0.8
    ) < 0.06, f"{len(source):,} pairs: expected a median utilization of 80%; observed {median:.1%}"


run_checks(check_median)
