from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.model.codec import encode_value
from geltrun.model.errors import InputError
from geltrun.model.paths import PathSet
from geltrun.model.plan import PolicyTable
from geltrun.model.topology import Routers
from geltrun.ops.formats.identifiers_csv import import_identifiers
from geltrun.protocols.bgp.sr_policy import decode_nlri, encode_policies
from geltrun.protocols.gnmi.tree import build_columns
from geltrun.storage.deployment import write_deployment
from geltrun.storage.identifiers import read_identifiers, write_identifiers
from geltrun.storage.run_directory import RunDirectory
from tests.router.loopback_cluster import DEPLOYMENT
from tests.triangle_network import write_router_triangle, write_triangle

# From A, directly to B and to C.
TABLE = PolicyTable.from_flows(np.int32([1, 2]), PathSet.from_lists([[[0]], [[2]]]), np.ones(2))


def test_both_protocols_use_the_files_and_invent_no_label(tmp_path):
    topology = write_triangle(tmp_path)
    (tmp_path / "colors.csv").write_text("Class,Color\nDefault,4000000000\n")
    tables = import_identifiers(tmp_path, topology)
    # As if the circuit from A to C had been added later.
    tables = replace(tables, adjacency_sids=np.delete(tables.adjacency_sids, 1, axis=0))
    write_identifiers(RunDirectory(tmp_path), tables)
    identifiers = read_identifiers(RunDirectory(tmp_path), topology, [0])

    [(nlri, sub_tlvs)] = encode_policies(0, TABLE, identifiers).items()
    assert nlri == bytes.fromhex("60 00000000 ee6b2800 c0000202")
    assert sub_tlvs.startswith(bytes.fromhex("0d 06 00 00 03a9a000"))  # binding SID 15002
    assert decode_nlri(nlri) == (0, 4_000_000_000)

    columns = {each.path.rpartition("/")[2]: each for each in build_columns(topology, identifiers)}
    state = SimpleNamespace(policies=TABLE)
    assert (("DEFAULT", 4_000_000_000, "192.0.2.2"), "B") in columns["name"].read_rows(state)
    assert [label for _, label in columns["value"].read_rows(state)] == [24012]


@pytest.mark.parametrize(
    ("name", "text", "message"),
    [
        ("addresses", "site,address A,192.0.2.1", "no address for 'B', 'C'"),
        ("addresses", "site,address A,192.0.2.1 B,192.0.2.1", "row 3.*no other site"),
        ("addresses", "site,address A,2001:db8::1", "row 2.*IPv4"),
        ("adjacency_sids", "source,target,sid A,B,24012", "no SID for 'B > A'"),
        ("adjacency_sids", "source,target,sid A,B,3", "row 2.*from 16"),
        ("adjacency_sids", "source,target,sid A,B,16 A,B,17", "row 3.*one SID"),
        ("binding_sids", "source,target,sid A,C,24012", "row 2.*only once"),
        ("binding_sids", "source,target,sid,class A,C,99,gold", "row 2.*interactive"),
        ("colors", "class,color bulk,100", "distinct"),
    ],
)
def test_an_inconsistent_file_is_refused(tmp_path, name, text, message):
    topology = write_triangle(tmp_path)
    (tmp_path / f"{name}.csv").write_text(text.replace(" ", "\n"))
    with pytest.raises(InputError, match=message):
        import_identifiers(tmp_path, topology)


def test_a_policy_ends_at_the_anycast_address_of_its_site(tmp_path):
    topology = write_router_triangle(tmp_path)
    write_identifiers(RunDirectory(tmp_path), import_identifiers(tmp_path, topology))
    headend = topology.get_router_index("a2")
    identifiers = read_identifiers(RunDirectory(tmp_path), topology, [headend])
    hops = [("a2", "a1"), ("a1", "b1")], [("a2", "c"), ("c", "b2")]
    paths = PathSet.from_lists([[[topology.find_arc(*hop) for hop in path] for path in hops]])
    table = PolicyTable.from_flows(np.int32([topology.get_site_index("B")]), paths, np.ones(2))
    [(nlri, sub_tlvs)] = encode_policies(headend, table, identifiers).items()
    assert nlri.endswith(bytes([192, 0, 2, 2]))
    assert sub_tlvs.startswith(bytes.fromhex("0d 06 00 00 03a9a000"))  # binding SID 15002
    assert str(identifiers.get_router_address(headend)) == "192.0.2.12"


def test_derived_addresses_of_sites_and_routers_are_distinct(tmp_path):
    identifiers = read_identifiers(RunDirectory(tmp_path), write_router_triangle(tmp_path))
    addresses = {*map(identifiers.get_address, range(3))}
    assert len(addresses | {*map(identifiers.get_router_address, range(5))}) == 8


@pytest.mark.parametrize(
    ("name", "text", "message"),
    [
        ("router_addresses", "router,address a1,192.0.2.11", "no address for .*'b1'"),
        ("router_addresses", "router,address a1,192.0.2.1", "row 2.*anycast address of 'A'"),
        ("router_addresses", "router,address A,192.0.2.9", "row 2.*a router of the topology"),
        ("binding_sids", "source,target,sid a1,b1,99", "row 2.*a site of the topology"),
    ],
)
def test_an_inconsistent_file_of_routers_is_refused(tmp_path, name, text, message):
    topology = write_router_triangle(tmp_path)
    (tmp_path / f"{name}.csv").write_text(text.replace(" ", "\n"))
    with pytest.raises(InputError, match=message):
        import_identifiers(tmp_path, topology)


def test_a_stored_file_of_version_1_opens(tmp_path):
    topology, directory = write_triangle(tmp_path), RunDirectory(tmp_path)
    fields = vars(import_identifiers(tmp_path, topology)) | {"format_version": 1}
    del fields["router_addresses"]
    directory.identifier_path.write_bytes(encode_value(fields))
    assert str(read_identifiers(directory, topology).get_router_address(1)) == "192.0.2.2"


def test_a_migration_that_introduces_routers_keeps_the_derived_identifiers(tmp_path):
    directory, first = RunDirectory(tmp_path), DEPLOYMENT.network.topology
    write_deployment(DEPLOYMENT, directory.deployment_directory)
    routers = Routers((*first.site_names, "second"), np.int32([0, 1, 2, 3, 1]))
    identifiers = read_identifiers(directory, replace(first, routers=routers))
    addresses = [str(identifiers.get_router_address(router)) for router in range(5)]
    assert addresses == ["10.0.0.1", "10.0.0.2", "10.0.0.3", "10.0.0.4", "10.128.0.5"]
