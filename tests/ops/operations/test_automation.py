"""Operator commands through ``--json`` and the Python API, and their records, on processes."""

import asyncio
import errno
import getpass
import json
import socket
from contextlib import ExitStack
from dataclasses import replace
from unittest.mock import AsyncMock

import numpy as np
import pytest

from geltrun import api
from geltrun.cli.main import main
from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.events import CommandReceived, RolloutFinished
from geltrun.model.intent import CommandOrigin, IntentWrite
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.traffic import TrafficSeries
from geltrun.node.inventory import list_nodes
from geltrun.ops.formats.scenario import write_scenario
from geltrun.ops.inspection.tables import format_view
from geltrun.ops.inspection.timeline import TimelineEntry
from geltrun.ops.operations.client import OperatorClient
from geltrun.protocols.rpc.operations_messages import decode_intent_write, encode_intent_write
from geltrun.storage.deployment import read_network
from tests.commands import list_events, start_command, wait_until
from tests.topologies import build_topology

# Links 0 to 3 form a ring, and links 4 to 7 are parallel to them.
GROUPS = {"east": (0, 1), "north": (1, 2), "span": (3, 7), "west": (0, 3, 4, 7)}
TOPOLOGY = replace(
    build_topology([(link % 4, (link + 1) % 4, 400, 1) for link in range(8)]), risk_groups=GROUPS
)
HOSTILE_REASON = "=cmd|' /C calc'!A0 <script>alert(1)</script> {0} %s \u00fcn\u00ef"


def build_scenario(row_count, faults=()):
    source, target = np.array(np.nonzero(1 - np.eye(4)), np.int32)
    traffic = TrafficSeries(source, target, np.full((row_count, 12), 10.0), 0.0, 300.0)
    history = replace(traffic, rate_gbps=traffic.rate_gbps[:4])
    return replace(Scenario(TOPOLOGY, traffic, history, 2), faults=tuple(faults))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("automation")
    write_scenario(build_scenario(900), root / "scenario")
    assert main(["provision", str(root / "scenario"), str(root / "deployment")]) == 0
    with ExitStack() as stack:
        nodes = list_nodes(read_network(root / "deployment"))
        entries = stack.enter_context(reserve_loopback_ports(nodes)).entries
        rows = [f"{node},127.0.0.1,{each.port},nodes/{node}\n" for node, each in entries.items()]
        (root / "inventory.csv").write_text("node,host,port,data_directory\n" + "".join(rows))
        options = ["--deployment", root / "deployment", "--inventory", root / "inventory.csv"]
        options += ["--cycle-seconds", 2, "--start-delay", 5, "--output", root / "cluster"]
        assert main(list(map(str, ["configure", root / "scenario", *options]))) == 0
        stack.enter_context(start_command("start", root / "cluster", "--host", "127.0.0.1"))
        for writer in "controller-0", "controller-1":
            wait_until(lambda: list_events(root / "cluster", writer, RolloutFinished))  # noqa: B023 (called at once)
        yield root / "cluster"


@pytest.fixture
def read_json(capsys):
    def run_command(*arguments, expected_status=0):
        capsys.readouterr()
        assert main([*map(str, arguments), "--json"]) == expected_status
        return json.loads(capsys.readouterr().out)

    return run_command


@pytest.fixture
def wait_for_entries(cluster, read_json):
    def wait(is_selected, count=1):
        def list_entries():
            return list(filter(is_selected, read_json("events", cluster)["events"]))

        wait_until(lambda: len(list_entries()) >= count)
        return list_entries()

    return wait


