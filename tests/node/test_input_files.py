"""A node can start again after a power loss that follows the copy of its directory."""

import subprocess
import sys

from geltrun.storage.run_directory import RunManifest, write_json
from tests.router.loopback_cluster import LoopbackCluster

LIST_SYNCED_PATHS = """
import os, pathlib, sys
from geltrun.model.node import NodeId
from geltrun.node.entry import NodeOptions, run_node
from geltrun.node.inventory import read_inventory
from geltrun.storage.run_directory import RunDirectory

os.fsync = lambda descriptor: print(os.readlink(f"/proc/self/fd/{descriptor}"))
directory = RunDirectory(pathlib.Path(sys.argv[1]))
inventory = read_inventory(directory.inventory_path)
run_node(NodeOptions(directory, inventory, NodeId.from_name("router-0")), id, sys.exit)
"""


def test_a_node_syncs_its_files_before_it_serves(tmp_path):
    cluster = LoopbackCluster(tmp_path, [])
    cluster.directory.write_manifest(RunManifest(cluster.settings, 1, False))
    write_json(cluster._inventory, cluster.directory.inventory_path)
    output = subprocess.check_output([sys.executable, "-c", LIST_SYNCED_PATHS, tmp_path], text=True)
    patterns = "*.json", "certificates/router-0.*", "deployment/router-0*", "deployment/*.json"
    expected = {str(path) for each in (*patterns, "deployment") for path in tmp_path.glob(each)}
    assert len(expected) == 7
    assert expected <= set(output.splitlines())
