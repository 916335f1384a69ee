"""Files whose literal reading gives a wrong network or wrong rates."""

import json
from datetime import datetime, timedelta

import numpy as np
import pytest

from geltrun import api
from geltrun.cli.main import main

LINKS = "source,target,capacity_gbps,latency_ms\nA,B,100,1\nB,C,10,1\n"
SNDLIB_XML = """<?xml version="1.0" encoding="ISO-8859-1"?>
<network xmlns="http://sndlib.zib.de/network" version="1.0">
 <meta><unit>MBITPERSEC</unit></meta>
 <networkStructure>
  <nodes coordinatesType="geographical">
   <node id="Oslo"><coordinates><x>10.7</x><y>59.9</y></coordinates></node>
   <node id="Rome"><coordinates><x>12.5</x><y>41.9</y></coordinates></node>
  </nodes>
  <links>
   <link id="L1"><source>Oslo</source><target>Rome</target>
    <preInstalledModule><capacity>2500</capacity></preInstalledModule></link>
   <link id="L2"><source>Oslo</source><target>Rome</target>
    <additionalModules><addModule><capacity>155</capacity></addModule></additionalModules></link>
  </links>
 </networkStructure>
 <demands><demand id="D1">
  <source>Rome</source><target>Oslo</target><demandValue> 420.0 </demandValue>
 </demand></demands>
</network>
"""


@pytest.fixture
def import_links(tmp_path):
    def import_text(text, name="links.csv", **options):
        (tmp_path / name).write_text(text)
        return api.import_topology(tmp_path / name, api.TopologyOptions(**options))

    return import_text


@pytest.fixture
def import_rates(tmp_path, import_links):
    def import_samples(header, samples, **options):
        """Return the Gbps from A to B for (time, cell) ``samples``."""
        rows = [f"time,source,target,{header}", *(f"{time},A,B,{cell}" for time, cell in samples)]
        (tmp_path / "traffic.csv").write_text("\n".join(rows))
        traffic = api.import_traffic(tmp_path / "traffic.csv", import_links(LINKS), **options)
        return traffic.rate_gbps[:, 0].tolist()

    return import_samples


def list_times(start, minutes):
    return [str(datetime.fromisoformat(start) + timedelta(minutes=each)) for each in minutes]


@pytest.mark.parametrize(
    ("unit", "expected_gbps"),
    [(unit, 8) for unit in ["Bps", "B/s", "bytes/sec", "octets/s"]]
    + [(unit, 8e6) for unit in ["MBps", "MB/s", "MB/sec", "MByte/s"]]
    + [(unit, 1e6) for unit in ["Mbps", "MBPS", "Mb/sec", "Mbits/s"]],
)
def test_bytes_and_bits_per_second_differ(import_rates, unit, expected_gbps):
    time, columns = "2026-01-05", {"rate": f"Peak ({unit})"}
    rates = [
        *import_rates(f"Rate ({unit})", [(time, 10**9)]),
        *import_rates(f"Peak ({unit})", [(time, 10**9)], columns=columns),
        *import_rates("rate", [(time, f"{10**9} {unit}")]),
    ]
    assert rates == pytest.approx([expected_gbps] * 3)


def test_a_header_in_title_case_needs_a_unit(import_rates):
    with pytest.raises(api.InputError, match="--traffic-unit"):
        import_rates("Rate Bps", [("2026-01-05", 1e9)])
    assert import_rates("Rate Bps", [("2026-01-05", 1e9)], unit="bytes_per_s") == [8]


@pytest.mark.parametrize(("header", "unit"), [("bytes", None), ("In Octets", None), ("n", "bytes")])
def test_bytes_per_bin_are_divided_by_its_length(import_rates, header, unit):
    samples = list(zip(list_times("2026-01-05", [0, 1, 3]), [75e9, 150e9, 0], strict=True))
    options = {"columns": {"rate": header}, "unit": unit}
    assert import_rates(header, samples, **options) == pytest.approx([10, 20, 10, 0])
    with pytest.raises(api.InputError, match="two times"):
        import_rates(header, samples[:1], **options)


def test_cumulative_bytes_are_not_read_as_bins(import_rates):
    samples = [(t, 75e9 * index) for index, t in enumerate(list_times("2026-01-05", range(12)))]
    with pytest.raises(api.InputError, match="cumulative"):
        import_rates("rate_bytes", samples)
    assert import_rates("rate_bytes", samples, unit="bytes")[1] == pytest.approx(10)


