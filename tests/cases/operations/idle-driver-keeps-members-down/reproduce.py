"""With a driver that reports only changes, restarts must leave no healthy member down (K52).

`--geltrun=EXECUTABLE` runs the routers on another release.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction, wait_until

DRIVER = '''
import asyncio

import numpy as np

from geltrun.router.data_plane import DataPlane


class IdleDevice(DataPlane):
    """It would report a link's failure or a change of traffic. None occurs."""

    async def run(self, listener):
        await asyncio.Future()


class ReportingDevice(DataPlane):
    async def run(self, listener):
        listener.set_conditions(np.zeros(self.config.network.topology.site_count), ())
        await asyncio.Future()
'''


def run_test(cluster):
    def start_router(site):
        option = f"--data-plane=device:{'ReportingDevice' if IS_CONTROL else 'IdleDevice'}"
        environment = {"PYTHONPATH": str(cluster.root)}
        return cluster.start_command(
            "node", "cluster", f"router-{site}", option, environment=environment
        )

    def read_capacity_gbps():
        if not wait_until(lambda: len(cluster.read_router_states()) == cluster.site_count, 60):
            raise HarnessError("a router does not respond after 60 s")
        return float(cluster.read_router_states()[0].capacity_gbps.sum())

    for argument in sys.argv:
        if argument.startswith("--geltrun="):
            cluster.workspace.program = argument.removeprefix("--geltrun=")
    (cluster.root / "device.py").write_text(DRIVER)
    cluster.has_own_directories = False
    cluster.configure_cluster(cycle_s=10, slice_count=1, options=["--gnmi-reads"])
    routers = [start_router(site) for site in range(cluster.site_count)]
    cluster.start_node("controller-0")
    cluster.sleep_until_cycle(1)
    first_gbps = read_capacity_gbps()
    for site in 0, 1:  # The two ends of AMS-FRA-1 and AMS-FRA-2, one at a time.
        routers[site].terminate()
        routers[site].wait()
        start_router(site)
        read_capacity_gbps()
        time.sleep(5)
    time.sleep(30)
    last_gbps = read_capacity_gbps()
    return (
        last_gbps < 1600,
        "ams has 1600 Gbps of live links 35 s after the restarts",
        f"it has {last_gbps:.0f} Gbps, and had {first_gbps:.0f} Gbps before them",
    )


run_reproduction(run_test, CircuitCluster)
