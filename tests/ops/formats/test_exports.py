"""Inventories and traffic as other tools export them."""

import json
import re
import tracemalloc
from itertools import permutations

import numpy as np
import pytest

from geltrun import api
from geltrun.cli.main import main
from geltrun.storage.deployment import read_manifest
from tests.topologies import build_topology

CIRCUITS = """Circuit ID,Status,Side A,Side Z,Commit Rate,Provider
C-1,Active,A,B,100000000,Acme
C-2,Decommissioned,A,B,400000000,Acme
C-3,Planned,A,,,Acme
C-4,In Service,B,C,10000000,Acme
"""
SNDLIB = """?SNDlib native format; type: network; version: 1.0
META (
  unit = MBITPERSEC
)
# <node_id> [(<longitude>, <latitude>)]
NODES (
  A ( 0.00 0.00 )
  B (90.00 0.00)
  C
)
LINKS (
  L1 ( A B ) 9920.00 0.00 0.00 0.00 ( 40000.00 133.00 )
  L2 ( B C ) 0.00 0.00 0.00 0.00 ( 155.00 1.00 622.00 3.00 ) # not installed
)
DEMANDS (
  A_C ( A C ) 1 0.42 UNLIMITED
)
"""
START_S = 1_767_607_200  # 2026-01-05 10:00 UTC


@pytest.fixture
def write_file(tmp_path):
    def write_text(name, text):
        (tmp_path / name).write_text(text)
        return str(tmp_path / name)

    return write_text


@pytest.fixture
def import_links(write_file):
    def import_text(text, name="links.csv", **options):
        return api.import_topology(write_file(name, text), api.TopologyOptions(**options))

    return import_text


@pytest.fixture
def import_rates(write_file, import_links):
    def import_text(header, rows, **options):
        text = "\n".join([header, *rows])
        topology = import_links(CIRCUITS, capacity_unit="kbps")
        return api.import_traffic(write_file("traffic.csv", text), topology, **options)

    return import_text


def test_only_circuits_in_service_are_capacity(import_links, caplog):
    topology = import_links(CIRCUITS, capacity_unit="kbps")
    assert topology.circuit_ids == {0: "C-1", 1: "C-4"}
    assert topology.link_capacity_gbps.tolist() == [100, 10]
    assert "1 circuits with status 'decommissioned'" in caplog.text
    import_links(CIRCUITS.replace("Provider", "Tenant"), capacity_unit="kbps")
    assert "ignoring the columns 'Tenant'" in caplog.text


def test_commands_accept_mapped_columns_statuses_and_circuit_ids(write_file, capsys):
    links = write_file(
        "a.csv", "Ref,Near,Far,CIR (Mbit/s),Phase\nX,A,B,1,lit\nY,A,B,2,lit\nZ,A,B,4,dark"
    )
    traffic = write_file("b.csv", "In,Out,p95\nA,B,9000")
    options = [
        "circuit_id=Ref",
        "source=Near",
        "target=Far",
        "capacity=CIR (Mbit/s)",
        "status=Phase",
    ]
    options = [f"--column={option}" for option in options]
    options += [f"--traffic-column={each}" for each in ("source=In", "target=Out", "rate_kbps=p95")]
    options += ["--active-status=lit", "--fail-link=X", f"--traffic={traffic}"]
    assert main(["plan", links, *options]) == 0
    assert re.search(r"carried Gbps +0.0030 +0.0020\n", capsys.readouterr().out)


@pytest.mark.parametrize(
    ("text", "options", "expected"),
    [
        (CIRCUITS, {}, "pass --capacity-unit"),
        (CIRCUITS.replace("Planned", "Dark"), {}, "row 4: status is 'Dark'"),
        (CIRCUITS.replace("C-4", "C-1"), {"capacity_unit": "kbps"}, "circuit_id 'C-1'"),
        (CIRCUITS, {"columns": {"status": "State"}}, "no column 'State'"),
        (CIRCUITS, {"columns": {"colour": "Provider"}}, "--column sets 'colour'"),
        ("from,to,Commit Rate,Port Speed\nA,B,1G,10G", {}, "--column capacity=HEADER"),
        ("from,to,capacity_gbps\nA,B,10 GB/s", {}, "'10 GB/s'"),
    ],
)
def test_ambiguous_inventories_are_refused(import_links, text, options, expected):
    with pytest.raises(api.InputError, match=re.escape(expected)):
        import_links(text, **options)


def test_a_cell_may_state_its_unit(import_links):
    topology = import_links("src,dst,Speed,Delay\nA,B,400G,2.5 ms\nB,C,155 Mbit/s,800us")
    assert topology.link_capacity_gbps.tolist() == [400, 0.155]
    assert topology.link_latency_ms.tolist() == [2.5, 0.8]