def test_events_names_the_user_and_the_reason_of_a_drain(
    cluster, read_json, wait_for_entries, monkeypatch, capsys
):
    monkeypatch.delenv("SUDO_USER", raising=False)
    result = read_json("drain", cluster, "--group", "east", "--reason", HOSTILE_REASON)
    assert (result["outcome"], result["links"]) == ("completed", ["0", "1"])
    assert result["predicted_loss"]["lost_gbps"] == 0
    status = read_json("status", cluster)
    assert (status["drained_links"], status["drained_groups"]) == ([0, 1], ["east"])
    assert read_json("undrain", cluster, "--group", "east")["links"] == ["0", "1"]

    entries = wait_for_entries(lambda entry: entry["reason"] == HOSTILE_REASON, 3)
    assert [(each["kind"], each["link"], each["detail"]) for each in entries] == [
        ("command", None, "drain --group east"),
        ("drain", "0", ""),
        ("drain", "1", ""),
    ]
    assert {each["user"] for each in entries} == {f"{getpass.getuser()}@{socket.gethostname()}"}
    assert main(["events", str(cluster)]) == 0
    assert HOSTILE_REASON in capsys.readouterr().out


def test_undrain_of_a_group_keeps_the_links_of_another_drained_group(cluster, read_json):
    api.drain_equipment(cluster, groups=["east", "north"])
    result = api.undrain_equipment(cluster, groups="east")
    assert result.links == ["0"]
    assert "'north' is drained too" in result.messages[0]
    assert read_json("status", cluster)["drained_groups"] == ["north"]
    assert api.undrain_equipment(cluster, groups="north").links == ["1", "2"]


def test_refused_command_and_dry_run_have_a_result_and_no_record(cluster, read_json):
    result = read_json("drain", cluster, "--group", "west", "--reason", "none", expected_status=2)
    assert result["outcome"] == "refused"
    assert "cut off" in result["error"]
    assert result["predicted_loss"]["lost_gbps"] == pytest.approx(60, rel=0.05)
    assert api.drain_equipment(cluster, links=[5], dry_run=True, reason="none").outcome == "dry_run"
    api.unfreeze_slice(cluster, 0, reason="later")

    def list_reasons():
        return [each.origin.reason for each in list_events(cluster, "router-0", CommandReceived)]

    wait_until(lambda: "later" in list_reasons())
    assert list_reasons().count("later") == 1
    assert "none" not in list_reasons()


def test_api_freezes_and_switches_shares_inside_a_running_event_loop(
    cluster, read_json, wait_for_entries
):
    async def run_commands():
        api.freeze_slice(cluster, 1, reason="canary", on_message=messages.append)
        assert api.fetch_migration_status(cluster).slices[1].controller == "frozen"
        api.unfreeze_slice(cluster, 1)
        for mode in "static", "dynamic":
            api.set_share_mode(cluster, mode, on_message=messages.append)

    messages = []
    asyncio.run(run_commands())
    assert messages.pop(0) == "Predicted loss: none of the 120 Gbps offered now."
    assert messages == ["Slice 1 is frozen.", "The shares are static.", "The shares are dynamic."]
    [entry] = wait_for_entries(lambda entry: entry["kind"] == "freeze")
    assert (entry["slice"], entry["reason"]) == (1, "canary")


def test_events_tells_the_steps_of_a_migration_apart(cluster, read_json, wait_for_entries):
    first_id = api.fetch_migration_status(cluster).slices[0].deployment_id
    added = api.add_circuit(cluster, "X-1", "s0", "s1", capacity_gbps=100, latency_ms=1, reason="a")
    result = api.run_migration_step(cluster, "prepare", cluster / "deployment", reason="back")
    assert {(e.state, e.deployment_id, e.other_deployment_id) for e in result.slices} == {
        ("prepared", added.deployment_id, first_id)
    }
    for step in "commit", "finish":
        result = read_json("migrate", step, cluster, "--to", cluster / "deployment")
    assert {(e["state"], e["deployment_id"]) for e in result["slices"]} == {("active", first_id)}

    entries = wait_for_entries(lambda e: e["kind"] == "migration" and e["slice"] == 0, 6)
    assert [each["detail"].partition(":")[0] for each in entries] == [
        f"{step} deployment {deployment_id}"
        for deployment_id in (added.deployment_id, first_id)
        for step in ("prepare", "commit", "finish")
    ]
    [entry] = wait_for_entries(lambda entry: entry["reason"] == "a")
    assert entry["detail"] == "circuit add X-1 s0 s1 --capacity-gbps 100 --latency-ms 1"


