"""A cluster from an inventory, with two loopback addresses as its machines."""

import asyncio
import shutil
import time

import psutil
import pytest

from geltrun.cli.main import main
from geltrun.controller.service import serve_controller
from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.lab.supervisor.machine import MAX_FAILED_STARTS
from geltrun.model.errors import InputError
from geltrun.model.events import (
    ControllerStarted,
    FaultChanged,
    LeadershipChanged,
    PlanAccepted,
    PlanAcknowledged,
    RouterStarted,
)
from geltrun.model.node import NodeId, Role
from geltrun.node.context import NodeContext
from geltrun.node.transport import Connector
from geltrun.ops.formats.inventory_csv import read_inventory_csv
from geltrun.storage.event_log import EventLogWriter, read_events
from geltrun.storage.run_directory import RunDirectory
from tests.commands import (
    list_events,
    read_checked_report,
    read_process_ids,
    run_command,
    start_command,
    wait_until,
)

NODES = [NodeId(role, index) for role in Role for index in range(6 if role is Role.ROUTER else 2)]
STANDBY = NodeId(Role.CONTROLLER, 0, 1)
HEADER = "node,host,port,data_directory\n"


@pytest.fixture
def configure_cluster(write_ring_scenario, tmp_path):
    with reserve_loopback_ports([*NODES, STANDBY]) as reserved:

        def configure_hosts(hosts, start_delay_s=6, nodes=NODES):
            rows = [
                f"{node},{hosts[(node.index + node.instance) % 2]},"
                f"{reserved.get_entry(node).port},data/{node}\n"
                for node in nodes
            ]
            (tmp_path / "inventory.csv").write_text(HEADER + "".join(rows))
            arguments = ["configure", write_ring_scenario(300), "--output", tmp_path / "cluster"]
            arguments += ["--inventory", tmp_path / "inventory.csv"]
            arguments += ["--cycle-seconds", 1.5, "--start-delay", start_delay_s]
            assert run_command(*arguments) == 0
            return tmp_path / "cluster"

        yield configure_hosts


def test_logs_collected_from_two_machines_give_a_report(configure_cluster, tmp_path):
    cluster = configure_cluster(["127.0.0.2", "127.0.0.3"])
    assert main(["certify", str(cluster), str(tmp_path / "authority")]) == 0
    assert (cluster / "certificates" / "router-0.key").stat().st_mode & 0o077 == 0
    first, second = (shutil.copytree(cluster, tmp_path / name) for name in ("first", "second"))
    with (
        start_command("start", first, "--host", "127.0.0.2") as first_machine,
        start_command("start", second, "--host", "127.0.0.3") as second_machine,
    ):
        routers = [((first, second)[site % 2], f"router-{site}") for site in range(6)]
        wait_until(lambda: all(list_events(*router, PlanAccepted) for router in routers))
        manifest = RunDirectory(cluster).read_manifest()
        cycle_count = manifest.settings.get_cycle(time.time()) + 4
        wait_until(lambda: manifest.settings.get_cycle(time.time()) >= cycle_count)
        for machine in (first_machine, second_machine):
            machine.terminate()
            assert machine.wait() == 0, machine.stdout.read()
    for directory in (first, second):
        shutil.copytree(directory / "logs", cluster / "logs", dirs_exist_ok=True)
    report = read_checked_report(cluster, main(["report", str(cluster)]))
    assert cycle_count <= report["cycle_count"] <= manifest.settings.get_cycle(time.time())
    for name in ("durability", "overload"):
        assert report["promises"][name]["status"] == "held"
    assert report["promises"]["fallback"]["status"] != "violated"
    planned_cycles = report["cycles"][cycle_count - 3 : cycle_count]
    assert min(cycle["delivered_gbps"] for cycle in planned_cycles) > 150
    assert planned_cycles[-1]["delivered_gbps"] == pytest.approx(300, rel=0.05)
    assert report["cycle_latency_s"]["p50"] > 0


def test_standby_on_another_machine_takes_over_with_its_own_certificate(
    configure_cluster, tmp_path
):
    cluster = configure_cluster(["127.0.0.2", "127.0.0.3"], nodes=[*NODES, STANDBY])
    assert main(["certify", str(cluster), str(tmp_path / "authority")]) == 0
    directories = {
        name: shutil.copytree(cluster, tmp_path / name)
        for name in ("controller-0", "controller-0-1")
    }

    def list_senders():
        return [
            name for name, each in directories.items() if list_events(each, name, PlanAcknowledged)
        ]

    with (
        start_command("start", directories["controller-0"], "--host", "127.0.0.2"),
        start_command("start", directories["controller-0-1"], "--host", "127.0.0.3"),
    ):
        leader = wait_until(list_senders)[0]
        process = psutil.Process(wait_until(lambda: read_process_ids(directories[leader]))[leader])
        process.suspend()
        wait_until(lambda: len(list_senders()) == 2)
        process.resume()
        wait_until(
            lambda: list_events(directories[leader], leader, LeadershipChanged)[-1].is_standby
        )


