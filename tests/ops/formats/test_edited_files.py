"""Files that were concatenated, commented or rewritten by another program."""

import pytest

from geltrun import api
from geltrun.cli.main import main
from geltrun.ops.formats.topology_csv import read_topology
from tests.ops.formats import test_misleading_files as fixtures

import_links, import_rates = fixtures.import_links, fixtures.import_rates
HEADER = "source,target,capacity_gbps"


def list_samples(polls, cells):
    return [(1767600000 + 300 * int(poll), cell) for poll, cell in zip(polls, cells, strict=True)]


def import_repeats(import_rates, samples, mode):
    with pytest.raises(api.InputError, match=r"rows repeat a pair .* from A to B at 2026-01-05"):
        import_rates("rate_gbps", samples)
    return import_rates("rate_gbps", samples, polls=api.PollOptions(repeated_rows=mode))


@pytest.mark.parametrize(
    ("polls", "rates", "mode", "expected_gbps"),
    [
        ("012234", "123345", "once", [1, 2, 3, 4, 5]),
        ("01231234", "12342345", "once", [1, 2, 3, 4, 5]),
        ("012012", "123123", "sum", [2, 4, 6]),  # two routers, always equal
        ("012012", "123123", "once", [1, 2, 3]),  # one export, appended twice
        ("01122334", "12233441", "sum", [1, 4, 6, 8, 1]),  # the second is absent at both ends
        ("0112", "1234", "sum", [1, 5, 4]),
    ],
)
def test_repeated_rows_count_as_the_option_says(import_rates, polls, rates, mode, expected_gbps):
    assert import_repeats(import_rates, list_samples(polls, rates), mode) == expected_gbps


def test_unnamed_routers_may_be_equal_in_one_poll(import_rates):
    assert import_rates("rate_gbps", list_samples("001122", "123345")) == [3, 6, 9]


def test_an_overlap_of_unnamed_routers_is_refused(import_rates):
    with pytest.raises(api.InputError, match="once may drop a router"):
        import_repeats(import_rates, list_samples("00111122", "12333345"), "once")


def list_export(polls):
    return list_samples(polls, [10 + poll for poll in polls])


@pytest.mark.parametrize("first_polls", [range(18), range(6, 24), range(12), range(3, 20)])
def test_an_export_may_contain_another(import_rates, first_polls):
    samples = list_export(first_polls) + list_export(range(24))
    assert import_rates("rate_gbps", samples) == list(range(10, 34))


def test_equal_routers_are_summed_if_one_takes_over_the_traffic(import_rates):
    samples = list_samples(range(8), "84444448") + list_samples(range(1, 7), "444444")
    assert import_repeats(import_rates, samples, "sum") == [8] * 8


@pytest.mark.parametrize("order", [list, lambda rows: sorted(rows, key=lambda row: row[0])])
@pytest.mark.parametrize(
    "first",
    [
        list_export(range(24)),
        list_export(range(1, 23)),
        list_samples([5], [6]),  # an incomplete bin
        list_export(range(17)) + list_samples([17], [6]),
        list_export(range(23)) + list_samples([23], [6]),
    ],
)
def test_rows_that_may_be_an_overlap_or_a_router_need_an_option(import_rates, first, order):
    samples = order(first + list_export(range(24)))
    with pytest.raises(api.InputError, match="--repeated-rows once"):
        import_rates("rate_gbps", samples)
    once, summed = (
        import_rates("rate_gbps", samples, polls=api.PollOptions(None, mode, "zero"))
        for mode in ("once", "sum")
    )
    assert once == list(range(10, 34))
    assert sum(summed) == sum(rate for _, rate in samples)


