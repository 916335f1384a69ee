"""Circuits, migrations and an added router in a network with several routers per site."""

import time

import numpy as np
import pytest

from geltrun.model.alignment import Alignment
from geltrun.model.errors import InputError
from geltrun.model.events import ConditionsApplied
from geltrun.model.migration import check_compatible
from geltrun.ops.formats.topology_csv import read_topology
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory
from tests.commands import list_events, read_view, run_command, wait_until
from tests.ops.operations.separate_nodes import start_separate_nodes, verify_collected_logs
from tests.ops.operations.test_added_site import run_step

LINKS = ["a,b,400,1,ab", "b,c,400,1,bc", "c,a,400,1,ca"]
SIBLING_LINKS = ["b,b2,400,0.1,bb", "b2,c,400,1,b2c"]
# The added router is listed first, so the export's indexes are not the deployment's.
ADDED_LINKS = ["a2,a,400,0.1,aa", "a2,b,400,1,a2b"]
PAIR_GBPS = 30.0


def write_scenario_files(directory, routers, links):
    """Each router belongs to the site of its first letter. Without any there is no routers.csv."""
    directory.mkdir()
    (directory / "sites.csv").write_text("site\na\nb\nc\n")
    if routers:
        rows = [f"{name},{name[0]}" for name in routers]
        (directory / "routers.csv").write_text("\n".join(["router,site", *rows]))
    header = "source,target,capacity_gbps,latency_ms,circuit_id"
    (directory / "links.csv").write_text("\n".join([header, *links]))
    (directory / "scenario.toml").write_text("slice_count = 2")
    arrays = {"source": list("aabbcc"), "target": list("bcacab"), "start_time": 0}
    for name, row_count in ("traffic.npz", 200), ("history.npz", 4):
        rate_gbps = np.full((row_count, 6), PAIR_GBPS)
        np.savez(directory / name, rate_gbps=rate_gbps, interval_s=300, **arrays)
    return directory


def provision_both(root, has_routers, added_links=ADDED_LINKS):
    routers, links = ["a", "b", "c"], LINKS
    if has_routers:
        routers, links = ["b2", *routers], LINKS + SIBLING_LINKS
    write_scenario_files(root / "scenario", routers if has_routers else [], links)
    write_scenario_files(root / "export", ["a2", *reversed(routers)], added_links + links)
    assert run_command("provision", root / "scenario", root / "old") == 0
    assert run_command("provision", root / "export", root / "new", "--from", root / "old") == 0
    return read_network(root / "old"), read_network(root / "new")


def test_an_added_router_follows_the_deployed_ones_and_joins_the_slice_of_its_site(tmp_path):
    old, new = provision_both(tmp_path, has_routers=True)
    assert new.topology.router_names == ("b2", "a", "b", "c", "a2")
    assert new.router_slice.tolist() == [*old.router_slice, old.router_slice[1]]
    check_compatible(old, new)
    assert run_command("provision", tmp_path / "export", tmp_path / "unaligned") == 0
    with pytest.raises(InputError, match="routers differ"):
        check_compatible(old, read_network(tmp_path / "unaligned"))


def test_a_deployed_router_can_neither_leave_nor_change_its_site(tmp_path):
    deployed = write_scenario_files(tmp_path / "deployed", ["a", "b", "b2", "c"], LINKS)
    export = write_scenario_files(tmp_path / "export", ["a", "b", "c"], LINKS)
    with pytest.raises(InputError, match="router 'b2' is in the deployment, but not"):
        Alignment.from_topologies(read_topology(deployed), read_topology(export))
    (export / "routers.csv").write_text("router,site\na,a\nb,b\nb2,c\nc,c")
    with pytest.raises(InputError, match="router 'b2' is at site 'c'; expected 'b'"):
        Alignment.from_topologies(read_topology(deployed), read_topology(export))


def test_a_router_whose_links_cannot_carry_its_part_is_refused(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    provision_both(tmp_path, has_routers=True, added_links=["a2,b,1,1,a2b"])
    with start_separate_nodes(tmp_path, "new"):
        assert run_step("prepare", "new", "--inventory", "new.csv") == 2
    assert "this would lose 16.11% of all traffic" in capsys.readouterr().err


@pytest.mark.parametrize("has_routers", [True, False])
def test_a_router_is_added_takes_its_part_and_is_removed(
    tmp_path, monkeypatch, capsys, has_routers
):
    def read_offered(name):
        return read_view(capsys, "show", "cluster", "router", name)["offered_gbps"]

    def wait_for_delivery():
        cluster.wait_for_plans()
        wait_until(lambda: cluster.sum_delivered() > 0.99 * 6 * PAIR_GBPS, 60)

    monkeypatch.chdir(tmp_path)
    old, _ = provision_both(tmp_path, has_routers)
    added_router = f"router-{old.topology.router_count}"
    with start_separate_nodes(tmp_path, "new") as cluster:
        assert run_step("prepare", "new", "--inventory", "new.csv") == 0
        assert "Predicted loss: none" in capsys.readouterr().out
        assert run_step("commit", "new") == 0
        cluster.start_node(added_router)
        wait_until(lambda: list_events(tmp_path / added_router, added_router, ConditionsApplied))
        wait_until(lambda: read_offered("a2") == pytest.approx(PAIR_GBPS), 60)
        wait_for_delivery()
        assert run_step("finish", "new") == 0

        options = "--capacity-gbps", 100, "--latency-ms", 1
        assert run_command("circuit", "add", "cluster", "a2c", "a2", "c", *options) == 0
        assert run_command("circuit", "retire", "cluster", "a2b") == 0
        settings = RunDirectory(tmp_path / "cluster").read_manifest().settings
        first_cycle = settings.get_cycle(time.time())
        cluster.restart_nodes()
        wait_for_delivery()
        # A router that starts before its replayer is offered nothing meanwhile.
        restart_cycles = range(first_cycle, settings.get_cycle(time.time()) + 1)
        assert read_offered("a") == pytest.approx(PAIR_GBPS)

        assert run_step("prepare", "cluster/deployment") == 0
        cluster.stop_nodes(added_router)
        for step in "commit", "finish":
            assert run_step(step, "cluster/deployment") == 0
            wait_for_delivery()
        assert read_offered("a") == pytest.approx(2 * PAIR_GBPS)
    checks = verify_collected_logs(tmp_path)
    assert [checks.promises[name].status for name in ("overload", "durability")] == ["held"] * 2
    offered_gbps = [each.offered_gbps for each in checks.cycles if each.cycle not in restart_cycles]
    assert offered_gbps == pytest.approx([6 * PAIR_GBPS] * len(offered_gbps))
    assert run_command("report", "cluster") in (0, 1)
    assert run_command("status", "cluster", "--cycle", len(checks.cycles) - 2) == 0
