"""A router moves to another machine after retention has deleted some of its log segments.

Its logs are concatenated in time order (O15). It takes about 6 minutes, to fill 1 MiB of log.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import HOST_A, HOST_B, MachineCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction


def get_segment_index(path):
    return int(path.suffix[1:]) if path.suffix != ".events" else 0


def test_concatenated_log(cluster):
    cluster.configure(
        {"router-1": HOST_B},
        cycle_s=1,
        row_gbps=[60] * 18000,
        noise=0.3,
        settings="cycle_s = 4500\n",
        options=["--cycles", 2],
    )
    cluster.start_machine(HOST_A)
    cluster.start_machine(HOST_B, "--retained-log-mib", 1)
    log_directory, old_directory = (
        cluster.get_machine_directory(HOST_B) / "logs",
        cluster.root / "old",
    )
    require_condition(
        (log_directory / "router-1.events.17").exists, 600, "retention deletes a segment"
    )
    cluster.stop_machine(HOST_B)
    log_directory.rename(
        old_directory
    )  # The next machine has the store and the address, but no log.
    cluster.start_machine(HOST_B)
    require_condition(
        lambda: not cluster.read_json("status")["unreachable_nodes"], 60, "router-1 responds"
    )
    cluster.sleep_until_cycle(cluster.get_cycle() + 3)
    for host in cluster.machines:
        cluster.stop_machine(host)
    cluster.collect_logs()
    old_paths = sorted(old_directory.glob("router-1.events*"), key=get_segment_index)
    path = cluster.directory / "logs" / "router-1.events"
    if IS_CONTROL:  # The same records, with the old segments kept as files.
        path.rename(f"{path}.{get_segment_index(old_paths[-1]) + 1}")
        for old_path in old_paths:
            shutil.copy(old_path, path.parent)
    else:
        path.write_bytes(b"".join(each.read_bytes() for each in [*old_paths, path]))
    output = cluster.run_operator_command("verify", expected_statuses=(0, 1)).stdout
    print(output)
    [verdict] = [
        " ".join(line.split()) for line in output.splitlines() if line.startswith("durability")
    ]
    has_gap = "missing from the logs of router-1" in output
    return "violated" in verdict or not has_gap, (
        f"expected durability not violated, and a gap in the log; observed {verdict!r}, gap "
        f"reported: {has_gap}"
    )


run_reproduction(test_concatenated_log, MachineCluster)
