"""`verify` runs on a running cluster whose retention has begun to delete log segments.

It takes about 7 minutes, most of them to fill the smallest retention, 1 MiB.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import HOST_A, MachineCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction

MAX_RUN_COUNT = 8 if IS_CONTROL else 40


def test_verify_during_rotation(cluster):
    cluster.configure(
        cycle_s=1,
        row_gbps=[60] * 18000,
        noise=0.3,
        settings="cycle_s = 4500\n",
        options=["--cycles", 2],
    )
    cluster.start_machines("--retained-log-mib", 1)
    directory = cluster.get_machine_directory(HOST_A)
    require_condition(
        lambda: len(list(directory.glob("logs/router-*.events.17"))) > 3, 600, "deletion begins"
    )
    if IS_CONTROL:  # The same rotated logs, with no deletion while they are read.
        cluster.stop_machine(HOST_A)
    for index in range(MAX_RUN_COUNT):
        result = cluster.run_geltrun("verify", directory, expected_statuses=None)
        if result.returncode not in (0, 1):
            error = f"exit {result.returncode} in run {index + 1}: {result.stderr.splitlines()[-1]}"
            return True, f"expected verdicts from every run of verify; observed {error}"
    return (
        False,
        f"expected verdicts from every run of verify; observed them in all {MAX_RUN_COUNT}",
    )


run_reproduction(test_verify_during_rotation, MachineCluster)
