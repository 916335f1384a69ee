"""No failure of one node, or of the supervisor, stops another node of the machine."""

import asyncio
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack, closing, suppress
from dataclasses import replace

import psutil
import pytest

from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.lab.supervisor.process_list import ProcessList
from geltrun.lab.supervisor.processes import ProcessGroup
from geltrun.model.events import (
    FaultChanged,
    NodesStarted,
    NodesStopped,
    ProcessExited,
    RouterStarted,
)
from geltrun.model.node import NodeId, Role
from geltrun.node.entry import NodeOptions
from geltrun.node.inventory import Inventory, InventoryEntry, read_inventory
from geltrun.storage.run_directory import RunDirectory, write_json
from tests.commands import kill_process_tree, list_events, read_process_ids, wait_until
from tests.lab.supervisor.test_machines import configure_cluster  # noqa: F401 (a fixture)

HOST = "127.0.0.2"  # of the nodes with an even index
SUPERVISOR = "supervisor-controller-0"
ROUTERS = ["router-0", "router-2", "router-4"]


@pytest.fixture
def cluster(configure_cluster):  # noqa: F811 (the imported fixture)
    return configure_cluster([HOST, "127.0.0.3"], start_delay_s=600)


@pytest.fixture
def start_machine(cluster):
    def start_supervisor(prefix=(), host=HOST, **options):
        command = [*prefix, sys.executable, "-m", "geltrun", "start", cluster, "--host", host]
        process = stack.enter_context(subprocess.Popen(command, **options))
        stack.callback(lambda: process.poll() is None and kill_process_tree(process.pid))
        return process

    with ExitStack() as stack:
        yield start_supervisor


@pytest.fixture
def orphans(cluster, start_machine):
    """The processes of all nodes of ``HOST``, by name, after a SIGKILL of their supervisor."""
    machine = start_machine()
    wait_for_routers(cluster, machine)
    names = set(map(str, read_inventory(cluster / "inventory.json").find_host_nodes(HOST)))
    wait_until(lambda: set(read_process_ids(cluster)) == names)
    processes = {name: psutil.Process(pid) for name, pid in read_process_ids(cluster).items()}
    wait_until(lambda: all(map(is_listening, processes.values())))
    machine.kill()
    machine.wait()
    yield processes
    for process in filter(is_running, processes.values()):
        kill_process_tree(process.pid)


def wait_for_routers(cluster, machine, routers=ROUTERS, start_count=1):
    def have_started():
        assert machine.poll() is None
        counts = [len(list_events(cluster, name, RouterStarted)) for name in routers]
        return min(counts) >= start_count and set(routers) <= set(read_process_ids(cluster))

    wait_until(have_started)
    return {name: psutil.Process(read_process_ids(cluster)[name]) for name in routers}


def is_running(process):
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def is_listening(process):
    return any(each.status == psutil.CONN_LISTEN for each in process.net_connections())


def check_one_restart(cluster, machine, processes):
    processes["router-0"].kill()
    wait_for_routers(cluster, machine, ["router-0"], start_count=2)
    assert [name for name in ROUTERS if is_running(processes[name])] == ROUTERS[1:]
    faults = wait_until(lambda: list_events(cluster, SUPERVISOR, FaultChanged))
    assert [fault.target for fault in faults if fault.is_active] == [0]


def test_restart_needs_no_standard_streams_or_working_directory(cluster, start_machine, tmp_path):
    (working_directory := tmp_path / "release").mkdir()
    with open("/dev/full", "wb") as full:  # noqa: PTH123 (a device)
        environment = {k: v for k, v in os.environ.items() if k != "PYTHONUNBUFFERED"}
        machine = start_machine(stdout=full, stderr=full, cwd=working_directory, env=environment)
    processes = wait_for_routers(cluster, machine)
    working_directory.rmdir()
    fork_server = processes["router-0"].parent()
    fork_server.suspend()
    nodes = fork_server.children()
    fork_server.kill()  # The next fork server starts without them too.
    try:
        check_one_restart(cluster, machine, processes)
    finally:
        for process in machine, *filter(is_running, nodes):
            kill_process_tree(process.pid)


def test_exit_of_the_fork_server_is_no_exit_of_a_node(cluster, start_machine):
    machine = start_machine()
    processes = wait_for_routers(cluster, machine)
    processes["router-0"].parent().kill()
    try:
        check_one_restart(cluster, machine, processes)
        machine.terminate()
        assert machine.wait() == 0
        assert not any(map(is_running, processes.values()))
    finally:
        for process in processes.values():
            kill_process_tree(process.pid)


def test_nodes_survive_their_supervisor_and_the_next_one_adopts_them(cluster, start_machine):
    machine = start_machine()
    processes = wait_for_routers(cluster, machine)
    descendants = psutil.Process(machine.pid).children(recursive=True)
    try:
        machine.kill()
        machine.wait()
        (cluster / "processes.json").unlink()
        machine = start_machine()
        assert wait_for_routers(cluster, machine) == processes
        check_one_restart(cluster, machine, processes)
        machine.terminate()
        assert machine.wait() == 0
        wait_until(lambda: not any(map(is_running, descendants)))
    finally:
        for process in filter(is_running, descendants):
            process.kill()


