"""The inventory and the commands name equipment by the scenario that ``configure`` is given."""

from pathlib import Path

import pytest

from geltrun.model.errors import InputError
from geltrun.model.node import NodeId, Role
from geltrun.node.inventory import read_inventory
from geltrun.ops.formats.inventory_csv import read_inventory_csv
from tests.commands import run_command

HEADER = "circuit_id,source,target,capacity_gbps,latency_ms,srlg"
LINKS = ["ab,a,b,100,1,duct", "bc,b,c,100,1,", "ca,c,a,100,1,"]
NODES = "controller-0", "replayer-0", "router-0", "router-1", "router-2"


def import_scenario(name, links, sites="abc"):
    Path("links.csv").write_text("\n".join([HEADER, *links]))
    Path("sites.csv").write_text("\n".join(["site", *sites]))
    options = "--sites", "sites.csv", "--traffic", "traffic.csv", "--slices", 1
    assert run_command("import", "links.csv", name, *options) == 0


@pytest.mark.parametrize(
    ("links", "sites", "message"),
    [
        (LINKS[::-1], "abc", None),
        (LINKS, "acb", "router-1 is 'c' in the scenario, but 'b' in deployment"),
        ([*LINKS[:2], "ca,c,a,100,1,duct"], "abc", "the shared-risk group 'duct'"),
        (["ca,c,a,100,1,duct", *LINKS[:2]], "abc", "the shared-risk group 'duct'"),
        ([LINKS[0], "ca,b,c,100,1,", "bc,c,a,100,1,"], "abc", "the circuit ID '"),
    ],
)
def test_a_later_export_must_name_what_the_deployment_does(
    tmp_path, monkeypatch, capsys, links, sites, message
):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "traffic.csv").write_text("source,target,rate_gbps\na,b,10\n")
    rows = [f"{node},127.0.0.1,{7000 + index},{node}" for index, node in enumerate(NODES)]
    (tmp_path / "inventory.csv").write_text("\n".join(["node,host,port,data_directory", *rows]))
    import_scenario("first", LINKS)
    assert run_command("provision", "first", "deployment", "--workers", 1) == 0
    import_scenario("second", links, sites)
    options = "--deployment", "deployment", "--inventory", "inventory.csv", "--output", "cluster"
    assert run_command("configure", "second", *options) == (2 if message else 0)
    assert (message or "") in capsys.readouterr().err


def read_host(tmp_path, host):
    (path := tmp_path / "inventory.csv").write_text(
        f"node,host,port,data_directory\nrouter-0,{host},1,a"
    )
    return read_inventory_csv(path, [NodeId(Role.ROUTER, 0)]).entries["router-0"].host


@pytest.mark.parametrize("host", ["127.0.0.010", "10.0.0.300", "10.1", "0x7f.0.0.1", "2130706433"])
def test_an_address_that_the_resolver_would_reinterpret_is_refused(tmp_path, host):
    with pytest.raises(InputError, match="without leading zeros"):
        read_host(tmp_path, host)


@pytest.mark.parametrize("host", ["10.0.0.10", "010.example.net", "r1", "::ffff:10.0.0.1"])
def test_names_and_plain_addresses_are_kept(tmp_path, host):
    assert read_host(tmp_path, host) == host


def test_the_host_of_an_edited_entry_may_have_capitals(tmp_path):
    entry = '{"host": "Paris-1", "port": 1, "data_directory": "a"}'
    (path := tmp_path / "inventory.json").write_text(
        f'{{"entries": {{"controller-0-1": {entry}}}}}'
    )
    assert read_inventory(path).find_host_nodes("Paris-1") == [NodeId(Role.CONTROLLER, 0, 1)]
