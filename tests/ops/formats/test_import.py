import json
import re
from pathlib import Path
from unicodedata import normalize

import numpy as np
import pytest

from geltrun.api import InputError, TopologyOptions, import_topology, import_traffic, read_scenario
from geltrun.cli.main import main

EXAMPLES = Path(__file__).parents[3] / "examples"
LONG_HEADER = "time,source,target,rate_gbps\n"


def write_text(path, text):
    path.write_bytes(text.encode())
    return path


@pytest.fixture
def topology():
    return import_topology(EXAMPLES / "links.csv")


@pytest.mark.parametrize(
    "transform",
    [
        str,
        lambda text: "\ufeff" + text.replace("\n", "\r\n"),
        lambda text: text.replace(",", ";").replace(".", ","),
        lambda text: text.replace(",", "\t"),
        lambda text: "Export of January\n\n" + text.replace("\n", ",,\n") + ",,,\n",
        lambda text: text.replace(",", " , ").replace("_gbps", " (Gbps)"),
        lambda text: normalize("NFD", text),
    ],
)
def test_spreadsheet_forms_give_the_same_values(tmp_path, transform):
    for path in EXAMPLES.glob("*.csv"):
        write_text(tmp_path / path.name, transform(path.read_text(encoding="utf-8")))
    topology = import_topology(tmp_path / "links.csv")
    assert topology.site_names == ("London", "Paris", "Amsterdam", "Frankfurt", "Zürich")
    assert topology.link_capacity_gbps[:3].tolist() == [400, 400, 1200]
    assert topology.link_latency_ms[:3].tolist() == [2.3, 2.3, 2.5]
    matrix = import_traffic(tmp_path / "matrix.csv", topology, "gbps")
    assert matrix.rate_gbps[0, :6].tolist() == [0, 310, 220, 1010.5, 80, 280]
    series = import_traffic(tmp_path / "traffic.csv", topology)
    assert series.rate_gbps.tolist() == [[1010.5, 95.5, 720], [1240, 101, 705.25]]
    assert (series.start_time_s, series.interval_s) == (1_767_643_200, 300)


@pytest.mark.parametrize(
    ("file_name", "text", "expected"),
    [
        ("a.csv", "source,target,capacity\na,b,1", "pass --capacity-unit"),
        ("a.csv", "source,target,capacity_gbps,latency\na,b,1,1", "pass --latency-unit"),
        ("a.csv", "source,target,capacity_gbps\na,b,", "pass --default-capacity-gbps"),
        ("a.csv", "source,target,capacity_gbps\na,b,1\nA,c,1", "row 3: source is 'A'"),
        ("a.json", '{"nodes": [{"id": 1}, {"id": 1}]}', "node 1: id is '1'"),
        ("a.json", '{"nodes": [', "not node-link JSON"),
        ("a.gml", "graph [ node 5 ]", "cannot parse"),
        ("a.graphml", "<graphml>", "cannot parse"),
        ("a.graph", "NODES 2\nlabel x y\na 0 0\n", "has 1 rows; expected 2"),
    ],
)
def test_ambiguous_or_malformed_topology_is_refused(tmp_path, file_name, text, expected):
    with pytest.raises(InputError, match=re.escape(expected)):
        import_topology(write_text(tmp_path / file_name, text))


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("source,target,rate\nParis,London,1", "pass --traffic-unit"),
        ("source,target,rate_mbps\nParis,London,1\nParis,,2", "row 3: target is ''"),
        ("source,target,rate (pps)\nParis,London,1", "--traffic-column rate=HEADER"),
        ("source,target,rate_gbps\nParis,London,", "no rows of traffic"),
        (LONG_HEADER + "202601051430,Paris,London,1", "time is '202601051430'"),
        ("source;target;rate_mbps\nParis;London;1,5\nLondon;Paris;1.200", "'1.200'"),
        (LONG_HEADER + "46027.83,Paris,London,1", "time is '46027.83'"),
        (LONG_HEADER + "05/01/2026,Paris,London,1", "time is '05/01/2026'"),
        (
            LONG_HEADER + "".join(f"2026-01-05 20:{m},Paris,London,1\n" for m in (10, 15, 22)),
            "420 s",
        ),
        (LONG_HEADER + "".join(f"{t}000000,Paris,London,1\n" for t in (1700, 1701, 1800)), "half"),
        ("source,target,rate_gbps\nLHR,CDG,1", "not in the topology: 'CDG', 'LHR'"),
        ("1 2 3 4", "has 4 cells; expected 25"),
    ],
)
def test_ambiguous_or_malformed_traffic_is_refused(tmp_path, topology, text, expected):
    with pytest.raises(InputError, match=re.escape(expected)):
        import_traffic(write_text(tmp_path / "traffic.csv", text), topology)


def test_unit_option_must_agree_with_the_file(topology):
    with pytest.raises(InputError, match="is in gbps, but --traffic-unit is mbps"):
        import_traffic(EXAMPLES / "traffic.csv", topology, "mbps")


def test_graphml_defaults_apply_to_edges_without_a_value(tmp_path):
    text = """<graphml xmlns="http://graphml.graphdrawing.org/xmlns">
      <key id="k" for="edge" attr.name="latency_ms" attr.type="double"><default>7</default></key>
      <graph edgedefault="undirected">
        <edge source="a" target="b"/><edge source="b" target="c"><data key="k">2</data></edge>
      </graph></graphml>"""
    options = TopologyOptions(default_capacity_gbps=10)
    topology = import_topology(write_text(tmp_path / "map.graphml", text), options)
    assert topology.link_latency_ms.tolist() == [7, 2]