def test_sigterm_to_a_loading_supervisor_stops_the_nodes(cluster, start_machine, orphans):
    """The supervisor blocks on reading its inventory, which is a FIFO, until it has the signal."""
    for process in orphans.values():  # A node rereads the inventory, and would take its content.
        process.suspend()
    content = (path := cluster / "inventory.json").read_bytes()
    path.unlink()
    os.mkfifo(path)
    machine = start_machine()
    with suppress(BrokenPipeError), path.open("wb") as fifo:
        machine.send_signal(signal.SIGTERM)
        fifo.write(content)
    assert machine.wait() == 0
    assert not any(map(is_running, orphans.values()))
    assert list_events(cluster, SUPERVISOR, NodesStopped)
    assert not read_process_ids(cluster)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="SIGTERM ends Python before any code runs."
)
def test_sigterm_before_main_stops_the_nodes(start_machine, orphans, tmp_path):
    code = "import os; os.environ.pop('PYTHONPATH'); os.kill(os.getpid(), 15)"
    (tmp_path / "sitecustomize.py").write_text(code)
    start_machine(env=os.environ | {"PYTHONPATH": str(tmp_path)}).wait()
    if any(map(is_running, orphans.values())):
        pytest.fail("the nodes of the killed supervisor still run")


@pytest.mark.parametrize("change", ["host", "port", "directory", "removal", "all_hosts"])
def test_orphan_at_an_outdated_address_is_stopped(cluster, start_machine, orphans, change):
    entries = dict(read_inventory(path := cluster / "inventory.json").entries)
    names = list(orphans) if change == "all_hosts" else ["router-4"]
    with reserve_loopback_ports([node := NodeId(Role.ROUTER, 4)]) as reserved:
        for name in names:
            entry = entries.pop(name)
            if change == "port":
                entries[name] = replace(entry, port=reserved.get_entry(node).port)
            elif change == "directory":
                entries[name] = replace(entry, data_directory="other-disk")
            elif change != "removal":
                entries[name] = replace(entry, host="127.0.0.3")
        write_json(Inventory(entries), path)
        start_machine()
        wait_until(lambda: not any(is_running(orphans[name]) for name in names))
    assert all(is_running(orphans[name]) for name in orphans.keys() - names)


def test_orphans_that_are_listed_without_a_data_directory_are_adopted(
    cluster, start_machine, orphans
):
    """Version 0.4.0 lists none."""
    rows = json.loads((path := cluster / "processes.json").read_text())
    for row in rows:
        del row["data_directory"]
    path.write_text(json.dumps(rows))
    start_machine()
    wait_until(lambda: all(row.get("data_directory") for row in json.loads(path.read_text())))
    assert all(map(is_running, orphans.values()))


def test_supervisor_leaves_the_orphans_of_another_host(cluster, start_machine, orphans):
    machine = start_machine(host="127.0.0.3")
    wait_for_routers(cluster, machine, ["router-1"])
    machine.terminate()
    assert machine.wait() == 0
    assert all(map(is_running, orphans.values()))
    assert read_process_ids(cluster) == {name: process.pid for name, process in orphans.items()}


def test_second_supervisor_keeps_the_first_ones_nodes_listed(cluster, start_machine):
    processes = wait_for_routers(cluster, start_machine())
    entries = dict(read_inventory(path := cluster / "inventory.json").entries)
    entries["router-1"] = replace(entries["router-1"], host=HOST)
    entries["router-4"] = replace(entries["router-4"], host="127.0.0.3")
    write_json(Inventory(entries), path)
    second = start_machine()
    wait_for_routers(cluster, second, ["router-1"])
    second.terminate()
    assert second.wait() == 0
    process_ids = read_process_ids(cluster)
    assert "router-1" not in process_ids
    assert [process_ids.get(name) for name in ROUTERS] == [each.pid for each in processes.values()]
    assert all(map(is_running, processes.values()))


def test_second_supervisor_does_not_take_over_the_first_ones_nodes(cluster, start_machine):
    first = start_machine()
    wait_for_routers(cluster, first)
    names = set(map(str, read_inventory(cluster / "inventory.json").find_host_nodes(HOST)))
    wait_until(lambda: set(read_process_ids(cluster)) == names)
    entries = dict(read_inventory(path := cluster / "inventory.json").entries)
    entries["router-1"] = replace(entries["router-1"], host=HOST)
    write_json(Inventory(entries), path)
    wait_for_routers(cluster, start_machine(), ["router-1"])
    assert [event.nodes for event in list_events(cluster, "supervisor-router-1", NodesStarted)] == [
        ("router-1",)
    ]
    first.terminate()
    assert first.wait() == 0
    assert set(read_process_ids(cluster)) == {"router-1"}