@pytest.mark.parametrize(
    ("function", "arguments", "options", "expected_text"),
    [
        (api.drain_equipment, (), {"links": [0], "reason": "x" * 501}, "501 characters"),
        (api.drain_equipment, (), {"links": [0], "reason": "\x1b[2J"}, "control characters"),
        (api.drain_equipment, (), {"links": [0], "reason": "a\udcff"}, "UTF-8"),
        (api.drain_equipment, (), {"groups": ["south"]}, "group 'south' is not"),
        (api.drain_equipment, (), {"links": [0], "sites": ["s0"]}, "exactly one"),
        (api.undrain_equipment, (), {}, "exactly one"),
        (api.freeze_slice, (-1,), {}, "slice is -1"),
        (api.freeze_slice, (0,), {"timeout_s": float("nan")}, "timeout_s is nan"),
        (api.set_share_mode, ("fast",), {}, "mode is 'fast'"),
        (api.resize_circuit, (0,), {"capacity_gbps": -1}, "capacity_gbps is -1"),
        (api.run_migration_step, ("commit", "absent"), {"slices": iter([])}, "slices is empty"),
        (api.run_migration_step, ("undo", "absent"), {}, "step is 'undo'"),
    ],
)
def test_api_refuses_invalid_input(cluster, function, arguments, options, expected_text):
    with pytest.raises(api.CommandRefusedError, match=expected_text) as error:
        function(cluster, *arguments, **options)
    assert error.value.result.outcome == "refused"
    assert str(error.value).isprintable()


def test_api_reads_an_iterator_once(cluster):
    with pytest.raises(api.CommandRefusedError, match="slice is 7") as error:
        api.run_migration_step(cluster, "commit", cluster / "deployment", slices=iter([7]))
    assert error.value.result.command.endswith("--slice 7")
    state = api.read_cluster_state(cluster)
    expected, actual = (
        api.sweep_failures(state.topology, state.demands, each(["site"])) for each in (list, iter)
    )
    assert len(actual) == len(expected) > 0


@pytest.mark.parametrize(
    ("error", "expected_status"), [(OSError(errno.ENOSPC, "full"), 3), (KeyboardInterrupt(), 130)]
)
def test_json_has_a_result_after_a_fault_of_the_operators_machine(
    cluster, read_json, monkeypatch, error, expected_status
):
    monkeypatch.setattr(OperatorClient, "fetch_quorum", AsyncMock(side_effect=error))
    result = read_json("undrain", cluster, "--link", 0, expected_status=expected_status)
    assert (result["command"], result["outcome"]) == ("undrain --link 0", "failed")


def test_json_has_a_result_for_an_invalid_command_line(read_json, capsys):
    assert "needs --to" in read_json("migrate", "commit", "cluster", expected_status=2)["error"]
    with pytest.raises(SystemExit, match="2"):
        main(["circuit", "retire", "cluster", "X-1", "--timeout", "0", "--json"])
    result = json.loads(capsys.readouterr().out)
    assert result["outcome"] == "refused" and "--timeout" in result["error"]


def test_a_sweep_starts_from_the_traffic_and_the_drains_of_the_cluster(cluster, read_json):
    api.drain_equipment(cluster, groups="east")
    api.drain_equipment(cluster, sites="s3")
    try:
        state = api.read_cluster_state(cluster)
        result = read_json("plan", cluster, "--sweep", "bundle", "--load", 2)
    finally:
        api.undrain_equipment(cluster, groups="east")
        api.undrain_equipment(cluster, sites="s3")
    assert (state.options["down_links"], state.options["drained_sites"]) == ([0, 1], ["s3"])
    assert state.demands.rate_gbps == pytest.approx(np.full(12, 10.0), rel=0.01)
    assert result["summary"]["offered_gbps"] == pytest.approx(240, rel=0.01)
    assert [each["capacity_gbps"] for each in result["links"][::2]] == [400, 400, 800, 800]
    # Site s3 relays nothing, so s0 has no path to s1 and s2 without its other bundle.
    lost_gbps = {each["name"]: each["lost_gbps"] for each in result["failures"]}
    assert lost_gbps["s0 - s1"] == pytest.approx(80, rel=0.01)