@pytest.mark.parametrize(
    "text",
    [
        "time,source,target,rate\n# a remark\n#2026-01-05,A,B,9\n2026-01-05,A,B,3",
        "source,target,rate\nA,B,3\n#A,B,9\n#C,A,9\n#B,A,9\n# a remark, with a comma",
        "class,source,target,rate\nbulk,A,B,3\n#bulk,A,B,9",
        "rate,source,target\n3,A,B\n#9,A,B\n#N/A,B,A",
        "router,source,target,rate\nr1,A,B,3\n# r2,A,B,9\n#remark",
        "ticket,source,target,rate\n,A,B,1\n#INC123,B,A,2",
        ",A,B\nA,0,3\n#B,9,0\n# a remark,2026",
        "# Monday\n0 3 0 0 0 0 0 0 0\n#0 9 0 0 0 0 0 0 0",
        "seen,router,source,target,rate\n10:01,r1,A,B,1\n10:02,r2,A,B,2",
        "seen,class,source,target,rate\n10:01,bulk,A,B,1\n10:02,default,A,B,2",
        "Uptime,Octets,source,target,rate\n04:12,1234567890,A,B,1\n07:30,1234567891,A,B,2",
    ],
)
def test_comments_and_ignored_columns_do_not_change_the_traffic(tmp_path, import_links, text):
    (tmp_path / "traffic.csv").write_text(text)
    traffic = api.import_traffic(tmp_path / "traffic.csv", import_links(fixtures.LINKS), "gbps")
    assert traffic.rate_gbps.sum() == 3


def test_a_mark_that_may_belong_to_an_ignored_cell_is_refused(tmp_path, import_links):
    (tmp_path / "traffic.csv").write_text("router,source,target,rate_gbps\nr1,A,B,3\n#r2,A,B,9")
    with pytest.raises(api.InputError, match=r"row 3: .* '#r2'; expected '# ' before a comment"):
        api.import_traffic(tmp_path / "traffic.csv", import_links(fixtures.LINKS))


def test_a_shared_poll_counts_once_if_one_export_rounds_it(import_rates):
    samples = list_samples("012234", [3, 3, 3.001, 3, 3, 3])
    assert max(import_repeats(import_rates, samples, "once")) < 4


@pytest.mark.parametrize("header", ["Rate (100 Mbps)", "Rate [x10 kbit/s]", "Out 10^6 bps"])
def test_a_multiple_of_a_unit_is_not_that_unit(import_rates, header):
    with pytest.raises(api.InputError, match="does not state its unit"):
        import_rates(header, list_samples("01", "55"), columns={"rate": header})


@pytest.mark.parametrize("header", ["Port 10 (Mbps)", "rate_95_mbps", "p100 Mbps"])
def test_another_number_may_precede_a_unit(import_rates, header):
    assert import_rates(header, list_samples("0", "5"), columns={"rate": header}) == [0.005]


def test_few_polls_of_a_large_counter_are_refused(import_rates):
    with pytest.raises(api.InputError, match="cumulative"):
        import_rates("rate_bytes", list_samples("012", [5e13, 5.01e13, 5.02e13]))
    assert import_rates("rate_bytes", list_samples("01", [3e11, 6e11])) == pytest.approx([8, 16])


@pytest.mark.parametrize(
    ("text", "expected_gbps"),
    [
        (f"{HEADER}\nA,B,1\n#A,B,2\n# C,B,3\n# a remark", [1]),
        (f"{HEADER}\nA,#B,1\n#B,B,2\n#hub,A,3", [1, 2, 3]),
        (f"cid,{HEADER}\nX1,A,B,1\n#X2,A,B,2\n#17,A,B,3\n#N/A,A,B,4\n# a remark", [1, 2, 3, 4]),
        (f"ticket,{HEADER}\n,A,B,1\n#INC123,A,B,2", [1, 2]),
        (f"cid,{HEADER}\n#X1,A,B,1\n#X2,A,B,2", [1, 2]),
    ],
)
def test_commented_rows_are_no_links(import_links, text, expected_gbps):
    assert import_links(text).link_capacity_gbps.tolist() == expected_gbps


