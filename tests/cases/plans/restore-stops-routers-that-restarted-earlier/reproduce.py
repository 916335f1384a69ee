"""The restore of two routers must not stop another slice's routers that restarted long before.

On the line a - b - c - d - e - f, the controller of a, b and c is down. Routers d and e are on one
volume. --control leaves out the restarts of a, b and c. This needs root, for the loop mount.
"""

import shutil
import signal
import sys
import time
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

LINKS = [(*ends, 100, 5) for ends in ("ab", "bc", "cd", "de", "ef")]
PAIRS = [*list_site_pairs("abc"), *list_site_pairs("def")]
RATES_GBPS = {pair: 12 if pair[0] in "af" else 10 for pair in PAIRS}
SCENARIO = NamedScenario(LINKS, RATES_GBPS, cycle_s=30)
HEALTHY_ROUTERS, RESTORED_NODES = "abc", ("router-3", "router-4")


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
        slices = list(map(cluster.get_slice_index, "abcdef"))
        if slices not in ([0] * 3 + [1] * 3, [1] * 3 + [0] * 3):
            raise HarnessError(f"the routers' slices are {slices}")
        cluster.start_cluster()
        cluster.sleep_until(5)
        run_program("fsfreeze", "--freeze", volume)
        shutil.copyfile(image, snapshot)
        run_program("fsfreeze", "--unfreeze", volume)
        cluster.kill_node(f"controller-{slices[0]}")
        for node in () if IS_CONTROL else map(cluster.get_node, HEALTHY_ROUTERS):
            cluster.kill_node(node, signal.SIGTERM)
            cluster.start_node(node)
            time.sleep(4)
        cluster.sleep_until(SCENARIO.cycle_s + 4)
        cluster.measure_admitted_gbps(0, "before the restore:")
        for node in RESTORED_NODES:
            cluster.kill_node(node, signal.SIGTERM)
            time.sleep(4)
        run_program("umount", volume)
        run_program("mount", "-o", "loop", snapshot, volume)
        for node in RESTORED_NODES:
            cluster.start_node(node)
        time.sleep(15)
        cluster.measure_admitted_gbps(0, "15 s after the restore:")
        states = cluster.read_named_states()
    stopped_routers = [e for e in HEALTHY_ROUTERS if not compute_admitted_gbps(states[e])]
    return bool(stopped_routers), "a, b and c admit traffic", f"stopped: {stopped_routers}"


enter_private_namespaces()
run_reproduction(reproduce_bug)
