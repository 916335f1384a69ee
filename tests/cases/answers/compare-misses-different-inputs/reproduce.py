"""`web --compare` on two runs whose scenarios differ in controllers_per_slice."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import MachineCluster, write_scenario
from harness.workspace import IS_CONTROL, require_condition, run_reproduction

EVENT = '[[events]]\nkind = "controller_kill"\nslice = 0\nstart_cycle = 1\n'


def test_compared_inputs(cluster):
    root = cluster.root
    for name, count in ("first", 1), ("second", 1 if IS_CONTROL else 2):
        write_scenario(
            root / name, [80] * 6, f"controllers_per_slice = {count}\n{EVENT}", noise=0.4
        )
        if name == "first":
            cluster.run_geltrun(
                "provision", root / name, root / "deployment", "--training-samples", 8
            )
        cluster.run_geltrun(
            "simulate",
            root / name,
            "--deployment",
            root / "deployment",
            "--output",
            root / f"{name}-run",
            expected_statuses=(0, 1),
        )
    cluster.start_web(root / "first-run", "--compare", root / "second-run")
    runs = require_condition(lambda: cluster.fetch_page_state()["context"], 60, "figures")[
        "compared_runs"
    ]
    # The page says "Runs with different inputs" only if these digests differ.
    is_reported = runs[0]["input_digests"] != runs[1]["input_digests"]
    rates_gbps = [round(run["report"]["delivered_gbps"]) for run in runs]
    return is_reported == IS_CONTROL, (
        f"different inputs reported: expected {not IS_CONTROL}; observed {is_reported},"
        f" for runs that deliver {rates_gbps} Gbps"
    )


run_reproduction(test_compared_inputs, MachineCluster)
