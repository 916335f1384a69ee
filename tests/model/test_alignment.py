"""Provisioning from a fresh export, whose rows are in another order than the deployed ones."""

from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.model.alignment import Alignment, align_scenario
from geltrun.model.codec import compute_digest
from geltrun.model.errors import InputError
from geltrun.model.migration import check_compatible
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.scenario import write_scenario
from geltrun.ops.formats.topology_csv import Link, Site, build_topology
from geltrun.ops.operations.drain import find_group_links
from geltrun.storage.deployment import read_network
from tests.commands import run_command


def build_export(site_names, *rows):
    """Each row is (ends, capacity_gbps, circuit_id, groups, reverse_capacity_gbps), or a prefix."""
    links = [Link(*map(site_names.index, ends), gbps, 1.0, *rest) for ends, gbps, *rest in rows]
    return build_topology(Path(), list(map(Site, site_names)), links)


def build_scenario(topology, faults=()):
    """The first site sends 1 Gbps to the second, and 2 Gbps to the third."""
    source, target = np.array([[0, 0], [1, 2]], np.int32)
    traffic = TrafficSeries(source, target, np.array([[1.0, 2.0]]), 0.0, 300.0)
    return Scenario(topology, traffic, traffic, slice_count=2, faults=faults)


DEPLOYED = build_export("abc", ("ab", 10, "X"), ("ab", 20, "Y"), ("bc", 30, "Z"))
EXPORT = build_export(
    "cdba", ("dc", 40, "NEW"), ("cb", 30, "Z", ("duct",), 35), ("ab", 25, "Y"), ("ac", 50)
)


def test_circuit_keeps_the_id_that_was_deployed_as_a_float():
    deployed = build_export("abc", ("ab", 10, "7.0"), ("bc", 30, "8.0"))
    export = build_export("abc", ("bc", 30, "8"), ("ab", 10, "7"), ("ac", 10, "9"))
    topology = Alignment.from_topologies(deployed, export).topology
    assert (topology.circuit_ids, topology.retired_links) == ({0: "7.0", 1: "8.0", 2: "9"}, set())


def test_circuit_keeps_the_id_that_was_deployed_as_an_integer():
    deployed = build_export("abc", ("ab", 10, "7"), ("bc", 30, "8"))
    export = build_export("abc", ("bc", 30, "8.0"), ("ab", 20, "7.0"), ("ac", 10, "9"))
    topology = Alignment.from_topologies(deployed, export).topology
    assert (topology.circuit_ids, topology.retired_links) == ({0: "7", 1: "8", 2: "9"}, set())


@pytest.mark.parametrize(
    ("name", "spelling"), [("7", "7.0"), ("7.0", "7"), ("7,0", "7"), ("Duct", "DUCT")]
)
def test_a_group_and_a_circuit_keep_their_deployed_spelling(name, spelling):
    deployed = replace(build_export("abc", ("ab", 10, name)), risk_groups={name: (0,)})
    export = build_export("abc", ("bc", 30, "new"), ("ab", 20, spelling))
    export = replace(export, risk_groups={spelling: (0, 1), "other": (0,)})
    topology = Alignment.from_topologies(deployed, export).topology
    assert topology.group_links == {name: (0, 1), "other": (1,)}
    assert topology.circuit_ids == {0: name, 1: "new"}


@pytest.mark.parametrize("spelling", ["duct", "Duct"])
def test_each_deployed_spelling_of_a_group_gets_its_new_links(spelling):
    deployed = build_export("abc", ("ab", 10, "1"), ("bc", 10, "2"))
    deployed = replace(deployed, risk_groups={"DUCT": (1,), "duct": (0,)})
    export = build_export("abc", ("ab", 10, "1"), ("bc", 10, "2"), ("ac", 10, "3"))
    export = replace(export, risk_groups={spelling: (0, 1, 2)})
    topology = Alignment.from_topologies(deployed, export).topology
    assert topology.group_links == {"DUCT": (0, 1, 2), "duct": (0, 1, 2)}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A deployment of 0.6.0 keeps both groups."
)
def test_a_drain_covers_both_deployed_spellings_of_a_group():
    links = build_export("abc", ("ab", 10, "1"), ("bc", 10, "2"))
    network = SimpleNamespace(topology=replace(links, risk_groups={"DUCT": (1,), "duct": (0,)}))
    assert find_group_links({"deployment": network}, "duct") == {0, 1}


def test_circuits_keep_their_rows_and_directions():
    faults = Fault(FaultKind.LINK_DOWN, 1, 0), Fault(FaultKind.ROUTER_RESTART, 3, 0)
    aligned = align_scenario(DEPLOYED, build_scenario(EXPORT, faults))
    kept_rows = ("ab", 0, "X"), ("ab", 25, "Y"), ("bc", 35, "Z", ("duct",), 30.0)
    expected = build_export("abcd", *kept_rows, ("dc", 40, "NEW"), ("ac", 50))
    assert compute_digest(aligned.topology) == compute_digest(expected)
    assert [fault.target for fault in aligned.faults] == [2, 0]
    for series in aligned.traffic, aligned.history:
        assert (series.source.tolist(), series.target.tolist()) == ([2, 2], [1, 3])
        assert series.rate_gbps.tolist() == [[2, 1]]


