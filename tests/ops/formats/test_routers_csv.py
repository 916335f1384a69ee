"""Scenarios with several routers per site, and the events that name routers."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.codec import compute_digest
from geltrun.model.errors import InputError
from geltrun.model.ingress import find_routers_in_service
from geltrun.model.scenario import Fault, FaultKind
from geltrun.ops.formats.scenario import read_scenario, write_scenario

ROUTERS = "router,site\na1,a\nb1,b\na2,a\n"
LINKS = "source,target,capacity_gbps,latency_ms\na1,b1,10,1\na2,a1,10,0\n"
RESTART = '[[events]]\nkind = "router_restart"\nstart_cycle = 1\n'


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "sites.csv").write_text("site,latitude,longitude\na,1,2\nb,,\n")
    (tmp_path / "routers.csv").write_text(ROUTERS)
    (tmp_path / "links.csv").write_text(LINKS)
    for name in "traffic.npz", "history.npz":
        pairs = {"source": ["a"], "target": ["b"], "rate_gbps": [[1.0]]}
        np.savez(tmp_path / name, **pairs, start_time=0, interval_s=300)
    return tmp_path


@pytest.mark.parametrize(
    "text",
    [
        ROUTERS,
        "\ufeffRouters\r\n\r\nSite;Device;Model\r\na;a1;x\r\nb ; b1;y\r\n;;\r\na;a2;x\r\n",
    ],
)
def test_links_join_routers_and_traffic_joins_sites(directory, text):
    (directory / "routers.csv").write_text(text, newline="")
    scenario = read_scenario(directory)
    topology = scenario.topology
    assert (topology.site_names, topology.router_names) == (("a", "b"), ("a1", "b1", "a2"))
    assert topology.router_site.tolist() == [0, 1, 0]
    assert topology.get_link_routers(1) == ("a2", "a1")
    assert (scenario.traffic.source.tolist(), scenario.slice_count) == ([0], 2)


@pytest.mark.parametrize(
    ("name", "text", "expected"),
    [
        ("routers.csv", ROUTERS + "a1,b\n", r"routers.csv, row 5: router is 'a1'; .* no earlier"),
        ("routers.csv", ROUTERS + "c1,c\n", r"routers.csv, row 5: site is 'c'"),
        ("routers.csv", ROUTERS + ",a\n", r"routers.csv, row 5: router is ''"),
        ("routers.csv", "router,site\na1,a\n", r"sites.csv, row 3: site is 'b'; .* routers.csv"),
        ("routers.csv", "", "expected a header row with router,site"),
        ("links.csv", LINKS + "a,b1,1,1\n", r"links.csv, row 4: source is 'a'; expected a router"),
        ("scenario.toml", RESTART + 'router = "a"', "event 1: router is 'a'"),
        ("scenario.toml", RESTART + 'site = "a1"', "event 1: site is 'a1'"),
        ("scenario.toml", RESTART, "requires the key site or router"),
        ("scenario.toml", RESTART + 'site = "a"\nrouter = "a1"', "both site and router"),
        ("scenario.toml", RESTART + 'site = "a"\nend_cycle = 2\nduration_s = 1', "both end_cycle"),
        ("scenario.toml", RESTART + 'site = "a"\nduration_s = -1', "duration_s is -1"),
    ],
)
def test_error_names_the_row_and_the_value(directory, name, text, expected):
    (directory / name).write_text(text)
    with pytest.raises(InputError, match=expected):
        read_scenario(directory)


@pytest.mark.parametrize(("target", "expected"), [('site = "a"', [0, 2]), ('router = "a2"', [2])])
def test_event_affects_a_router_or_all_routers_of_a_site(directory, target, expected):
    (directory / "scenario.toml").write_text(RESTART + target)
    assert [fault.target for fault in read_scenario(directory).faults] == expected


@pytest.mark.parametrize(("duration_s", "expected"), [(20, (1, 270)), (50, (2, 0)), (400, (3, 50))])
def test_duration_counts_from_the_offset(directory, duration_s, expected):
    text = f'{RESTART}router = "a1"\noffset_s = 250\nduration_s = {duration_s}'
    (directory / "scenario.toml").write_text(text)
    (fault,) = read_scenario(directory).faults
    assert fault.end == expected
    assert fault.is_active(1, 250)
    assert not fault.is_active(*expected)


def test_round_trip_preserves_routers_and_durations(tmp_path):
    scenario = generate_scenario("demo", router_count=20)
    fault = Fault(FaultKind.ROUTER_POWER_LOSS, 19, 1, 2, offset_s=200.0, end_offset_s=30.0)
    scenario = replace(scenario, faults=(*scenario.faults, fault))
    write_scenario(scenario, tmp_path)
    assert compute_digest(read_scenario(tmp_path)) == compute_digest(scenario)


def test_replacement_without_routers_removes_routers_csv(tmp_path):
    write_scenario(generate_scenario("demo", router_count=20), tmp_path)
    write_scenario(generate_scenario("demo", router_count=14), tmp_path)
    assert not read_scenario(tmp_path).topology.has_routers


def test_router_needs_a_live_path_to_another_site(directory):
    topology = read_scenario(directory).topology
    assert find_routers_in_service(topology, []).tolist() == [True, True, True]
    assert find_routers_in_service(topology, [1]).tolist() == [True, True, False]
    assert find_routers_in_service(topology, [0]).tolist() == [False, False, False]
    assert find_routers_in_service(topology, [], [0]).tolist() == [False, True, True]


def test_fleet_is_backbone_on_1000_routers():
    fleet, backbone = (generate_scenario(name, cycle_count=1) for name in ("fleet", "backbone"))
    topology, links = fleet.topology, slice(backbone.topology.link_count)
    assert compute_digest(fleet.traffic) == compute_digest(backbone.traffic)
    assert topology.router_count == 1000
    assert (topology.site_router_count.min(), topology.site_router_count.max()) == (2, 16)
    sites = topology.router_site[[topology.link_source, topology.link_target]]
    assert np.array_equal(
        sites[:, links], [backbone.topology.link_source, backbone.topology.link_target]
    )
    assert np.array_equal(topology.link_capacity_gbps[links], backbone.topology.link_capacity_gbps)
    assert np.array_equal(*sites[:, links.stop :])