def test_a_reused_process_id_is_no_supervised_node(cluster, start_machine):
    """``processes.json`` survives a reboot, after which another cluster's node may have the ID."""
    wait_for_routers(cluster, start_machine())
    wait_until(lambda: "router-0" in read_process_ids(cluster))
    directory, inventory = RunDirectory(cluster), read_inventory(cluster / "inventory.json")
    row = next(
        e for e in json.loads(directory.process_list_path.read_text()) if e["node"] == "router-0"
    )
    entry = inventory.entries["router-1"]
    stale_row = row | {
        "node": "router-1",
        "address": entry.address,
        "data_directory": entry.data_directory,
    }
    (copy := RunDirectory(cluster / "copy")).root.mkdir()
    write_json([row, stale_row], copy.process_list_path)
    assert ProcessList(copy, inventory).find_supervised_nodes() == {"router-0"}


@pytest.mark.parametrize("fault", ["unmounted", "port", "stalled"])
def test_node_that_cannot_start_blocks_no_other(cluster, start_machine, tmp_path, fault):
    entry = read_inventory(cluster / "inventory.json").entries["router-0"]
    data_directory, volume = cluster / entry.data_directory, tmp_path / "volume"
    data_directory.parent.mkdir(exist_ok=True)
    data_directory.symlink_to(volume)
    with ExitStack() as stack:
        if fault == "unmounted":
            stack.callback(volume.mkdir)
        else:
            volume.mkdir()
        if fault == "port":
            stack.enter_context(socket.create_server((entry.host, entry.port)))
        if fault == "stalled":  # Opening a FIFO for writing blocks until it has a reader.
            os.mkfifo(lock_path := volume / "supervisor.lock")
            stack.callback(lambda: os.close(os.open(lock_path, os.O_RDWR)))
        machine = start_machine()
        wait_for_routers(cluster, machine, ROUTERS[1:])
        assert not list_events(cluster, "router-0", RouterStarted)
    wait_for_routers(cluster, machine)
    assert not list_events(cluster, SUPERVISOR, FaultChanged)


def test_node_starts_without_a_temporary_directory(cluster, monkeypatch):
    async def load_router():
        with closing(ProcessGroup()) as group, closing(await group.start_node(options)) as process:
            await process.wait_for_exit(lambda: (loaded.append(True), process.kill()))

    directory, loaded = RunDirectory(cluster), []
    options = NodeOptions(
        directory, read_inventory(directory.inventory_path), NodeId(Role.ROUTER, 0)
    )
    monkeypatch.setattr("tempfile.tempdir", str(cluster / "missing"))
    asyncio.run(load_router())
    assert loaded


def test_node_that_is_paused_at_its_start_ends_with_a_local_run(cluster):
    async def start_paused_router():
        with closing(ProcessGroup()) as group, closing(await group.start_node(options)) as process:
            process.set_paused(True)
        return process

    directory = RunDirectory(cluster)
    options = NodeOptions(
        directory, read_inventory(directory.inventory_path), NodeId(Role.ROUTER, 0)
    )
    process = asyncio.run(start_paused_router())
    try:
        wait_until(lambda: not process.is_running)
    finally:
        process.kill()


def test_process_list_has_a_router_that_the_first_deployment_lacks(cluster):
    entries = {f"router-{site}": InventoryEntry(HOST, site + 1, "data") for site in (0, 6)}
    process_list = ProcessList(RunDirectory(cluster), Inventory(entries))
    process_list.write_processes({NodeId(Role.ROUTER, 0): 10, NodeId(Role.ROUTER, 6): 16})
    first, added = json.loads((cluster / "processes.json").read_text())
    assert first["name"] != "router-0"
    assert (added["name"], added["pid"]) == ("router-6", 16)


def test_added_router_stops_no_other_node(cluster, start_machine):
    path, added_router = cluster / "inventory.json", NodeId(Role.ROUTER, 6)
    with reserve_loopback_ports([added_router]) as reserved:
        entry = InventoryEntry(HOST, reserved.get_entry(added_router).port, "data/router-6")
        write_json(Inventory(read_inventory(path).entries | {"router-6": entry}), path)
        machine = start_machine()
        processes = wait_for_routers(cluster, machine)
        # No migration has added its site, so it fails and is retried.
        wait_until(lambda: machine.poll() or list_events(cluster, SUPERVISOR, FaultChanged))
        assert machine.poll() is None
        assert all(map(is_running, processes.values()))


def test_log_is_not_marked_complete_if_events_were_lost(cluster, start_machine):
    """The log of router-0 refuses writes while it runs, so its events are only in memory."""
    log_path = RunDirectory(cluster).get_event_log_path("router-0")
    log_path.mkdir(parents=True)
    machine = start_machine()
    wait_for_routers(cluster, machine, ROUTERS[1:])
    node_log = cluster / "data/router-0/node.log"
    wait_until(lambda: node_log.exists() and "RouterStarted" in node_log.read_text())
    process = psutil.Process(wait_until(lambda: read_process_ids(cluster).get("router-0")))
    process.suspend()
    wait_until(lambda: process.status() == psutil.STATUS_STOPPED)
    shutil.rmtree(log_path)
    process.kill()
    wait_for_routers(cluster, machine, ["router-0"])
    assert not list_events(cluster, "router-0", ProcessExited)
