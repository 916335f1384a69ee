"""Circuit IDs, shared-risk groups, unequal directions and the latency of a damaged bundle."""

from dataclasses import replace

import pytest

from geltrun import api
from geltrun.model.codec import compute_digest, decode_value, encode_value
from geltrun.model.errors import InputError
from geltrun.model.topology import Topology
from geltrun.ops.formats.topology_csv import read_topology, write_topology
from tests.topologies import build_topology

LINKS = """source,target,capacity_gbps,latency_ms,circuit_id,srlg,reverse_capacity_gbps
a,b,100,2,CKT-1,river; north duct,
b,a,100,80,0,,60
b,c,100,5,2,"north duct,tunnel|river",
"""


@pytest.fixture
def topology(tmp_path):
    (tmp_path / "sites.csv").write_text("site\na\nb\nc\n")
    (tmp_path / "links.csv").write_text(LINKS)
    return read_topology(tmp_path)


def test_a_link_belongs_to_several_groups(topology):
    assert topology.group_links == {"north duct": (0, 2), "river": (0, 2), "tunnel": (2,)}
    with pytest.raises(InputError, match="group 'bridge' is not in"):
        topology.get_group_links("bridge")


@pytest.mark.parametrize(
    ("name", "expected"), [("CKT-1", 0), ("1", 1), ("2", 2), (0, 0), ("row:0", 0), ("id:0", 1)]
)
def test_links_are_found_by_circuit_id_or_row(topology, name, expected):
    assert topology.get_link_index(name) == expected


@pytest.mark.parametrize(
    ("name", "message"), [("0", "id:0 or row:0"), ("CKT-9", "circuit ID or a row"), (-1, "0 to 2")]
)
def test_ambiguous_and_unknown_links_are_refused(topology, name, message):
    with pytest.raises(InputError, match=message):
        topology.get_link_index(name)


def test_each_direction_has_its_own_capacity(topology):
    assert topology.compute_arc_capacity().tolist() == [160, 200, 100, 100]
    assert topology.fail_links([0]).compute_arc_capacity().tolist() == [60, 100, 100, 100]
    assert topology.fail_links([1]).compute_arc_capacity().tolist() == [100] * 4


def test_optional_columns_survive_files_and_encoding(topology, tmp_path):
    write_topology(decode_value(encode_value(topology), Topology), tmp_path)
    assert compute_digest(read_topology(tmp_path)) == compute_digest(topology)


def test_a_topology_without_optional_columns_keeps_its_released_checksum():
    assert compute_digest(build_topology([(0, 1, 100, 2)])) == "57061d13d8255cab"


@pytest.mark.parametrize(("down_links", "expected_ms"), [([], 41), (["CKT-1"], 80), ([1], 2)])
def test_bundle_latency_follows_live_members(topology, down_links, expected_ms):
    demands = api.build_demands(topology, {("b", "a"): 10})
    plan = api.plan_traffic(topology, demands, down_links=down_links)
    assert plan.demands[0].paths[0].latency_ms == expected_ms


def test_names_that_an_older_deployment_lacks_do_not_make_another_network():
    deployed = build_topology([(0, 1, 100, 2)])
    assert replace(deployed, circuit_ids={0: "CKT-1"}).is_same_network(deployed)
    assert not replace(deployed, reverse_capacity_gbps={0: 80.0}).is_same_network(deployed)


def test_stretch_rises_when_a_cut_triples_latency():
    topology = build_topology([(0, 1, 100, 10), (0, 2, 100, 15), (2, 1, 100, 15)])
    demands = api.build_demands(topology, {("s0", "s1"): 10})
    summary = api.plan_traffic(topology, demands, down_links=[0]).summary
    assert summary.latency_stretch == pytest.approx(3)


def test_a_failed_group_fails_all_its_links(topology):
    demands = api.build_demands(topology, {("a", "b"): 90, ("a", "c"): 10})
    summary = api.plan_traffic(topology, demands, down_groups=["river"]).summary
    assert (summary.carried_gbps, summary.unreachable_gbps) == pytest.approx((60, 10))


def test_callers_with_one_set_of_down_links_get_separate_capacity_arrays():
    topology, links = build_topology([(0, 1, 10, 1), (0, 1, 30, 1), (1, 2, 5, 1)]), frozenset({1})
    topology.compute_arc_capacity(links)[:] = 0.0
    assert topology.compute_arc_capacity(links).tolist() == [10, 10, 5, 5]
    assert topology.select_known_links(links) is links
    assert topology.select_known_links(links | {3}) == links
