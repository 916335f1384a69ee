"""The leases of emulated flows are renewed over a spanning tree."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.lab.dataplane import renewals
from geltrun.model.errors import InputError
from geltrun.model.flows import NO_FLOWS, FlowLeases, FlowUpdate, LeaseKind
from geltrun.protocols.rpc.forwarding_messages import decode_flow_update, encode_flow_update
from tests.router.fluid_network import FluidNetwork, build_policy
from tests.topologies import build_topology

ROUTER_COUNT = 8
LEASE_S, RENEWAL_INTERVAL_S = 25.0, 7.5


class RenewedRing(FluidNetwork):
    """Each router sends 10 Gbps around the ring. The tree's root is router 0."""

    def __init__(self, hop_count=ROUTER_COUNT - 1, **settings):
        pairs = [(router, (router + 1) % ROUTER_COUNT) for router in range(ROUTER_COUNT)]
        super().__init__(build_topology([(*pair, 100, 1) for pair in pairs]), **settings)
        self.offered_gbps = np.full(ROUTER_COUNT, 10.0)
        self.policies = [
            build_policy(self.topology, route[: hop_count + 1])
            for route in (np.roll(range(ROUTER_COUNT), -e).tolist() for e in range(ROUTER_COUNT))
        ]
        self.is_lost = lambda channel, update: False
        self.flow_update_count, self.down_channels = 0, []
        self.lease_kinds = set()
        self.renew_leases(2)
        self.flow_update_count = self.message_count = 0
        for readings in self.readings:
            readings.clear()

    def renew_leases(self, round_count, routers=range(ROUTER_COUNT)):
        for _ in range(round_count):
            for router in routers:
                arguments = self.offered_gbps, self.now_s + LEASE_S, self.now_s
                self.forwarders[router].set_ingress(self.policies[router], *arguments)
            self.run_for(RENEWAL_INTERVAL_S)

    def force_steps(self):
        for forwarder in self.forwarders:
            forwarder.set_policer_share(np.ones((1, 2)), self.now_s)
        self.run_for(1.5)

    def _send_update(self, channel, update):
        self.flow_update_count += update.leases is None
        self.lease_kinds |= {update.leases.kind} if update.leases else set()
        assert update.leases is None or channel not in self.down_channels
        if not self.is_lost(channel, update):
            super()._send_update(channel, update)


def test_renewed_flows_stay_current_without_being_resent():
    network = RenewedRing()
    network.renew_leases(20)
    network.force_steps()
    assert network.flow_update_count == 0
    assert network.message_count <= 20 * 3 * ROUTER_COUNT
    assert not any(network.readings)
    assert network.get_load(3, 4) == 70


def test_an_overload_by_renewed_flows_is_measured_in_full():
    network = RenewedRing()
    network.renew_leases(20)
    network.send_traffic([3, 4], 90)
    network.run_for(2)
    assert network.get_load(3, 4) == 150


def test_flows_whose_headend_stops_renewing_them_expire_on_every_arc():
    network = RenewedRing()
    network.renew_leases(5)
    forwarder = network.forwarders[2]
    forwarder._run_step = lambda now_s: forwarder._pacer.start_step(now_s) and {}  # no withdrawal
    network.renew_leases(4, routers=range(1, ROUTER_COUNT))
    network.force_steps()
    assert network.get_load(1, 2) == 60
    assert network.forwarders[6].reading.replaced_gbps.sum() == 10


@pytest.mark.parametrize("lost_channels", [[(1, 0)], [(0, 1)], [(1, 2), (7, 6)]])
def test_routers_request_the_renewals_that_the_tree_loses(lost_channels):
    network = RenewedRing()
    network.is_lost = lambda channel, update: (
        (channel in lost_channels and update.leases.kind is LeaseKind.ANNOUNCEMENT)
        or (channel == (1, 0) in lost_channels and update.leases.kind is LeaseKind.REPORT)
    )
    for _ in range(20):
        network.renew_leases(1)
        network.force_steps()
    assert network.flow_update_count == 0
    assert not any(network.readings)


def test_a_request_gets_no_response_with_renewals_that_its_flows_do_not_need():
    network, responses = RenewedRing(), []

    def record_response(channel, update):
        is_report = update.leases and update.leases.kind is LeaseKind.REPORT
        responses.extend([update] if is_report and channel == (2, 3) else [])  # 3 is a child of 2
        return False

    network.is_lost, forwarder = record_response, network.forwarders[2]
    forwarder._run_step = lambda now_s: forwarder._pacer.start_step(now_s) and {}  # no withdrawal
    network.renew_leases(8, routers=range(1, ROUTER_COUNT))
    assert LeaseKind.REQUEST in network.lease_kinds
    assert not responses


