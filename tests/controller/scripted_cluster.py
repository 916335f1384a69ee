"""A slice in memory whose faults a test scripts. Each event also checks the invariants."""

from dataclasses import replace
from functools import partial

from checking import contended_network
from checking.invariants import CheckedCluster
from geltrun.lab.simulation.environment import Environment
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import FaultKind
from geltrun.model.settings import ClusterSettings
from tests.intent_writes import build_write

SETTINGS = ClusterSettings()
CONTROLLER = NodeId(Role.CONTROLLER, 0)
LAST_ROUTER = NodeId(Role.ROUTER, 4)


class ScriptedEnvironment(Environment):
    def __init__(self):
        self.delays_s = {}  # by node; None loses its messages
        self.blocked_pairs = []  # sets of two machines
        self.blocked_channels = []  # (sending node, receiving node)
        self.clock_offsets_s = {}

    def draw_message_delays(self, sender, receiver):
        if (sender.node, receiver.node) in self.blocked_channels:
            return ()
        delay_s = self.delays_s.get(sender.node, self.delays_s.get(receiver.node, 0.0))
        return () if delay_s is None or {sender, receiver} in self.blocked_pairs else (delay_s,)

    def draw_clock_offset(self, node):
        return self.clock_offsets_s.get(node, 0.0)


def build_cluster(router_count, instance_count=1, has_chain=False, slices=(0,)):
    scenario, deployment = contended_network.build_contended_network(router_count, True, has_chain)
    return CheckedCluster(
        replace(scenario, controllers_per_slice=instance_count),
        deployment,
        SETTINGS,
        list(slices),
        ScriptedEnvironment(),
        contended_network.build_adversarial_controller,
    )


def start_cluster(router_count=3, instance_count=1, has_chain=False):
    """Return the cluster in the middle of cycle 0. Its routers are at the sites from 2 on."""
    cluster = build_cluster(router_count, instance_count, has_chain)
    cluster.start_nodes()
    run_cycles(cluster, 0.5)
    return cluster


def run_cycles(cluster, cycle_count):
    cluster.run_until(cluster.scheduler.now_s + cycle_count * SETTINGS.cycle_s)


def run_seconds(cluster, duration_s):
    cluster.run_until(cluster.scheduler.now_s + duration_s)


def list_events(cluster, event_type):
    return [event for *_, event in cluster.history if isinstance(event, event_type)]


def list_bridge_cycles(cluster):
    """Return the cycle at whose start each router stops using its whole plan."""
    return [
        round(cluster.routers[site].status.bridge_at_s / SETTINGS.cycle_s) for site in (2, 3, 4)
    ]


def restart_router_without_store(cluster, site):
    cluster.stop_router(site)
    cluster.log_external_fault(FaultKind.ROUTER_DISK_LOSS, site, is_active=True)
    cluster.machines[NodeId(Role.ROUTER, site)].record = None
    cluster.start_router(site)


def write_intent(cluster, kind, target):
    router = cluster.routers[2]
    router.run_step(partial(router.core.receive_intent, build_write(kind, target)))


def start_second_controller(cluster):
    """Start it on another machine, under the name of the first."""
    return cluster.start_controller(replace(cluster.machines[CONTROLLER]))


def restart_controller(cluster):
    cluster.stop_controller(cluster.controllers[0][0])
    cluster.start_controller(cluster.machines[CONTROLLER])