@pytest.mark.parametrize(("is_directed", "expected"), [(None, [100, 80]), (False, [180, 180])])
def test_a_table_of_both_directions_is_not_counted_twice(import_links, is_directed, expected):
    topology = import_links("source,target,capacity_gbps\nA,B,100\nB,A,80", is_directed=is_directed)
    assert topology.compute_arc_capacity().tolist() == expected


def test_the_control_plane_respects_unequal_and_one_way_links(write_file, tmp_path):
    links = write_file("a.csv", "source,target,capacity_gbps\nA,B,100\nB,A,80\nB,C,50\nC,A,10")
    traffic = write_file("b.csv", "source,target,rate_gbps\nA,B,150\nB,A,150")
    scenario = str(tmp_path / "scenario")
    assert main(["import", links, scenario, "--directed", "--traffic", traffic, "--slices=1"]) == 0
    assert main(["simulate", scenario, "--output", str(tmp_path / "run")]) == 0
    report = json.loads((tmp_path / "run" / "report.json").read_text())
    assert report["max_utilization"] <= 1
    # A reader of version 1 would ignore the reverse capacities, so it must refuse both formats.
    assert read_manifest(tmp_path / "run" / "deployment").format_version == 2
    assert "format_version = 2" in (tmp_path / "scenario" / "scenario.toml").read_text()
    assert report["throughput_vs_offered"] == pytest.approx((100 + 80 + 10) / 300, abs=0.005)


@pytest.mark.parametrize("keys", ["lon lat", "lng lat", "Longitude Latitude"])
def test_gml_coordinates_give_the_latency(import_links, keys):
    text = (
        "graph [ node [ id 0 {0} 0 {1} 0 ] node [ id 1 {0} 90 {1} 0 ] edge [ source 0 target 1 ] ]"
    )
    topology = import_links(text.format(*keys.split()), "map.gml", default_capacity_gbps=1)
    assert topology.link_latency_ms == pytest.approx([65], rel=1e-3)


def test_sndlib_gives_the_topology_and_its_demands(write_file, tmp_path):
    assert main(["import", write_file("net.txt", SNDLIB), str(tmp_path / "scenario")]) == 0
    scenario = api.read_scenario(tmp_path / "scenario")
    assert scenario.topology.circuit_ids == {0: "L1", 1: "L2"}
    assert scenario.topology.link_capacity_gbps.tolist() == [9.92, 0.155]
    assert scenario.topology.link_latency_ms == pytest.approx([65, 1], rel=1e-3)
    assert scenario.traffic.rate_gbps.tolist() == [[0.00042]]


def test_sndlib_drawing_coordinates_are_not_degrees(import_links):
    assert np.isnan(import_links(SNDLIB.replace("90.00 0.00", "283 248")).latitude).all()


@pytest.mark.parametrize(
    ("text", "expected"),
    [(SNDLIB.replace("( A B )", "( A )"), "row 12"), (SNDLIB.partition("  L2")[0], "no closing")],
)
def test_damaged_sndlib_is_refused(import_links, text, expected):
    with pytest.raises(api.InputError, match=expected):
        import_links(text)


@pytest.mark.parametrize(
    ("samples", "expected"),
    [
        ({0: 1, 300: 2, 900: 6}, [1, 2, 4, 6]),
        ({0: 1, 600: 3, 1200: 5, 1500: 6}, [1, 2, 3, 4, 5, 6]),
        ({0: 1, 300: 2, 612: 3, 1205: 5}, [1, 2, 3, 4, 5]),
        ({0: "", 300: 2, 600: "NaN", 900: 6, 1200: "N/A"}, [2, 2, 4, 6, 6]),
    ],
)
@pytest.mark.parametrize("ticks_per_s", [1, 10**3, 10**6, 10**9])
def test_missed_polls_and_blank_rates_are_interpolated(
    import_rates, caplog, samples, expected, ticks_per_s
):
    rows = [f"{(START_S + offset) * ticks_per_s},A,B,{rate}" for offset, rate in samples.items()]
    series = import_rates("timestamp,source,target,rate_gbps", reversed(rows))
    assert series.rate_gbps[:, 0].tolist() == expected
    assert (series.start_time_s, series.interval_s) == (START_S, 300)
    assert "interpolated" in caplog.text


@pytest.mark.parametrize(("offset_s", "poll_count"), [(2, 1), (2, 3), (40, 2)])
def test_pairs_that_are_polled_seconds_apart_share_a_matrix(import_rates, offset_s, poll_count):
    times = range(START_S, START_S + 300 * poll_count, 300)
    rows = [f"{time},A,B,1\n{time + offset_s},B,C,2" for time in times]
    series = import_rates("time,source,target,rate_gbps", rows)
    assert (series.rate_gbps.tolist(), series.interval_s) == ([[1, 2]] * poll_count, 300)


