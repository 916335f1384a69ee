"""Devices, cables, masks and units as inventories, routers and dashboards export them."""

import logging

import pytest

from geltrun import api
from geltrun.ops.formats.policy_file import read_policy
from geltrun.ops.formats.toml_files import read_toml

START_S = 1_767_607_200
ROUTERS = "Name,Site\nlon-1,London\nlon-2,London\npar-1,Paris\n"
CIRCUIT_HEADER = "source,a_device,target,z_device\n"


@pytest.fixture
def write_file(tmp_path):
    def write_text(name, text):
        (tmp_path / name).write_text(text)
        return tmp_path / name

    return write_text


@pytest.fixture
def import_links(write_file):
    def import_text(text, routers=None, **options):
        routers_path = routers and write_file("routers.csv", routers)
        options = api.TopologyOptions(
            default_capacity_gbps=100, routers_path=routers_path, **options
        )
        return api.import_topology(write_file("links.csv", text), options)

    return import_text


@pytest.fixture
def import_rates(write_file, import_links):
    def import_text(text, links="source,target\nA,B\n"):
        return api.import_traffic(write_file("traffic.csv", text), import_links(links))

    return import_text


@pytest.mark.parametrize("header", ["admin_group", "Affinity"])
def test_each_bit_of_a_mask_is_a_tag(import_links, header):
    rows = "A,B,0x1,\nB,C,0X00000005,sea\nC,D,0x0,\nD,E,red,\n"
    topology = import_links(f"source,target,{header},tags\n{rows}")
    assert topology.link_tags == {"0x1": (0, 1), "0x4": (1,), "red": (3,), "sea": (1,)}


def test_a_decimal_mask_needs_an_option(import_links):
    text = "source,target,admin_group\nA,B,1\nB,C,5\n"
    with pytest.raises(api.InputError, match=r"row 3.* 0x5 if it is a bit mask, or --column tags="):
        import_links(text)
    assert import_links(text, columns={"tags": "admin_group"}).link_tags == {"1": (0,), "5": (1,)}
    assert import_links(text.replace("5", "1;5")).link_tags == {"1": (0, 1), "5": (1,)}


def test_a_mask_among_plain_tags_is_named(import_links, caplog):
    assert import_links("source,target,tags\nA,B,0x5\n").link_tags == {"0x5": (0,)}
    assert "'0x5' each count as one tag" in caplog.text


@pytest.mark.parametrize(
    "text",
    [
        "Device A,Termination A,Device B,Termination B\n"
        "lon-1,et-0,lon-2,et-0\nlon-2,et-1,par-1,et-0",
        "Device A,Device B\nlon-1,lon-2\nlon-2,par-1",
        "side_a_site,side_a_device,side_b_site,side_b_device\n"
        "London,lon-1,London,lon-2\nLondon,lon-2,Paris,par-1",
        "source,a_device,target,z_device\nlon-1,mux-1,lon-2,mux-2\nlon-2,mux-2,par-1,mux-3",
    ],
)
def test_the_ends_of_a_link_are_the_listed_routers(import_links, text):
    topology = import_links(text, ROUTERS)
    assert topology.site_names == ("London", "Paris")
    assert topology.router_names == ("lon-1", "lon-2", "par-1")
    assert (topology.link_source.tolist(), topology.link_target.tolist()) == ([0, 1], [1, 2])


def test_terminations_are_sites_only_without_devices(import_links):
    assert import_links("Termination A,Termination Z\nOslo,Rome").site_names == ("Oslo", "Rome")
    text = "Device A,Termination A,Device B,Termination B\nr1,Oslo,r2,Rome"
    with pytest.raises(api.InputError, match=r"--routers FILE.*--column source=HEADER"):
        import_links(text)
    columns = {"source": "Termination A", "target": "Termination B"}
    assert import_links(text, columns=columns).site_names == ("Oslo", "Rome")


def test_devices_without_links_refuse_no_file(import_links, caplog):
    links = "source,target\nlon-1,lon-2\nlon-2,par-1"
    topology = import_links(links, f"{ROUTERS},Paris\npdu,Paris\npdu,London\nspare,\nlon-3,London")
    assert topology.router_names == ("lon-1", "lon-2", "par-1", "lon-3")
    assert "4 rows without a site or a unique name are left out" in caplog.text
    assert "no link ends at 'lon-3'" in caplog.text
    with pytest.raises(api.InputError, match=r"row 5.*a name that no earlier row has"):
        import_links(links, f"{ROUTERS}par-1,London")


def test_a_site_whose_routers_are_not_connected_is_named(import_links, caplog):
    text = f"{CIRCUIT_HEADER}London,lon-1,Paris,par-1\nParis,par-2,Rome,rom-1\n"
    import_links(f"{text}Paris,par-1,Paris,par-2")
    assert "no links connect" not in caplog.text
    import_links(text)
    assert "no links connect all routers of the sites 'Paris'," in caplog.text


def test_a_router_with_and_without_its_domain_is_refused(import_links):
    text = f"{CIRCUIT_HEADER}London,lon-1,Paris,PAR-1.example.net\nParis,par-1,Rome,rom-1\n"
    with pytest.raises(api.InputError, match=r"both 'par-1' and 'PAR-1\.example\.net' in site"):
        import_links(text)


