"""B2, C59: a router resumes an old plan after a volume's snapshot is restored without a reboot.

Routers a and b are on one volume, at the end of the line a - b - c - d. Router c keeps running, and
tells b of the lost write. --control also gives both routers a new boot ID, as a reboot would.
This needs root, for the loop mount.
"""

import shutil
import signal
import sys
import time
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_admitted_gbps
from harness.named_cluster import NamedCluster, NamedScenario
from harness.scenario_files import list_site_pairs
from harness.workspace import (
    IS_CONTROL,
    HarnessError,
    enter_private_namespaces,
    run_program,
    run_reproduction,
)

LINKS = [(*ends, 100, 5) for ends in ("ab", "bc", "cd")]
RATES_GBPS = dict.fromkeys(list_site_pairs("abcd"), 10)
SCENARIO = NamedScenario(LINKS, RATES_GBPS, slice_count=1, cycle_s=20)
RESTORED_NODES = "router-0", "router-1"


class VolumeCluster(NamedCluster):
    def get_node_directory(self, node):
        return self.root / ("volume" if node in RESTORED_NODES else "machines") / node


def reproduce_bug(workspace):
    image, snapshot, volume = (workspace.root / e for e in ("disk.img", "old.img", "volume"))
    volume.mkdir()
    run_program("truncate", "--size=64M", image)
    run_program("mkfs.ext4", "-q", "-I", "256", image)
    run_program("mount", "-o", "loop", image, volume)
    workspace.cleanup_callbacks.append(lambda: run_program("umount", "--lazy", volume))
    with VolumeCluster(workspace, SCENARIO) as cluster:
        cluster.start_cluster()
        cluster.sleep_until(8)
        run_program("fsfreeze", "--freeze", volume)
        shutil.copyfile(image, snapshot)
        run_program("fsfreeze", "--unfreeze", volume)
        old_version = cluster.read_named_states()["a"].status.version
        cluster.sleep_until(SCENARIO.cycle_s + 6)
        cluster.kill_node("controller-0")
        time.sleep(2)
        if (version := cluster.read_named_states()["a"].status.version) <= old_version:
            raise HarnessError("router a has had no plan since the snapshot")
        for node in RESTORED_NODES:
            cluster.kill_node(node, signal.SIGTERM)
        run_program("umount", volume)
        run_program("mount", "-o", "loop", snapshot, volume)
        if IS_CONTROL:
            path = workspace.root / workspace.write_file("boot_id", f"{uuid.uuid4()}\n")
            run_program("mount", "--bind", path, "/proc/sys/kernel/random/boot_id")
        cluster.start_nodes(excluded=["controller-0"])
        time.sleep(15)
        cluster.measure_admitted_gbps(0, "15 s after the restore:")
        states = cluster.read_named_states()
    if states["b"].status.kind != "empty":
        raise HarnessError("router b has not detected the restore")
    status, admitted_gbps = states["a"].status, compute_admitted_gbps(states["a"])
    return (
        status.version < version and admitted_gbps > 0,
        f"router a admits nothing by a plan older than version {version}",
        f"{admitted_gbps:.0f} Gbps in state {status.kind}, with version {status.version}",
    )


enter_private_namespaces()
run_reproduction(reproduce_bug)