@pytest.mark.parametrize(
    ("header", "rows"),
    [("source,target,rate", ["a,B,3", "A,OLD,1"]), (",A,B,C,OLD,Remarks", ["A,,3,,1,checked"])],
)
def test_a_retired_site_is_left_out_and_named(import_rates, caplog, header, rows):
    assert import_rates(header, rows, unit="gbps").rate_gbps.sum() == 3
    assert "25% of the traffic, whose sites are not in the topology: 'OLD'" in caplog.text


@pytest.mark.parametrize(
    ("column", "classes", "expected"),
    [
        ("service", {}, {1: 25}),
        ("class", {}, {1: 25}),
        ("Traffic Class", {"Voice": "interactive", "backup": "bulk"}, {0: 5, 2: 20}),
    ],
)
def test_rows_of_one_pair_and_class_are_summed(import_rates, column, classes, expected):
    rows = ["A,B,20,backup", "A,B,5,voice"]
    series = import_rates(f"source,target,rate_gbps,{column}", rows, classes=classes)
    assert dict(zip(series.pair_class, series.rate_gbps[0], strict=True)) == expected


@pytest.mark.parametrize("time", ["2026-01-0{}", "10:0{}", "{}/1/2026 10:00", "176760720{}"])
def test_polls_under_an_unknown_header_are_not_summed(import_rates, time):
    rows = [f"{time.format(day)},A,B,1" for day in (1, 2)]
    with pytest.raises(api.InputError, match=r"row 3: column 1 .* time=HEADER"):
        import_rates("Polled,source,target,rate_gbps", rows)
    assert import_rates("Polled,source,target,rate_gbps", rows, columns={"time": ""}).rate_gbps == 2


@pytest.mark.parametrize(
    ("text", "expected"),
    [("1,200,000", 1_200_000), ("1,200.5", 1200.5), ("1\xa0200", 1200), ("1.200", 1.2)],
)
def test_unambiguous_digit_groups_are_read(import_rates, text, expected):
    assert import_rates("source,target,rate_gbps", [f'A,B,"{text}"']).rate_gbps == expected


def test_a_single_comma_is_not_taken_for_a_digit_group(import_rates):
    with pytest.raises(api.InputError, match="'1,200'"):
        import_rates("source,target,rate_gbps", ['A,B,"1,200"'])


def test_whole_float_node_ids_are_sorted_as_integers(import_links):
    text = '{"nodes": [{"id": 1.0}, {"id": 0.0}], "links": [{"source": 0, "target": 1}]}'
    assert import_links(text, "map.json", default_capacity_gbps=1).site_names == ("0", "1")


def test_a_sparse_file_allocates_its_series_once(write_file, monkeypatch):
    monkeypatch.setattr("geltrun.model.limits.MAX_FILE_BYTES", 2**20)  # the size of the read buffer
    topology = build_topology([(0, 1, 1, 1)], site_count=66)
    pairs = list(permutations(topology.site_names, 2))
    rows = [f"{START_S + 300 * index},{a},{b},1" for index, (a, b) in enumerate(pairs)]
    path = write_file("traffic.csv", "\n".join(["time,source,target,rate_gbps", *rows]))
    tracemalloc.start()
    series = api.import_traffic(path, topology)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert series.rate_gbps.trace() == series.rate_gbps.sum() == len(pairs)
    assert peak_bytes < 5 * len(pairs) ** 2


@pytest.mark.parametrize(
    ("rates_gbps", "expected"),
    [
        ([10, None, 30], [10, 20, 30]),
        ([10, 10, None, None, 40, 40], [10, 10, 20, 30, 40, 40]),
        ([10, 20, 30, None], [10, 20, 30, 30]),
        ([5, 5, 5, None, None, None, 5, 5, 5], [5, 5, 5, 0, 0, 0, 5, 5, 5]),
        ([5, None, 5, None, None, 5], [5, 0, 5, 0, 0, 5]),
        ([5, 0, 5], [5, 0, 5]),
        ([5, None, 5, None, 5], [5, 0, 5, 0, 5]),
    ],
)
def test_only_a_short_gap_of_a_regular_pair_is_interpolated(import_rates, rates_gbps, expected):
    polls = [(START_S + 300 * index, rate) for index, rate in enumerate(rates_gbps)]
    rows = [f"{time_s},A,B,{rate}" for time_s, rate in polls if rate is not None]
    rows += [f"{time_s},B,A,1" for time_s, _ in polls]
    series = import_rates("time,source,target,rate_gbps", rows)
    assert series.rate_gbps[:, 0].tolist() == pytest.approx(expected)