@pytest.mark.parametrize(
    ("pair", "expected_gbps"), [("Paris,Rome", 90), ("London,Paris", 5)], ids=["fits", "exceeds"]
)
def test_a_rate_is_bounded_by_the_long_haul_links_of_its_own_sites(
    import_rates, pair, expected_gbps
):
    links = "source,a_device,target,z_device,capacity_gbps\nLondon,lon-1,London,lon-2,400\n"
    links += "London,lon-2,Paris,par-1,10\nParis,par-1,Rome,rom-1,100\n"
    rows = [f"{START_S + 300 * i},{pair},{90 if i == 9 else 5}" for i in range(24)]
    series = import_rates("\n".join(["time,source,target,rate_gbps", *rows]), links)
    assert series.rate_gbps.max() == expected_gbps


@pytest.mark.parametrize(
    ("header", "cell", "expected_gbps"),
    [
        ("value", "10 Gib/s", 10.73741824),
        ("value", "1 GiB/s", 8.589934592),
        ("value", "1024 Mibit/s", 1.073741824),
        ("Rate (MiB/s)", "1024", 8.589934592),
        ("rate_kibps", "1000000", 1.024),
    ],
)
def test_binary_prefixes_are_powers_of_1024(import_rates, header, cell, expected_gbps):
    series = import_rates(f"source,target,{header}\nA,B,{cell}\n")
    assert series.rate_gbps.item() == pytest.approx(expected_gbps)


@pytest.mark.parametrize(("interval_s", "has_warning"), [(60, True), (300, False), (900, True)])
def test_an_interval_that_other_files_give_too_names_the_option(
    import_rates, caplog, interval_s, has_warning
):
    rows = [f"{START_S + interval_s * index},A,B,10" for index in range(20)]
    with caplog.at_level(logging.WARNING):
        series = import_rates("\n".join(["time,source,target,rate_gbps", *rows]))
    assert series.interval_s == interval_s
    assert ("--traffic-interval" in caplog.text) == has_warning


@pytest.mark.parametrize("quote", ['"', "'", '"""', "'''"])
def test_dots_in_strings_and_comments_are_no_keys(write_file, quote):
    circuits = ", ".join(f"{quote}{index}.WAVE.100200..EXNT{quote}" for index in range(40))
    text = f"[[ceilings]]\nmax_utilization = 0.5 # {'.' * 80}\ncircuits = [{circuits}]\n"
    assert len(read_policy(write_file("policy.toml", text)).ceilings[0].links) == 40


@pytest.mark.parametrize(
    "text",
    ['"a".' * 70 + "a = 1", 'x = { a = """\n""", ' + "b." * 70 + 'b = "" }', "# '\n" + "a." * 70],
)
def test_no_string_hides_a_long_dotted_key(write_file, text):
    with pytest.raises(api.InputError, match="has 70 dots in one key"):
        read_toml(write_file("scenario.toml", text))


@pytest.mark.parametrize(
    ("cell", "mask"), [("0000000a", "0xa"), ("00000011", "0x11"), ("00:00:00:05", "0x5")]
)
def test_a_hexadecimal_mask_without_its_prefix_is_refused(import_links, cell, mask):
    text = "source,target,admin_group\nA,B,00000010\n"
    assert import_links(text).link_tags == {"00000010": (0,)}
    with pytest.raises(api.InputError, match=f"row 3.* {mask} if it is a bit mask"):
        import_links(f"{text}B,C,{cell}\n")


def test_a_mask_may_precede_the_names_of_its_groups(import_links):
    topology = import_links("source,target,admin_group\nA,B,0x1 gold\nB,C,0x5 gold silver\n")
    assert topology.link_tags == {"0x1": (0, 1), "0x4": (1,), "gold": (0, 1), "silver": (1,)}


def test_a_named_column_of_tags_is_the_only_one(import_links):
    text = "source,target,color,affinity\nA,B,red,3\n"
    assert import_links(text, columns={"tags": "color"}).link_tags == {"red": (0,)}
    assert not import_links(text, columns={"tags": ""}).link_tags


@pytest.mark.parametrize(
    ("text", "routers"),
    [
        ("Termination A,Termination Z\nLondon,Paris\n# London,Rome", None),
        ("Device A,Device B\nlon-1,par-1\n#lon-1,lon-2", ROUTERS),
        (f"{CIRCUIT_HEADER}London,lon-1,Paris,par-1\n#London,lon-2,Paris,par-1", ROUTERS),
    ],
)
def test_a_comment_disables_a_link_whatever_columns_have_its_ends(import_links, text, routers):
    topology = import_links(text, routers)
    assert (topology.site_names, topology.link_count) == (("London", "Paris"), 1)


@pytest.mark.parametrize(
    ("header", "columns"), [("Side A,Termination Z", {}), ("Termination A,Far", {"target": "Far"})]
)
def test_a_termination_may_be_only_one_end(import_links, header, columns):
    assert import_links(f"{header}\nOslo,Rome", columns=columns).site_names == ("Oslo", "Rome")


def test_two_names_that_a_link_joins_are_two_routers(import_links):
    text = f"{CIRCUIT_HEADER}London,core,Paris,par-1\nLondon,core,London,core.backup\n"
    assert import_links(text).router_count == 3


def test_a_warning_names_no_option_that_a_list_of_routers_overrides(import_links, caplog):
    import_links("source,target\nlon-1,par-1\nlon-2,par-1", ROUTERS)
    assert "no links connect" in caplog.text
    assert "--one-router-per-site" not in caplog.text