def test_api_refuses_an_unknown_keyword(cluster):
    with pytest.raises(TypeError, match="dry_run"):
        api.undrain_equipment(cluster, links=[0], dry_run=True)


def test_router_refuses_an_oversized_origin():
    origin = CommandOrigin(1, "user", "drain", "x" * 500)
    assert decode_intent_write(encode_intent_write(IntentWrite(origin=origin))).origin == origin
    with pytest.raises(api.InputError, match="over 500 characters"):
        decode_intent_write(
            encode_intent_write(IntentWrite(origin=replace(origin, user="x" * 501)))
        )


def test_table_escapes_control_characters_that_another_client_has_logged():
    entry = TimelineEntry("", None, 0, None, "command", None, None, None, "", reason="\x1b[2J\x9b")
    assert all(line.isprintable() for line in format_view({"events": [entry]}).splitlines())


def test_status_and_events_name_a_group_while_all_of_its_links_are_down(tmp_path, read_json):
    faults = [
        Fault(FaultKind.LINK_DOWN, 3, 1, 4),
        Fault(FaultKind.LINK_DOWN, 7, 2, 3),
        Fault(FaultKind.ROUTER_RESTART, 1, 5, 6),
    ]
    write_scenario(build_scenario(7, faults), tmp_path / "scenario")
    main(["simulate", str(tmp_path / "scenario"), "--output", str(tmp_path / "run")])
    statuses = [read_json("status", tmp_path / "run", "--cycle", cycle) for cycle in (1, 2, 5)]
    assert [each["down_groups"] for each in statuses] == [[], ["span"], []]
    plan = read_json("plan", tmp_path / "run", "--cycle", 2)
    assert [each["capacity_gbps"] for each in plan["links"][::2]] == [800, 800, 800, 0]
    entries = read_json("events", tmp_path / "run")["events"]
    assert [
        (each["group"], each["start_cycle"], each["end_cycle"])
        for each in entries
        if each["kind"] == "group_down"
    ] == [("span", 2, 3)]


def test_undrain_of_a_group_keeps_a_drained_group_that_it_contains(cluster):
    try:
        api.drain_equipment(cluster, groups="span", force=True)
        api.drain_equipment(cluster, groups="west", force=True)
        assert api.undrain_equipment(cluster, groups="west").links == ["0", "4"]
    finally:
        api.undrain_equipment(cluster, links=GROUPS["west"])


@pytest.mark.parametrize(
    ("commands", "expected_links"),
    [
        ("+west +span -west", [3, 7]),
        ("+west +span -span", [0, 3, 4, 7]),
        ("+span +west -west -span", []),
        ("+west +west -west", []),
        ("+0 +east -east", [0]),
        ("+east +0 -east", [0]),
        ("+0 +east -0 +east -east", []),
        ("+0 +1 -east", [0, 1]),
        ("+span -3 -7 +west -west", []),
    ],
)
def test_undrain_of_a_group_ends_only_its_own_drain(cluster, read_json, commands, expected_links):
    """``+`` drains a group or a link, and ``-`` undrains it."""
    try:
        for command in commands.split():
            names = {"groups" if command[1:] in GROUPS else "links": command[1:]}
            if command[0] == "+":
                api.drain_equipment(cluster, **names, force=True)
            else:
                api.undrain_equipment(cluster, **names)
        assert read_json("status", cluster)["drained_links"] == expected_links
    finally:
        api.undrain_equipment(cluster, links=range(TOPOLOGY.link_count))