def test_node_that_cannot_restart_stops_no_other_node(configure_cluster):
    cluster = configure_cluster(["127.0.0.2", "127.0.0.2"])
    with start_command("start", cluster, "--host", "127.0.0.2") as machine:
        wait_until(lambda: list_events(cluster, "router-0", PlanAccepted))
        process_ids = wait_until(lambda: read_process_ids(cluster))
        store_path = cluster / "data/router-0/store.sqlite"
        store_path.unlink()
        store_path.mkdir()
        psutil.Process(process_ids.pop("router-0")).kill()

        def count_exits():
            events = list_events(cluster, "supervisor-controller-0", FaultChanged)
            return sum(event.is_active for event in events)

        wait_until(lambda: count_exits() > MAX_FAILED_STARTS or machine.poll() is not None)
        assert machine.poll() is None
        store_path.rmdir()
        wait_until(lambda: len(list_events(cluster, "router-0", RouterStarted)) == 2)
        assert process_ids.items() <= read_process_ids(cluster).items()


def test_node_that_cannot_load_after_a_reboot_stops_no_other_node(configure_cluster):
    cluster = configure_cluster(["127.0.0.2", "127.0.0.2"], start_delay_s=0.001)
    store_path = cluster / "data/router-0/store.sqlite"
    store_path.mkdir(parents=True)
    with start_command("start", cluster, "--host", "127.0.0.2") as machine:
        wait_until(lambda: list_events(cluster, "router-1", PlanAccepted) or machine.poll())
        assert machine.poll() is None
        store_path.rmdir()
        wait_until(lambda: list_events(cluster, "router-0", PlanAccepted))


def test_controller_syncs_its_event_log(configure_cluster, tmp_path, monkeypatch):
    directory = RunDirectory(configure_cluster(["127.0.0.2", "127.0.0.3"]))
    node, synced_events = NODES[0], []
    event_log = EventLogWriter(tmp_path / "controller.events")
    monkeypatch.setattr(
        event_log, "sync", lambda: synced_events.extend(read_events(tmp_path / "controller.events"))
    )
    connector = Connector.from_directory(directory, str(node))
    context = NodeContext(
        node=node,
        settings=directory.read_manifest().settings,
        deployment_directory=directory.deployment_directory,
        data_directory=tmp_path,
        event_log=event_log,
        connector=connector,
        listen_address=connector.inventory.get_entry(node).address,
    )

    async def serve_until_synced():
        task = asyncio.create_task(serve_controller(context))
        await asyncio.to_thread(wait_until, lambda: synced_events or task.done())
        task.cancel()

    asyncio.run(serve_until_synced())
    assert isinstance(synced_events[0], ControllerStarted)


def test_listening_beyond_loopback_needs_certificates(configure_cluster, capsys):
    cluster = str(configure_cluster(["127.0.0.2", "127.0.0.3"]))
    assert main(["node", cluster, "router-0", "--listen", "0.0.0.0"]) == 2
    assert "is beyond loopback" in capsys.readouterr().err
    assert main(["certify", cluster, f"{cluster}/authority"]) == 2
    assert "is copied to the machines" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("second_row", "expected"),
    [
        ("", "no row for 1 of the 2 nodes, the first being controller-1"),
        ("controller-0,a,2,y", "row 3.*controller-0"),
        ("controller-1,A,1,y", "row 3.*controller-0 does not use on a"),
        ("controller-1,a,2,x/", "row 3.*controller-0 does not use on a"),
        ("controller-1,a,2,y/../x", "row 3.*controller-0 does not use on a"),
        ("controller-1,a,2,./deployment", "row 3.*outside the cluster's deployment/"),
        ("controller-1,a,2,logs/y", "row 3.*outside the cluster's logs/"),
        ("controller-1,0.0.0.0,2,y", "row 3.*at which other machines reach"),
        ("controller-1,::,2,y", "row 3.*at which other machines reach"),
        ("controller-1,a,70000,y", "row 3.*70000"),
        ("controller-1,,2,y", "row 3: host is ''"),
        ("controller-1,a:80,2,y", "row 3.*without a port"),
        ("controller-1,::1,2,", "row 3: data_directory is ''"),
    ],
)
def test_inventory_errors_name_the_row_and_value(tmp_path, second_row, expected):
    path = tmp_path / "inventory.csv"
    path.write_text(f"{HEADER}controller-0,a,1,x\n{second_row}\n")
    with pytest.raises(InputError, match=expected):
        read_inventory_csv(path, NODES[:2])