def test_a_number_with_a_zero_fraction_is_the_same_site(import_links):
    assert import_links(f"{HEADER}\n2,3.0,1\n1,2.0,1").site_names == ("1", "2", "3")
    assert import_links(f"{HEADER}\n1.0,1.1,1\n1.1,1.10,1").site_names == ("1.0", "1.1", "1.10")


def test_sites_that_are_all_floats_are_sorted_by_number(import_links):
    assert import_links(f"{HEADER}\n10.0,2.0,1\n2.0,0.0,1").site_names == ("0.0", "2.0", "10.0")


def test_numbered_sites_match_a_list_that_has_them_as_floats(import_links, tmp_path):
    (tmp_path / "sites.csv").write_text("site\n2.0\n1.0\n0.0")
    topology = import_links(f"{HEADER}\n0,1,1\n1,2,1", sites_path=tmp_path / "sites.csv")
    assert topology.get_link_routers(0) == ("0.0", "1.0")


def test_a_name_with_a_decimal_comma_is_no_list(import_links):
    header = "source;target;capacity_gbps;srlg;tags;circuit_id"
    topology = import_links(f"{header}\nA;B;1,5;7,0;3,0;11,0\nB;C;1;8,0;;12,0\nA;C;1;;;")
    assert topology.group_links == {"7.0": (0,), "8.0": (1,)}
    assert (topology.link_tags, topology.circuit_ids) == ({"3": (0,)}, {0: "11", 1: "12"})


def test_a_list_may_end_in_group_0_beside_decimal_commas(import_links):
    topology = import_links("source;target;capacity_gbps;srlg\nA;B;1,5;12,0\nB;C;1;12,5")
    assert topology.group_links == {"0": (0,), "12": (0, 1), "5": (1,)}


def test_spellings_of_a_group_are_merged(import_links):
    topology = import_links(f"{HEADER},srlg\nA,B,1,20;Duct-A\nB,C,1,20.0;duct-a;DUCT-A")
    assert topology.group_links == {"20": (0, 1), "Duct-A": (0, 1)}


@pytest.mark.parametrize("spelling", ["old duct\u200b", "old  duct", "old du\xadct"])
def test_an_invisible_difference_splits_no_group_or_tag(import_links, spelling):
    text = f"{HEADER},srlg,tags\nA,B,1,old duct,old duct\nB,C,1,{spelling},{spelling}"
    topology = import_links(text)
    assert topology.group_links == topology.link_tags == {"old duct": (0, 1)}


def test_a_stored_topology_has_literal_sites_and_one_spelling_of_a_group(tmp_path):
    (tmp_path / "sites.csv").write_text("site\n2\n2.0\n#2")
    (tmp_path / "links.csv").write_text(f"{HEADER},latency_ms,srlg\n2,2.0,1,1,a\n#2,2,1,1,A")
    topology = read_topology(tmp_path)
    assert topology.site_names == ("2", "2.0", "#2")
    assert topology.group_links == {"a": (0, 1)}


@pytest.mark.parametrize("attributes", [("", 'id="0"'), ('id="e"', 'id="e"')])
def test_parallel_graphml_edges_are_kept_whatever_their_ids(import_links, attributes):
    edges = "".join(f'<edge {each} source="A" target="B"/>' for each in attributes)
    text = (
        '<graphml xmlns="http://graphml.graphdrawing.org/xmlns"><graph edgedefault="undirected">'
        f'<node id="A"/><node id="B"/>{edges}</graph></graphml>'
    )
    assert import_links(text, "links.graphml", default_capacity_gbps=1).link_count == 2


def test_plan_names_the_link_that_an_index_selects(tmp_path, capsys):
    links, traffic = tmp_path / "links.csv", tmp_path / "traffic.csv"
    links.write_text(f"{HEADER},status\nA,C,1,planned\nA,B,1,up\nB,C,1,up")
    traffic.write_text("source,target,rate_gbps\nA,B,1")
    assert main(["plan", str(links), f"--traffic={traffic}", "--fail-link=1"]) == 0
    assert "Failing link 1 between 'B' and 'C'." in capsys.readouterr().out
