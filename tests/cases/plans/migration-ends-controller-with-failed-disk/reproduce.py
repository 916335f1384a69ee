"""C32: a running controller whose disk has failed must follow a migration.

Between `migrate prepare` and `migrate commit`, controller-0's file system turns read-only, as ext4
does after an I/O error. With --full it is an XFS file system that fills up instead. With --control
the disk has no fault. With --no-commit the disk has its fault, and the migration is not committed.
The script needs root.
"""

import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.faults import fill_disk
from harness.ring_cluster import RingCluster
from harness.workspace import GELTRUN, IS_CONTROL, run_program, run_reproduction

CONTROLLER = "controller-0"
IS_FULL = "--full" in sys.argv


def run_test(workspace):
    with RingCluster(
        workspace, cycle_s=10, site_count=4, pair_gbps=20, start_delay_s=18
    ) as cluster:
        mount_point = cluster.mount_disk(CONTROLLER, *(("xfs", 300) if IS_FULL else ("ext4", 32)))
        cluster.start_cluster()
        sites = cluster.network.find_slice_routers(0)
        links_path = cluster.root / "scenario" / "links.csv"
        shutil.copytree(links_path.parent, cluster.root / "new-scenario")
        (cluster.root / "new-scenario" / "links.csv").write_text(
            links_path.read_text().replace(",100,", ",400,", 1)
        )
        run_program(
            GELTRUN,
            "provision",
            "new-scenario",
            "new",
            "--from=deployment",
            "--training-samples=20",
            "--workers=1",
            cwd=cluster.root,
        )
        run_program(GELTRUN, "migrate", "prepare", "cluster", "--to=new", cwd=cluster.root)
        if IS_FULL and not IS_CONTROL:
            fill_disk(mount_point)
        elif not IS_CONTROL:
            run_program("mount", "-o", "remount,abort", mount_point)
        cluster.sleep_until_cycle(int(cluster.get_cycle()) + 2.3)
        cluster.print_states(f"exit status {cluster.processes[CONTROLLER].poll()}")
        if "--no-commit" not in sys.argv:
            command = [GELTRUN, "migrate", "commit", "cluster", "--to=new"]
            result = subprocess.run(
                command, capture_output=True, text=True, timeout=200, cwd=cluster.root
            )
            print(
                f"migrate commit exited with {result.returncode}: "
                f"{(result.stdout + result.stderr)[-600:]}"
            )
        cluster.sleep_until_cycle(int(cluster.get_cycle()) + 4.5)
        states = cluster.print_states("end")
        exit_status = cluster.processes[CONTROLLER].poll()
        if exit_status is not None:
            print(cluster.read_output(CONTROLLER).splitlines()[-1])
        kinds = [str(states[site].status.kind) for site in sites]
        return exit_status is not None, (
            f"expected: {CONTROLLER} keeps running; observed: exit status {exit_status}, its "
            f"routers use {kinds}"
        )


run_reproduction(run_test)