def test_a_gml_number_may_have_an_exponent_without_a_point(tmp_path):
    text = """graph [ node [ id 0 label "hall 1e+2" ] node [ id 1 ]
      edge [ source 0 target 1 LinkSpeedRaw 1e+10 latency_ms 2.5e-1 ] ]"""
    topology = import_topology(write_text(tmp_path / "map.gml", text))
    assert topology.site_names == ("hall 1e+2", "1")
    assert (topology.link_capacity_gbps[0], topology.link_latency_ms[0]) == (10, 0.25)


def test_directed_edges_merge_and_keep_the_capacity_of_each_direction(tmp_path):
    def import_edges(*edges):
        keys = ("source", "target", "capacity_mbps")
        links = [dict(zip(keys, edge, strict=True)) for edge in edges]
        document = {"directed": True, "nodes": [{"id": 1}, {"id": 0}], "links": links}
        sites = write_text(tmp_path / "sites.csv", "site,latitude,longitude\nx,0,0\ny,0,90")
        path = write_text(tmp_path / "map.json", json.dumps(document))
        return import_topology(path, TopologyOptions(sites_path=sites))

    topology = import_edges((0, 1, 500), (1, 0, 500))
    assert topology.site_names == ("x", "y")
    assert (topology.link_source.tolist(), topology.link_capacity_gbps.tolist()) == ([0], [0.5])
    assert topology.link_latency_ms == pytest.approx([10_007 * 1.3 / 200], rel=1e-3)
    topology = import_edges((0, 1, 500), (0, 1, 100), (1, 0, 100), (1, 0, 400), (1, 0, 200))
    assert topology.compute_link_capacity().tolist() == [[0.5, 0.4], [0.1, 0.1], [0.2, 0]]
    assert topology.compute_arc_capacity() == pytest.approx([0.6, 0.7])


@pytest.mark.parametrize(
    ("file_name", "options", "site_count", "link_count"),
    [
        ("abilene/Abilene", {}, 12, 15),
        ("topology-zoo/Kdl.graphml", {}, 754, 899),
        ("topology-zoo/Cogentco.graphml", {}, 197, 245),
        ("topology-zoo/Cogentco.gml", {}, 197, 245),
        ("topology-zoo/DialtelecomCz.graphml", {}, 193, 151),
        ("topology-zoo/UsCarrier.graphml", {}, 158, 189),
        ("topology-zoo/Interoute.graphml", {}, 110, 158),
        ("topology-zoo/Uninett2010.graphml", {}, 74, 101),
        ("topology-zoo/AttMpls.gml", {}, 25, 57),
        ("topology-zoo/Rediris.graphml", {}, 19, 32),
        ("topology-zoo/Rediris.gml", {}, 19, 32),
        ("repetita/rf1755_real_hard.graph", {"latency_unit": "ms"}, 87, 161),
        ("repetita/rf6461_real_hard.graph", {"latency_unit": "ms"}, 138, 372),
        ("repetita/Cogentco.graph", {"latency_unit": "us"}, 197, 245),
        ("b4/B4.json", {"capacity_unit": "mbps"}, 12, 19),
        ("meta-pod/Facebook_pod_b.json", {"capacity_unit": "mbps"}, 8, 28),
    ],
)
def test_public_maps_keep_every_node_and_link(
    public_data_directory, file_name, options, site_count, link_count
):
    options = TopologyOptions(default_capacity_gbps=10, **options)
    topology = import_topology(public_data_directory / file_name, options)
    assert (len(set(topology.site_names)), topology.link_count) == (site_count, link_count)


@pytest.mark.parametrize(
    ("arguments", "expected_shape"),
    [
        ("repetita/rf1755_real_hard.graph repetita/rf1755_real_hard.demands", (1, 7527)),
        ("repetita/rf6461_real_hard.graph repetita/rf6461_real_hard.demands", (1, 18_926)),
        ("repetita/Cogentco.graph repetita/Cogentco.0000.demands", (1, 38_612)),
        ("meta-pod/Facebook_pod_b.json meta-pod/1.hist", (2023, 64)),
    ],
)
def test_public_traffic_keeps_every_pair(
    public_data_directory, tmp_path, arguments, expected_shape
):
    topology, traffic = (str(public_data_directory / name) for name in arguments.split())
    units = ["--capacity-unit=kbps", "--traffic-unit=kbps", "--latency-unit=us"]
    assert main(["import", topology, str(tmp_path), "--traffic", traffic, *units]) == 0
    assert read_scenario(tmp_path).traffic.rate_gbps.shape == expected_shape


def test_abilene_has_its_published_capacities_and_mean_rate(public_data_directory):
    directory = public_data_directory / "abilene"
    topology = import_topology(directory / "Abilene")
    week = import_traffic(directory / "AbileneTM", topology, "abilene")
    assert set(topology.link_capacity_gbps) == {2.48, 9.92}
    total_gbps = week.rate_gbps[:, week.source != week.target].sum(axis=1)
    assert (len(total_gbps), total_gbps.mean()) == (2016, pytest.approx(3.0, rel=0.05))


def test_a_disconnected_map_gets_traffic_at_the_requested_utilization(tmp_path):
    path = write_text(tmp_path / "map.csv", "source,target\na,b\nc,d")
    options = ["--default-capacity-gbps=10", "--utilization=0.6", "--cycles=5"]
    assert main(["import", str(path), str(tmp_path), *options]) == 0
    rate_gbps = read_scenario(tmp_path).traffic.rate_gbps
    assert rate_gbps.shape == (5, 4)
    assert np.median(rate_gbps.max(axis=1)) == pytest.approx(6, rel=0.01)
