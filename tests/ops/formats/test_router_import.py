"""Circuit inventories whose sites have several devices."""

import json
from pathlib import Path

import pytest

from geltrun import api
from geltrun.cli.main import main
from geltrun.model.errors import InputError
from geltrun.ops.formats.topology_csv import read_topology

HEADER = "Side A,Device A,Side Z,Device Z,Speed (Gbps),latency_ms\n"
ROWS = """fra,fra-1,fra,fra-2,400,0.1
fra,fra-1,ams,ams-1,100,4
fra,fra-2,ams,ams-2,100,4
ams,ams-1,ams,ams-2,400,0.1
fra,fra-2,par,,100,5
ams,ams-1,par,n/a,100,5
"""


@pytest.fixture
def import_rows(tmp_path):
    def import_text(text, name="circuits.csv", **options):
        for option in options.keys() & {"routers_path", "sites_path"}:
            (path := tmp_path / f"{option}.csv").write_text(options[option])
            options[option] = path
        (tmp_path / name).write_text(text)
        return api.import_topology(tmp_path / name, api.TopologyOptions(**options))

    return import_text


def get_router_sites(topology):
    sites = (topology.site_names[site] for site in topology.router_site)
    return dict(zip(topology.router_names, sites, strict=True))


def test_devices_become_routers(import_rows):
    topology = import_rows(HEADER + ROWS)
    assert topology.site_names == ("fra", "ams", "par")
    routers = {f"{site}-{index}": site for site in ("fra", "ams") for index in (1, 2)}
    assert get_router_sites(topology) == routers | {"par": "par"}
    ends = [topology.get_link_routers(link) for link in (0, 2, 5)]
    assert ends == [("fra-1", "fra-2"), ("fra-2", "ams-2"), ("ams-1", "par")]


def test_one_device_per_site_gives_the_topology_of_the_sites(import_rows):
    rows = "fra,r1,ams,r2,100,4\nams,r2,par,,100,5\n"
    topology = import_rows(HEADER + rows)
    assert not topology.has_routers
    assert topology.is_same_network(import_rows(HEADER + rows, ignores_devices=True))


def test_the_devices_may_be_ignored(import_rows):
    topology = import_rows(HEADER + ROWS, ignores_devices=True)
    assert topology.router_names == ("fra", "ams", "par")


def test_a_device_name_of_several_sites_is_qualified(import_rows, caplog):
    topology = import_rows(HEADER + "fra,core1,ams,core1,100,4\nfra,core2,ams,core1,100,4\n")
    assert get_router_sites(topology) == {"fra/core1": "fra", "ams/core1": "ams", "core2": "fra"}
    assert "SITE/DEVICE" in caplog.text


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("fra,,ams,ams-1,100,4", r"row 8: source_router is ''.*--one-router-per-site"),
        ("fra,fra-1,ams,AMS-1,100,4", r"row 8: target_router is 'AMS-1'; expected 'ams-1'"),
        ("FRA,fra-3,ams,ams-1,100,4", r"row 8: source is 'FRA'; expected 'fra'"),
    ],
)
def test_an_ambiguous_device_is_refused_with_its_row(import_rows, row, message):
    with pytest.raises(InputError, match=message.replace("row", "(row|line)")):
        import_rows(f"{HEADER}{ROWS}{row}\n")


def test_listed_sites_give_the_order_and_the_latency(import_rows):
    sites = "site,latitude,longitude\npar,48.9,2.4\nams,52.4,4.9\nfra,50.1,8.7\nmad,40.4,-3.7\n"
    topology = import_rows(HEADER + ROWS.replace(",4\n", ",\n"), sites_path=sites)
    assert topology.site_names == ("par", "ams", "fra", "mad")
    assert get_router_sites(topology)["mad"] == "mad"
    assert 1.5 < topology.link_latency_ms[1] == topology.link_latency_ms[2] < 4


def test_a_table_groups_the_nodes_of_a_graph(import_rows):
    nodes = [{"id": "a1"}, {"id": "a2", "lat": 50, "lon": 8}, {"id": "b1", "lat": 52, "lon": 5}]
    links = [{"source": name, "target": "b1", "capacity_gbps": 10} for name in ("a1", "a2")]
    text, routers = json.dumps({"nodes": nodes, "links": links}), "device,site\na1,A\na2,A\nb1,B\n"
    topology = import_rows(text, "graph.json", routers_path=routers)
    assert get_router_sites(topology) == {"a1": "A", "a2": "A", "b1": "B"}
    assert topology.latitude.tolist() == [50, 52]
    with pytest.raises(InputError, match="no row for the routers 'b1'"):
        import_rows(text, "graph.json", routers_path=routers.removesuffix("b1,B\n"))


@pytest.mark.parametrize("spelling", ["FRA", "fra."])
def test_a_second_spelling_of_a_site_in_the_table_of_routers_is_refused(import_rows, spelling):
    links = "source,target,capacity_gbps\nfra-1,ams-1,100\nfra-2,ams-1,100\n"
    routers = f"router,site\nfra-1,fra\nfra-2,{spelling}\nams-1,ams\n"
    with pytest.raises(InputError, match=f"row 3: site is '{spelling}'; expected 'fra'"):
        import_rows(links, routers_path=routers)


def test_the_example_with_routers_imports():
    directory = Path(__file__).parents[3] / "examples" / "routers"
    options = api.TopologyOptions(routers_path=directory / "routers.csv")
    topology = api.import_topology(directory / "links.csv", options)
    assert (topology.site_count, topology.router_count, topology.link_count) == (5, 7, 11)


def test_an_imported_inventory_is_simulated(tmp_path):
    (tmp_path / "circuits.csv").write_text(HEADER + ROWS)
    scenario, output = tmp_path / "scenario", tmp_path / "output"
    assert main(["import", str(tmp_path / "circuits.csv"), str(scenario), "--slices", "2"]) == 0
    assert read_topology(scenario).router_count == 5
    assert main(["simulate", str(scenario), "--cycles", "2", "--output", str(output)]) == 0
    assert json.loads((output / "report.json").read_text())["throughput_vs_optimum"] > 0.95