@pytest.mark.parametrize("order", [list, sorted])
@pytest.mark.parametrize("step_minutes", [5, 60])
@pytest.mark.parametrize("start", ["2026-10-25 00:00", "2026-10-31 23:00"])  # Europe, America
def test_the_repeated_hour_of_autumn_is_not_summed(import_rates, start, step_minutes, order):
    summer = list_times(start, range(0, 180, step_minutes))
    winter = list_times(start, range(120, 300, step_minutes))
    with pytest.raises(api.InputError, match=f"from {winter[0][:16]} occur twice"):
        import_rates("rate_gbps", order((time, 60) for time in summer + winter))
    times = [f"{time}+02:00" for time in summer] + [f"{time}+01:00" for time in winter]
    assert import_rates("rate_gbps", order((time, 60) for time in times)) == [60] * len(times)
    # Two routers of one site repeat every time.
    samples, options = order((time, 30) for time in summer * 2), api.PollOptions(None, "sum")
    assert import_rates("rate_gbps", samples, polls=options) == [60] * len(summer)


@pytest.mark.parametrize(
    "name", ["-", "\N{EM DASH}", "n/a", "NULL", "TBD", "?", "NoObject", "\\N", "<NA>", "#REF!"]
)
def test_a_placeholder_joins_no_circuits(import_links, name, caplog):
    topology = import_links(f"{LINKS}A,{name},10,1\n{name},C,10,1\n")
    assert (topology.site_names, topology.link_count) == (("A", "B", "C"), 2)
    assert "row 5: leaving out the circuit" in caplog.text


def test_a_site_may_resemble_a_placeholder(import_links, tmp_path):
    assert import_links(f"{LINKS}NAN,NA,10,1\n").link_count == 3
    (tmp_path / "sites.csv").write_text("site\nA\nB\nC\nTBD\n")
    assert import_links(f"{LINKS}A,TBD,10,1\n", sites_path=tmp_path / "sites.csv").link_count == 3


@pytest.mark.parametrize(("unit", "speed"), [("bps", 2**32 - 1), ("mbps", 4295)])
def test_a_saturated_if_speed_is_reported(import_links, unit, speed, caplog):
    import_links(f"source,target,speed\nA,B,{speed}\nB,C,4000\n", capacity_unit=unit)
    assert "1 links have 4.295 Gbps, the maximum of SNMP's ifSpeed" in caplog.text


@pytest.mark.parametrize("cells", ["1e-300,1", "1,1e-300"])
@pytest.mark.parametrize("unit", ["gbps", "mbps"])
def test_a_capacity_below_one_bit_per_second_is_refused(import_links, unit, cells):
    with pytest.raises(api.InputError, match=r"from A to B has a capacity of 1e-30\d Gbps"):
        import_links(f"source,target,capacity_{unit},reverse_capacity_{unit}\nA,B,{cells}\n")


def test_drawing_coordinates_are_ignored(import_links, caplog):
    nodes = "node [ id 0 lon 12 lat 34 ] node [ id 1 lon 41 lat 215 ]"
    text = f"graph [ {nodes} edge [ source 0 target 1 ] ]"
    topology = import_links(text, "map.gml", default_capacity_gbps=10)
    assert np.isnan([topology.latitude, topology.longitude]).all()
    assert topology.link_latency_ms.tolist() == [1]
    assert "node 1: latitude is 215" in caplog.text


@pytest.mark.parametrize(
    ("position", "expected"),
    [
        ([10.7, 59.9], [10.7, 59.9]),
        (["10.7", "59.9"], [10.7, 59.9]),
        ([10, 340], [np.nan] * 2),
        ([0.3, -1.0], [np.nan] * 2),
        ("27,18", [np.nan] * 2),
    ],
)
def test_node_link_json_has_positions_and_distances(import_links, position, expected):
    nodes = [{"id": 0, "pos": position}, {"id": 1}]
    edges = [{"source": 0, "target": 1, "dist": 500.0, "capacity_gbps": 1}]
    topology = import_links(json.dumps({"nodes": nodes, "edges": edges}), "map.json")
    np.testing.assert_equal([topology.longitude[0], topology.latitude[0]], expected)
    assert topology.link_latency_ms.tolist() == [2.5]