@pytest.mark.parametrize(
    ("deployed_rows", "export_rows", "expected_index", "expected_ids"),
    [
        ([("ab", 1), ("bc", 1)], [("cb", 1, "Q"), ("ab", 1), ("ab", 1)], [1, 0, 2], {1: "Q"}),
        ([("ab", 1, "X"), ("bc", 1)], [("ab", 1)], [0], {0: "X"}),
        ([("ab", 1, "X")], [("ab", 1, "Y")], [1], {0: "X", 1: "Y"}),
        ([("ab", 0, "X")], [("bc", 1, "X")], [1], {1: "X"}),
        ([("ab", 1, "X"), ("ab", 2)], [("ab", 4, "Y"), ("ab", 2)], [2, 1], {0: "X", 2: "Y"}),
        ([("ab", 2)], [("ab", 4, "Y"), ("ab", 2)], [1, 0], {1: "Y"}),
        ([("ab", 4), ("ab", 1)], [("ba", 1), ("ab", 4)], [1, 0], {}),
        ([("ab", 4), ("ab", 1)], [("ab", 1, "X"), ("ab", 4, "Y")], [1, 0], {0: "Y", 1: "X"}),
        ([("ab", 4, "", ("duct",)), ("ab", 4)], [("ab", 4), ("ab", 4, "", ("duct",))], [1, 0], {}),
        ([("ab", 4), ("ab", 1)], [("ab", 8), ("ab", 4)], [0, 1], {}),
        ([("ab", 4)], [("ab", 1), ("ab", 4)], [1, 0], {}),
        ([("ab", 4)], [("ab", 0), ("ab", 4)], [0, 1], {}),
        ([("ab", 4), ("ab", 1)], [("ab", 4, "Y"), ("ab", 1)], [0, 1], {0: "Y"}),
    ],
)
def test_links_match_by_their_ends_only_without_an_id(
    deployed_rows, export_rows, expected_index, expected_ids
):
    topologies = build_export("abc", *deployed_rows), build_export("abc", *export_rows)
    alignment = Alignment.from_topologies(*topologies)
    assert alignment.link_index.tolist() == expected_index
    assert (alignment.topology.circuit_ids or {}) == expected_ids


@pytest.mark.parametrize(
    ("export", "expected_text"),
    [
        (build_export("ab", ("ab", 10, "X")), "site 'c' is in the deployment"),
        (build_export("abc", ("ac", 10, "X")), "circuit X between 'a' and 'c', but"),
        (
            build_export("abc", ("ab", 20), ("bc", 30)),
            "circuit Y between 'a' and 'b' or a parallel",
        ),
    ],
)
def test_a_mismatch_names_the_site_or_circuit(export, expected_text):
    with pytest.raises(InputError, match=expected_text):
        Alignment.from_topologies(DEPLOYED, export)


def test_provisioning_again_keeps_the_segment_depth_and_names_restored_circuits(
    tmp_path, monkeypatch, capsys
):
    monkeypatch.chdir(tmp_path)
    retired = build_export("abc", ("ab", 0, "X"), ("ab", 20, "Y"), ("bc", 30, "Z"))
    write_scenario(build_scenario(retired), Path("first"))
    write_scenario(build_scenario(DEPLOYED), Path("export"))
    assert run_command("provision", "first", "old", "--max-segment-depth", 4) == 0
    assert run_command("provision", "export", "new", "--from", "old") == 0
    assert "Restored circuit X between 'a' and 'b'" in capsys.readouterr().out
    assert read_network(Path("new")).max_segment_depth == 4


def test_provisioning_again_names_resized_circuits(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    resized = build_export("abc", ("ab", 0, "X"), ("ab", 20, "Y"), ("bc", 15, "Z"))
    write_scenario(build_scenario(resized), Path("first"))
    write_scenario(build_scenario(DEPLOYED), Path("export"))
    assert run_command("provision", "first", "old") == 0
    assert run_command("provision", "export", "new", "--from", "old") == 0
    assert [line for line in capsys.readouterr().out.splitlines() if "Resized" in line] == [
        "Resized circuit Z between 'b' and 'c' from 15 to 30 Gbps"
    ]


def test_a_deployment_from_a_fresh_export_can_be_tried_and_migrated_to(
    tmp_path, monkeypatch, capsys
):
    monkeypatch.chdir(tmp_path)
    write_scenario(build_scenario(DEPLOYED), Path("first"))
    write_scenario(build_scenario(EXPORT), Path("export"))
    assert run_command("provision", "first", "old") == 0
    assert run_command("provision", "export", "new", "--from", "old") == 0
    assert "Retired circuit X between 'a' and 'b'\nAdded circuit NEW" in capsys.readouterr().out
    assert run_command("plan", "export", "--deployment", "new", "--fail-link", 0) == 0
    assert "c > d 1.00 0.00" in " ".join(capsys.readouterr().out.split())  # row 0 of the export
    assert run_command("simulate", "export", "--deployment", "new") == 0

    old, new = read_network(Path("old")), read_network(Path("new"))
    check_compatible(old, new)
    swapped = replace(new.topology, circuit_ids={0: "Y", 1: "X"})
    with pytest.raises(InputError, match=r"row 0 is circuit X .* and circuit Y"):
        check_compatible(old, replace(new, topology=swapped))