def test_no_renewal_is_requested_for_flows_that_are_known_to_be_replaced():
    network, requests = RenewedRing(), []

    def record_request(channel, update):
        is_request = update.leases and update.leases.kind is LeaseKind.REQUEST
        requests.extend([update] if is_request else [])
        return False

    network.is_lost, forwarder = record_request, network.forwarders[2]
    forwarder._run_step = lambda now_s: forwarder._pacer.start_step(now_s) and {}  # no withdrawal
    generation = network.send_traffic([0, 1], 10)
    for router in range(ROUTER_COUNT):
        network.merge_generations(router, {0: generation})
    network.renew_leases(8, routers=range(1, ROUTER_COUNT))
    assert not requests


def test_the_tree_follows_the_link_state():
    network = RenewedRing()
    for forwarder in network.forwarders:
        forwarder.set_link_state([0], network.now_s)
    network.down_channels = [(0, 1), (1, 0)]
    network.renew_leases(10)
    assert network.lease_kinds == {LeaseKind.REPORT, LeaseKind.ANNOUNCEMENT}


def test_flows_that_cross_few_arcs_are_not_resent_either():
    network = RenewedRing(hop_count=3)
    network.renew_leases(2)
    network.flow_update_count = 0
    network.renew_leases(20)
    network.force_steps()
    assert network.flow_update_count == 0
    assert not any(network.readings)
    assert network.get_load(3, 4) == 30


def test_headends_whose_leases_end_at_different_times_renew_them_in_one_round():
    network = RenewedRing()
    for second in range(160):
        router = second % ROUTER_COUNT
        arguments = network.offered_gbps, network.now_s + 35, network.now_s
        network.forwarders[router].set_ingress(network.policies[router], *arguments)
        network.run_for(1)
    round_count = 160 / renewals.RENEWAL_INTERVAL_S
    assert network.message_count <= (round_count + 1) * 2 * (ROUTER_COUNT - 1)
    assert network.lease_kinds == {LeaseKind.REPORT, LeaseKind.ANNOUNCEMENT}
    assert not any(network.readings)


def test_a_lease_in_short_cycles_is_renewed_by_resending():
    network = RenewedRing(cycle_s=2.0)
    network.lease_kinds.clear()
    for forwarder, policies in zip(network.forwarders, network.policies, strict=True):
        forwarder.set_ingress(policies, network.offered_gbps, network.now_s + 300, network.now_s)
    network.run_for(100)
    assert network.flow_update_count > 0 and LeaseKind.ANNOUNCEMENT not in network.lease_kinds
    assert network.get_delivered(0) == 10


def test_a_higher_limit_that_changes_no_flow_sends_nothing():
    network = RenewedRing()
    policies = replace(network.policies[2], rate_limit_gbps=np.array([50.0]))
    network.policies[2], generation = policies, network.forwarders[2].generation
    network.renew_leases(2)
    assert (network.flow_update_count, network.forwarders[2].generation) == (0, generation)


@pytest.mark.parametrize(
    ("generation", "expires_at_s"),
    [([1, -1], [0, 0]), ([1, 1], [0, np.nan]), ([1], [0, 0]), ([1, 1], [])],
)
def test_invalid_leases_are_refused(generation, expires_at_s):
    leases = FlowLeases(np.array(generation), np.array(expires_at_s, float), LeaseKind.REPORT)
    message = encode_flow_update(FlowUpdate(NO_FLOWS, np.zeros(2, np.int64), leases))
    with pytest.raises(InputError, match="lease_"):
        decode_flow_update(message, build_topology([(0, 1, 100, 1)]))


@pytest.mark.parametrize("phase_s", [0.0, 0.5, 1.0, 1.5])
def test_a_lease_that_is_extended_just_before_its_end_waits_for_no_round(phase_s):
    network = RenewedRing()
    network.run_for(phase_s)
    for duration_s in LEASE_S - 0.5, 10.0:
        for forwarder, policies in zip(network.forwarders, network.policies, strict=True):
            arguments = network.offered_gbps, network.now_s + LEASE_S, network.now_s
            forwarder.set_ingress(policies, *arguments)
        network.run_for(duration_s)
    assert not any(network.readings)