def test_sndlib_xml_holds_a_topology_and_its_traffic(import_links, tmp_path):
    topology = import_links(SNDLIB_XML, "net.xml")
    assert topology.latitude.tolist() == [59.9, 41.9]
    assert topology.link_capacity_gbps.tolist() == [2.5, 0.155]
    assert topology.circuit_ids == {0: "L1", 1: "L2"}
    assert main(["import", str(tmp_path / "net.xml"), str(tmp_path / "scenario")]) == 0
    traffic = api.read_scenario(tmp_path / "scenario").traffic
    assert (traffic.source.tolist(), traffic.rate_gbps.tolist()) == ([1], [[0.42]])
    pixel_text = SNDLIB_XML.replace("geographical", "pixel")
    assert np.isnan(import_links(pixel_text, "net.xml").latitude).all()
    with pytest.raises(api.InputError, match="cannot parse"):
        import_links(SNDLIB_XML[:300], "net.xml")


def test_a_bad_cell_is_named_although_its_column_has_no_unit(import_links):
    with pytest.raises(api.InputError, match="row 3: capacity is '10 Gig'"):
        import_links("source,target,speed\nA,B,100G\nB,C,10 Gig\n")


def test_a_matrix_may_name_its_sources_last_and_reports_unknown_rates(
    import_links, tmp_path, caplog
):
    (tmp_path / "matrix.csv").write_text("C,B,\n7,n/a,A\n")
    traffic = api.import_traffic(tmp_path / "matrix.csv", import_links(LINKS), "gbps")
    assert (traffic.target.tolist(), traffic.rate_gbps.tolist()) == ([1, 2], [[0, 7]])
    assert "1 blank or missed rates" in caplog.text


@pytest.mark.parametrize(
    ("header", "cell", "unit"),
    [
        ("Rate (MB/Sec)", "1250", None),
        ("rate_MB_per_s", "1250", None),
        ("rate", "1.25 GB/Sec", None),
        ("Rate (bytes/sec)", "1.25 G", None),
        ("rate", "1250M", "bytes_per_s"),
    ],
)
def test_bytes_are_not_read_as_bits(tmp_path, import_links, header, cell, unit):
    (tmp_path / "traffic.csv").write_text(f"source,target,{header}\nA,B,{cell}\n")
    traffic = api.import_traffic(tmp_path / "traffic.csv", import_links(LINKS), unit)
    assert traffic.rate_gbps.tolist() == [[10]]


def test_one_down_interface_does_not_double_other_links(import_links):
    text = "source,target,capacity_gbps,status\nA,B,100,up\nB,A,100,up\nB,C,10,up\nC,B,10,down\n"
    assert import_links(text).compute_link_capacity().tolist() == [[100, 100], [10, 0]]


def test_list_of_risk_groups(import_links):
    edge = {"source": "A", "target": "B", "capacity_gbps": 1}
    links = [edge | {"srlgs": groups} for groups in ([3, 7], [7], [])]
    text = json.dumps({"nodes": [{"id": "A"}, {"id": "B"}], "links": links})
    assert import_links(text, "graph.json").risk_groups == {"3": (0,), "7": (0, 1)}


def test_a_missing_reverse_row_does_not_double_other_links(import_links, caplog):
    text = "source,target,capacity_gbps\nA,B,100\nB,A,100\nB,C,10\nC,B,10\nC,A,40\n"
    assert import_links(text).compute_link_capacity().tolist() == [[100, 100], [10, 10], [40, 0]]
    assert "unless you pass --no-directed" in caplog.text


def test_a_few_opposite_rows_are_parallel_circuits(import_links, caplog):
    text = "source,target,capacity_gbps\nA,B,100\nB,A,100\nB,C,10\nC,D,10\nD,A,40\n"
    assert import_links(text).compute_arc_capacity()[:2].tolist() == [200, 200]
    assert "unless you pass --directed" in caplog.text


def test_no_directed_overrides_a_directed_graph(import_links):
    edges = [{"source": 0, "target": 1, "capacity_gbps": 1}]
    text = json.dumps({"directed": True, "nodes": [{"id": 0}, {"id": 1}], "links": edges})
    topology = import_links(text, "graph.json", is_directed=False)
    assert topology.compute_arc_capacity().tolist() == [1, 1]


