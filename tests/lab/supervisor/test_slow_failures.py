"""A supervisor whose nodes all fail exits, however long their first starts take."""

import asyncio
import time

import pytest

from geltrun.lab.supervisor import machine
from geltrun.model.errors import RunError
from geltrun.node.entry import NodeOptions
from geltrun.storage.run_directory import RunManifest
from tests.router.loopback_cluster import NODES, LoopbackCluster, run_in_event_loop


@run_in_event_loop
async def test_a_supervisor_exits_if_its_nodes_fail_after_the_first_list(tmp_path, monkeypatch):
    def fail_after_delay(_):
        time.sleep(0.5)
        raise RunError("a process is already running there")

    monkeypatch.setattr(machine, "FIRST_LIST_TIMEOUT_S", 0.01)
    monkeypatch.setattr(machine, "_claim_node", fail_after_delay)
    cluster = LoopbackCluster(tmp_path, [])
    cluster.directory.write_manifest(RunManifest(cluster.settings, 1, False))
    cluster.directory.write_faults(())
    nodes = [NodeOptions(cluster.directory, cluster._inventory, node) for node in NODES[:2]]
    with pytest.raises(RunError, match="already running"):
        async with machine.supervise_nodes(nodes, "supervisor-test"):
            await asyncio.sleep(20)