def test_an_export_without_odd_bins_keeps_its_interval(import_rates):
    """Its rows equal those of a poll every 600 s, so only the option can state its bins."""
    header = "time,source,target,rate_gbps"
    rows = [f"{START_S + 300 * index},A,B,10" for index in range(0, 10, 2)]
    with pytest.raises(api.InputError, match="--traffic-interval 600 or --traffic-interval 300"):
        import_rates(header, rows)
    series = import_rates(header, rows, polls=api.PollOptions(600))
    assert (series.interval_s, series.rate_gbps[:, 0].tolist()) == (600, [10] * 5)
    with pytest.raises(api.InputError, match="--absent-rates"):
        import_rates(header, rows, polls=api.PollOptions(300))
    series = import_rates(header, rows, polls=api.PollOptions(300, absent_rates="zero"))
    assert (series.interval_s, series.rate_gbps[:, 0].tolist()) == (300, [10, 0] * 4 + [10])


@pytest.mark.parametrize("spike", ["446000", "4.9e8", "1e12", "-3500"])
@pytest.mark.parametrize("spike_polls", [[0], [7], [7, 23]])
def test_impossible_rates_are_reported_and_skipped(import_rates, caplog, spike, spike_polls):
    rows = [f"{START_S + 300 * i},A,B,{spike if i in spike_polls else 40}" for i in range(24)]
    assert import_rates("time,source,target,rate_gbps", rows).rate_gbps.tolist() == [[40]] * 24
    assert f"{len(spike_polls)} rates are impossible" in caplog.text
    assert f"{float(spike):,g} Gbps from A to B at 2026-01-05" in caplog.text


def test_lasting_demand_above_the_capacity_is_kept(import_rates, caplog):
    rates_gbps = [40] * 20 + [900] * 4
    rows = [f"{START_S + 300 * i},A,B,{rate}" for i, rate in enumerate(rates_gbps)]
    assert import_rates("time,source,target,rate_gbps", rows).rate_gbps[:, 0].tolist() == rates_gbps
    assert "4 rates exceed the links of their site" in caplog.text


def test_many_negative_rates_are_refused(import_rates):
    rows = [f"{START_S + 300 * i},A,B,{-1 if i % 2 else 1}" for i in range(24)]
    with pytest.raises(api.InputError, match="row 3: rate_gbps is '-1'"):
        import_rates("time,source,target,rate_gbps", rows)


@pytest.mark.parametrize("header", ["Provider", "Carrier"])
@pytest.mark.parametrize("ends", ["B,A", "B,C"])
def test_a_circuit_id_is_unique_only_for_its_provider(import_links, header, ends):
    text = f"cid,{header},source,target,capacity_gbps\n1,P1,A,B,10\n1,P2,{ends},10\n2,P1,A,C,10"
    assert import_links(text).circuit_ids == {0: "P1/1", 1: "P2/1", 2: "2"}


@pytest.mark.parametrize(
    ("other_id", "expected_ids"), [("8.0", ("7", "8")), ("7.1", ("7.0", "7.1"))]
)
def test_circuit_ids_that_pandas_wrote_as_floats_are_integers(import_links, other_id, expected_ids):
    text = f"cid,source,target,capacity_gbps\n7.0,A,B,10\n,B,C,10\n{other_id},A,C,10"
    assert tuple(import_links(text).circuit_ids.values()) == expected_ids


@pytest.mark.parametrize("spelling", ["New  York", "New York\u200b"])
def test_invisible_difference_makes_no_second_site(import_links, spelling):
    with pytest.raises(api.InputError, match="'New York', as in an earlier row"):
        import_links(f"source,target,capacity_gbps\nNew York,B,10\n{spelling},C,10")


def test_both_ends_of_one_providers_circuit_are_one_link(import_links):
    text = "cid,provider,source,target,capacity_gbps\n1,P1,A,B,10\n1,p1,B,A,10"
    assert import_links(text).circuit_ids == {0: "1"}


@pytest.mark.parametrize(
    "cell", ["200", "200.00 km", "200000 m", "124.274 mi", "656168 Feet", "200 Kilometers"]
)
def test_a_length_may_state_its_unit(import_links, cell):
    text = f"source,target,capacity_gbps,Distance\nA,B,10,{cell}"
    topology = import_links(text, columns={"length_km": "Distance"})
    assert topology.link_latency_ms == pytest.approx([1], rel=1e-4)


def test_an_absent_object_is_no_shared_risk_group(import_links):
    text = "cid,source,target,capacity_gbps,srlg\nNoObject,A,B,1,NoObject\nNoObject,B,C,1,x"
    assert import_links(text).risk_groups == {"x": (1,)}
