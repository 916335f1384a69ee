"""``geltrun node --data-plane ovs`` on switches that it did not build, through migrations."""

import threading
import time
from contextlib import ExitStack, closing
from dataclasses import replace

import numpy as np
import pytest

from checking.kernel_counters import KernelCounters
from geltrun import api
from geltrun.cli.exit_status import ExitStatus
from geltrun.drivers.ovs.namespaces import enter_namespace
from geltrun.drivers.ovs.switch import InterfaceMonitor
from geltrun.lab.packets.network import create_network
from geltrun.lab.packets.sender import BATCH_INTERVAL_S, PacketSender
from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.node import Role
from geltrun.model.scenario import Scenario
from geltrun.model.traffic import TrafficSeries
from geltrun.node.inventory import list_nodes
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import read_network
from tests.commands import run_command, start_command, wait_until
from tests.drivers.packet_network import BYTES_PER_GIGABIT, KBPS_PER_GBPS, require_packet_network
from tests.topologies import build_topology

# The last link is cabled from the start, and enters the deployment later.
LINKS = [(0, 1, 100, 10), (1, 2, 100, 10), (0, 2, 100, 1)]
CHAIN_ARC, ADDED_ARC = 0, 4
OFFERED_GBPS = 60.0


def configure_cluster(stack, root):
    source, target = np.int32([[0], [2]])
    traffic = TrafficSeries(source, target, np.full((4, 1), OFFERED_GBPS), 0.0, 300.0)
    history = replace(traffic, start_time_s=-1200.0)
    write_scenario(Scenario(build_topology(LINKS[:-1]), traffic, history, 2), root / "scenario")
    assert run_command("provision", root / "scenario", root / "first") == 0
    nodes = [n for n in list_nodes(read_network(root / "first")) if n.role is not Role.REPLAYER]
    entries = stack.enter_context(reserve_loopback_ports(nodes)).entries
    rows = [f"{node},127.0.0.1,{each.port},nodes/{node}\n" for node, each in entries.items()]
    (root / "inventory.csv").write_text("node,host,port,data_directory\n" + "".join(rows))
    options = ["--deployment", root / "first", "--inventory", root / "inventory.csv"]
    options += ["--gnmi-reads", "--cycle-seconds", 5, "--start-delay", 5]
    assert run_command("configure", root / "scenario", *options, "--output", root / "cluster") == 0
    return nodes


def start_traffic(stack, network):
    def send_traffic():
        sent_at_s = time.monotonic()
        while not stopped.wait(BATCH_INTERVAL_S):
            previous_s, sent_at_s = sent_at_s, time.monotonic()
            sender.send_packets(sent_at_s - previous_s)

    sender = stack.enter_context(closing(PacketSender(network.layout, network.topology, 0)))
    sender.set_rates(np.array([0.0, 0.0, OFFERED_GBPS]))
    stopped, thread = threading.Event(), threading.Thread(target=send_traffic)
    thread.start()
    stack.callback(thread.join)
    stack.callback(stopped.set)


def test_packets_follow_an_added_circuit_and_a_new_hard_ceiling(tmp_path):
    def wait_for_rates(is_expected):
        """``is_expected`` takes each arc's Gbps, and the delivered part of the traffic."""

        def has_expected_rates():
            first, _, last = counters.read_sample(), time.sleep(2), counters.read_sample()
            arc_gbps = (last.offered - first.offered) / (last.time_s - first.time_s)
            sent = (last.host_sent - first.host_sent).sum()
            delivered = (last.host_received - first.host_received)[2]
            return is_expected(arc_gbps / BYTES_PER_GIGABIT, delivered / sent)

        wait_until(has_expected_rates, 120)

    require_packet_network()
    cluster = tmp_path / "cluster"
    with ExitStack() as stack:
        network = stack.enter_context(create_network(build_topology(LINKS), KBPS_PER_GBPS))
        counters = stack.enter_context(KernelCounters(network.layout, network.topology))
        for node in configure_cluster(stack, tmp_path):
            directory = network.layout.get_switch(node.index).directory
            options = "--data-plane=ovs", "--switch-directory", directory
            options += "--kbps-per-gbps", int(KBPS_PER_GBPS)
            stack.enter_context(start_command("node", cluster, node, *options))
        start_traffic(stack, network)
        wait_for_rates(lambda gbps, delivered: delivered > 0.99 and not gbps[ADDED_ARC])

        api.add_circuit(cluster, "direct", "s0", "s2", capacity_gbps=100, latency_ms=1)
        wait_for_rates(lambda gbps, delivered: delivered > 0.99 and gbps[ADDED_ARC] > 30)

        (tmp_path / "policy.toml").write_text("[[ceilings]]\nmax_utilization = 0.2\nhard = true\n")
        scenario = replace(
            api.read_scenario(tmp_path / "scenario"),
            topology=replace(network.topology, circuit_ids={2: "direct"}),
        )
        write_scenario(scenario, tmp_path / "extended")
        options = "--from", cluster, "--policy", tmp_path / "policy.toml"
        assert run_command("provision", tmp_path / "extended", tmp_path / "second", *options) == 0
        for step in "prepare", "commit", "finish":
            assert (
                run_command("migrate", step, cluster, "--to", tmp_path / "second", "--force") == 0
            )
        wait_for_rates(lambda gbps, _: gbps[[CHAIN_ARC, ADDED_ARC]] == pytest.approx(19.5, abs=1.5))


def test_without_a_link_to_a_namespace_the_driver_reads_its_own(tmp_path):
    require_packet_network()
    with enter_namespace(None), closing(InterfaceMonitor(tmp_path / "namespace")) as monitor:
        assert "lo" in monitor.read_sent_bytes()
        assert monitor.find_failed_links([0]) == {0}


@pytest.mark.parametrize("option", ["--data-plane=ovs", "--switch-directory=switch"])
def test_the_driver_and_its_switch_need_each_other(tmp_path, capsys, option):
    assert run_command("node", tmp_path, "router-0", option) == ExitStatus.BAD_INPUT
    assert "--switch-directory need each other" in capsys.readouterr().err