@pytest.mark.parametrize(
    "text",
    [
        "source;target;capacity_gbps;latency_ms;srlg\nA;B;100;2.5;101,102\n",
        "source;target;capacity;latency\nA;B;100G;2,5 ms\n",
        'Source,Target,"Capacity\n(Gbps)","Latency\n(ms)"\nA,B,100,2.5\n',
        "src,dst,speed,delay\nA,B,100G,2.5ms\n\ufeffsrc,dst,speed,delay\n",
    ],
)
def test_spreadsheet_spellings_give_the_same_link(import_links, text):
    topology = import_links(text)
    assert (topology.link_capacity_gbps.tolist(), topology.link_latency_ms.tolist()) == (
        [100],
        [2.5],
    )


def test_omitted_circuits_and_filled_latencies_are_reported(import_links, tmp_path, caplog):
    (tmp_path / "sites.csv").write_text("site,lat,lon\nA,0,0\nB,0,9\n")
    text = "source,target,capacity_gbps,cid,status\nA,B,1,C-1,up\nA,B,1,C-2,down\nA,B,1,,down\n"
    import_links(text, sites_path=tmp_path / "sites.csv")
    assert "'down': 'C-2', 'row 4'" in caplog.text
    assert "1 links have no latency" in caplog.text


def test_sites_do_not_permute_repetita_demands(import_links, tmp_path):
    (tmp_path / "sites.csv").write_text("site,lat,lon\nBern,47,7\nOslo,60,11\nRome,42,12\n")
    (tmp_path / "a.demands").write_text("DEMANDS 1\nlabel src dest bw\nd 0 1 1000\n")
    text = "NODES 2\nlabel x y\nRome 0 0\nOslo 0 0\nEDGES 1\nlabel src dest w bw d\ne 0 1 1 9 1\n"
    topology = import_links(text, "a.graph", sites_path=tmp_path / "sites.csv", latency_unit="ms")
    traffic = api.import_traffic(tmp_path / "a.demands", topology)
    ends = [*traffic.source, *traffic.target]
    assert [topology.site_names[site] for site in ends] == ["Rome", "Oslo"]
    assert topology.latitude[ends].tolist() == [42, 60]


def test_varied_traffic_keeps_its_classes(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "a.csv").write_text(LINKS)
    (tmp_path / "b.csv").write_text("src,dst,rate_gbps,class\nA,B,1,interactive\nA,B,2,bulk\n")
    assert main(["import", "a.csv", "scenario", "--traffic=b.csv", "--vary"]) == 0
    assert api.read_scenario(tmp_path / "scenario").traffic.pair_class.tolist() == [0, 2]


def test_a_misnamed_class_array_is_refused(import_links, tmp_path):
    arrays = {"source": ["A"], "target": ["B"], "rate_gbps": [[1]], "class": ["bulk"]}
    np.savez(tmp_path / "a.npz", start_time=0, interval_s=300, **arrays)
    with pytest.raises(api.InputError, match="'class'; expected traffic_class"):
        api.import_traffic(tmp_path / "a.npz", import_links(LINKS))


@pytest.mark.parametrize(
    "header", ["MBytes", "Gigabytes", "OutKOctets", "KiBytes", "Mega Bytes", "K bit/s", "M Bytes/s"]
)
def test_a_mapped_header_does_not_lose_its_unit_prefix(tmp_path, import_links, header):
    text = f"time,source,target,{header}\n1700000000,A,B,9\n1700000300,A,B,9\n"
    (tmp_path / "traffic.csv").write_text(text)
    with pytest.raises(api.InputError, match="does not state its unit"):
        api.import_traffic(tmp_path / "traffic.csv", import_links(LINKS), columns={"rate": header})


def test_a_decimal_comma_in_an_ignored_column_affects_only_digit_groups(import_links):
    text = "source;target;capacity_mbps;latency_ms;price\nA;B;{};0.125;1234,50\n"
    with pytest.raises(api.InputError, match=r"'100\.000'"):
        import_links(text.format("100.000"))
    for cell, expected_gbps in {"1.200.000": 1200, "2500.5": 2.5005}.items():
        assert import_links(text.format(cell)).link_capacity_gbps.tolist() == [expected_gbps]


@pytest.mark.parametrize("last_row", ["", "B,C,10,10\n", "B,C,10,\n"])
def test_rows_with_a_reverse_capacity_are_full_duplex(import_links, last_row):
    text = "source,target,capacity_gbps,reverse_capacity_gbps\nA,B,100,40\nB,A,100,100\n"
    expected_gbps = [[100, 40], [100, 100], *[[10, 10]] * bool(last_row)]
    assert import_links(text + last_row).compute_link_capacity().tolist() == expected_gbps


@pytest.mark.parametrize(
    ("name", "text"),
    [
        (
            "links.gml",
            'graph [ directed 0 node [ id 0 label "a" ] node [ id 1 label "b" ]\n'
            "edge [ source 1 target 0 capacity_gbps 100 reverse_capacity_gbps 10 ] ]",
        ),
        (
            "links.graphml",
            '<graphml xmlns="http://graphml.graphdrawing.org/xmlns">'
            '<key id="c" for="edge" attr.name="capacity_gbps" attr.type="double"/>'
            '<key id="r" for="edge" attr.name="reverse_capacity_gbps" attr.type="double"/>'
            '<graph edgedefault="undirected"><node id="a"/><node id="b"/>'
            '<edge source="b" target="a" directed="false"><data key="c">100</data>'
            '<data key="r">10</data></edge></graph></graphml>',
        ),
    ],
    ids=["gml", "graphml"],
)
def test_an_undirected_edge_keeps_its_source(import_links, name, text):
    topology = import_links(text, name)
    capacity_gbps = topology.compute_arc_capacity()
    observed = {topology.get_arc_routers(arc): capacity_gbps[arc] for arc in range(2)}
    assert observed == {("b", "a"): 100, ("a", "b"): 10}


@pytest.mark.parametrize(
    "cell",
    ["x duct\ny", "['x duct', 'y']", "['x duct' 'y']", '[""x duct"",""y""]', '{""x duct"",y}'],
)
def test_a_list_of_groups_is_split(import_links, cell):
    header = "source,target,capacity_gbps,latency_ms,srlg"
    topology = import_links(f'{header}\nA,B,100,1,"{cell}"\nB,C,10,1,[y]\nA,C,10,1,[]\n')
    assert topology.risk_groups == {"x duct": (0,), "y": (0, 1)}


@pytest.mark.parametrize(
    ("header", "time_format"),
    [
        ("time", "%Y%m%d%H"),
        ("time", "%y%m%d%H%M"),
        ("Date", "%Y%m%d"),
        ("Date", "%d-%b-%Y"),
        ("Date", '"%b %d, %Y @ %H:%M"'),
        ("Date", "%a %b %d %H:%M:%S %Y"),
        ("Date", "%s.0"),
    ],
)
def test_polls_with_unsupported_times_are_not_summed(tmp_path, import_links, header, time_format):
    rows = [f"{datetime(2026, 1, day, 14):{time_format}},A,B,10" for day in range(5, 9)]
    (tmp_path / "traffic.csv").write_text("\n".join([f"{header},source,target,rate_gbps", *rows]))
    with pytest.raises(api.InputError, match=r"ISO 8601|time=HEADER"):
        api.import_traffic(tmp_path / "traffic.csv", import_links(LINKS))


@pytest.mark.parametrize(
    "prefix", ["marseille-", "dec-0", "xe-0/0/0:1", "10.0.0.", "2001:db8::", "up 3d 04:1"]
)
def test_a_column_of_router_names_is_no_time(tmp_path, import_links, prefix):
    text = f"router,source,target,rate_gbps\n{prefix}1,A,B,10\n{prefix}2,A,B,5\n"
    (tmp_path / "traffic.csv").write_text(text)
    assert api.import_traffic(tmp_path / "traffic.csv", import_links(LINKS)).rate_gbps.sum() == 15


def test_opposite_parallel_edges_keep_their_order(import_links):
    text = (
        'graph [ node [ id 0 label "a" ] node [ id 1 label "b" ]\n'
        "edge [ source 1 target 0 capacity_gbps 10 ] edge [ source 0 target 1 capacity_gbps 100 ] ]"
    )
    topology = import_links(text, "links.gml")
    assert topology.link_capacity_gbps.tolist() == [10, 100]
    assert topology.link_source.tolist() == [1, 0]
