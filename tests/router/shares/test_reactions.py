"""Real routers and controllers on a ring of six sites, in two slices."""

from functools import cache

import numpy as np
import pytest
from msgspec import structs

from checking.relay_bugs import RELAY_BUGS
from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.environment import Environment
from geltrun.model.codec import encode_value
from geltrun.model.errors import InputError
from geltrun.model.events import RolloutFinished
from geltrun.model.messages import LoanRevocation
from geltrun.model.scenario import Scenario, TelemetrySettings
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import (
    MemberReport,
    PackedArray,
    RelayReport,
    RelayUpdate,
    ShareMode,
    SliceClaims,
    decode_granted_share,
)
from geltrun.model.traffic import TrafficSeries
from geltrun.protocols.rpc.share_codec import ShareDecoder, ShareEncoder
from geltrun.protocols.rpc.share_messages import check_share_message
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from geltrun.te.shares.bidder import SliceBidder
from tests.topologies import build_topology

TOPOLOGY = build_topology([(site, (site + 1) % 6, 100, 10) for site in range(6)])
STEP_AT_S, RETURN_AT_S = 60.0, 240.0
LOAN_AT_S = 113.0  # slice 0 is borrowing by then


def build_traffic(rows, interval_s=30.0):
    """Slice 0 sends from site 2 to site 3, and slice 1 from site 1 across the same link."""
    source, target = np.array([[1, 2], [3, 3]], np.int32)
    return TrafficSeries(source, target, np.array(rows, float), 0.0, interval_s)


@cache
def provision_ring():
    settings = ProvisionSettings(2, site_slice=(0, 1) * 3, training_sample_count=0, worker_count=1)
    return provision_deployment(TOPOLOGY, build_traffic([[40, 40]] * 4), settings)


def transmit_message(receiver, message, sender):
    """Encode, decode and check it, as two processes would."""
    decoded = ShareDecoder().decode_message(ShareEncoder().encode_message(message))
    check_share_message(decoded, provision_ring().network, sender, receiver)
    return decoded


class Ring(Environment):
    def __init__(self, is_lost=lambda receiver, message: False, traffic=None):
        self.is_lost, self.events, self.messages = is_lost, [], {}
        traffic = traffic or build_traffic([[40, 40]] * 2 + [[10, 150]] * 6 + [[80, 150]] * 2)
        telemetry = TelemetrySettings(peak_read_loss=0.0)
        scenario = Scenario(
            TOPOLOGY,
            traffic,
            traffic,
            2,
            telemetry=telemetry,
            rows_per_cycle=len(traffic.rate_gbps),
        )
        self.cluster = SimulatedCluster(
            scenario,
            provision_ring(),
            ClusterSettings(share_mode=ShareMode.DYNAMIC),
            [0, 1],
            lambda writer: lambda event: self.events.append((writer, event)),
            self,
            has_share_agents=True,
        )
        self.cluster.start_nodes()

    def draw_share_delays(self, receiver, message):
        transmit_message(receiver, message, message.sender)
        self.messages[type(message)] = receiver, message
        return () if self.is_lost(receiver, message) else (0.0,)

    def run_until(self, time_s):
        def check_capacity():
            routers = self.cluster.routers.values()
            assert sum(each.core.allowance.to_dense(12) for each in routers).max() <= 1

        self.cluster.scheduler.run_until(time_s, check_capacity)

    def get_admitted_gbps(self, site):
        offered_gbps = self.cluster.scenario.get_offered_rates(
            site, 0, self.cluster.scheduler.now_s
        )
        return self.cluster.routers[site].core.policies.compute_path_flow(offered_gbps).sum()

    def get_granted_share(self, site):
        return decode_granted_share(self.cluster.routers[site].status.granted_units, 12)

    def count_replans(self, since_s):
        rollouts = [each for each in self.events if isinstance(each[1], RolloutFinished)]
        return sum(name == "controller-0" and e.planned_at_s > since_s for name, e in rollouts)


def start_loan(is_lost=lambda receiver, message: False):
    """``is_lost`` applies from ``LOAN_AT_S`` on."""
    ring = Ring(lambda receiver, each: each.sent_at_s >= LOAN_AT_S and is_lost(receiver, each))
    ring.run_until(LOAN_AT_S)
    assert ring.get_admitted_gbps(2) == pytest.approx(150)
    return ring


def restart_router(ring, site):
    ring.cluster.stop_router(site)
    ring.cluster.start_router(site)


def revoke_loans(ring, site):
    until_s = np.ceil(ring.cluster.scheduler.now_s + 60)
    ring.cluster.routers[site].originate_advertisements([LoanRevocation(site, 1, (), until_s)])


def has_provisioned_shares(ring, site):
    return np.allclose(ring.get_granted_share(site), provision_ring().share[site % 2], atol=1e-4)


def test_a_slice_lends_what_it_no_longer_needs_within_three_seconds():
    ring = Ring()
    ring.run_until(STEP_AT_S + 1)
    assert ring.get_granted_share(1)[4] > 0.4
    ring.run_until(STEP_AT_S + 3)
    assert ring.get_granted_share(1)[4] < 0.2
    ring.run_until(STEP_AT_S + 40)
    assert [ring.get_admitted_gbps(site) for site in (1, 2)] == pytest.approx([10, 150])


def test_a_loan_returns_within_three_seconds_and_no_older_reading_reverses_that():
    ring = start_loan()
    ring.run_until(RETURN_AT_S + 1)
    assert ring.get_admitted_gbps(1) < 80
    for delay_s in range(3, 25):
        ring.run_until(RETURN_AT_S + delay_s)
        assert ring.get_admitted_gbps(1) == pytest.approx(80), delay_s


BORROWED_BURST = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a burst of 10 s moves shares"
)


@pytest.mark.parametrize("burst_s", [1, pytest.param(10, marks=BORROWED_BURST)])
def test_a_slice_borrows_nothing_for_bursts_that_end_before_a_loan_arrives(burst_s):
    rows = ([[40, 5]] * 5 + [[40, 150]]) * (50 // burst_s)
    ring = Ring(traffic=build_traffic(rows, interval_s=float(burst_s)))
    for time_s in range(150, 300):
        ring.run_until(time_s)
        assert (ring.get_granted_share(2) <= provision_ring().share[0] + 1e-4).all(), time_s


def test_without_claims_the_shares_stay_and_their_leases_are_renewed():
    ring = Ring(lambda _, message: isinstance(message, SliceClaims))
    ring.run_until(200)
    assert has_provisioned_shares(ring, 1)
    assert ring.cluster.routers[1].core.shares.ungranted_arc_count == 0


def test_in_an_outage_loans_expire_to_the_provisioned_shares_and_resume_after_it():
    ring = start_loan(lambda _, message: message.sent_at_s < 200)
    min_share = np.minimum(ring.get_granted_share(2), provision_ring().share[0]) - 1e-4
    for time_s in range(114, 170):
        ring.run_until(time_s)
        assert (ring.get_granted_share(2) >= min_share).all(), time_s
    assert all(has_provisioned_shares(ring, site) for site in range(6))
    ring.run_until(220)
    assert ring.get_admitted_gbps(2) == pytest.approx(150)


def test_a_slice_that_reboots_in_an_outage_revokes_the_loans_to_leave_the_floor():
    ring = start_loan(lambda *_: True)
    for site in 1, 3, 5:
        restart_router(ring, site)
    ring.run_until(LOAN_AT_S + 2.5)
    assert not ring.get_granted_share(1).any()
    ring.run_until(LOAN_AT_S + 4)
    assert all(has_provisioned_shares(ring, site) for site in range(6))


@pytest.mark.parametrize(("settling_s", "deadline_s"), [(0.0, 3.7), (3.0, 4.5)])
def test_a_revocation_leaves_time_for_a_slow_start(settling_s, deadline_s):
    """The floor must end within 5 s. A start can take 1.3 s, or 3 s after a skipped step."""
    ring = start_loan(lambda *_: True)
    for site in 1, 3, 5:
        restart_router(ring, site)
        ring.cluster.routers[site].core._intent.settle_at_s = LOAN_AT_S + settling_s
    ring.run_until(LOAN_AT_S + deadline_s)
    assert all(has_provisioned_shares(ring, site) for site in range(6))


def test_a_revocation_waits_for_a_borrower_that_hears_of_it_late():
    ring = start_loan(lambda *_: True)
    borrower, owner = ring.cluster.routers[2], ring.cluster.routers[0]
    policer_share = owner.core.shares.policer_share
    borrower.set_paused(True)  # Its neighbours do not notice.
    lent_share = np.minimum(ring.get_granted_share(5), provision_ring().share[1])
    revoke_loans(ring, 5)
    ring.run_until(LOAN_AT_S + 10)
    assert ring.get_granted_share(5) == pytest.approx(lent_share, abs=1e-4)
    assert owner.core.shares.policer_share is policer_share
    borrower.set_paused(False)
    ring.run_until(LOAN_AT_S + 11)
    assert all(has_provisioned_shares(ring, site) for site in range(6))


@pytest.mark.parametrize(
    "down_sites", [[], [4], [4, 5]], ids=["alone", "one down", "a region down"]
)
@pytest.mark.parametrize("site", [0, 2], ids=["relay", "member"])
def test_a_restarted_router_has_grants_within_a_second_and_revokes_nothing(site, down_sites):
    ring = start_loan()
    for each in down_sites:
        ring.cluster.stop_router(each)
    ring.run_until(153)
    restart_router(ring, site)
    ring.run_until(154)
    assert ring.cluster.routers[site].core.shares.ungranted_arc_count == 0
    assert not ring.cluster.routers[1].synchronizer.database.revocations


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a late clock step restarts it")
def test_the_floor_ends_within_the_deadline_after_a_vote_of_skewed_clocks():
    """No majority supports the median of these four votes, so the vote awaits its timeout."""
    ring, offsets_s = start_loan(lambda *_: True), {0: -1.0, 1: -1.0, 2: 1.0, 3: 1.0}
    ring.draw_clock_offset = lambda node: offsets_s[node.index]
    for site in range(6):
        ring.cluster.stop_router(site)
    for site in offsets_s:
        ring.cluster.start_router(site)
    ring.run_until(LOAN_AT_S + 5)
    is_live = np.isin(TOPOLOGY.arc_tail, list(offsets_s))
    assert all(ring.get_granted_share(site)[is_live].all() for site in offsets_s)


@pytest.mark.parametrize("heal_delay_s", [1.2, 2.0, 2.9, 3.6])
def test_the_floor_ends_within_the_deadline_after_a_late_heal(heal_delay_s):
    """The link's ends learn of its heal late, as when they hold it down."""
    ring = start_loan(lambda *_: True)
    ring.cluster.link_layer.set_link_failure(4, True)
    for site in 1, 3, 5:
        restart_router(ring, site)
    ring.run_until(LOAN_AT_S + heal_delay_s)
    ring.cluster.link_layer.set_link_failure(4, False)
    ring.run_until(LOAN_AT_S + 5)
    assert all(ring.get_granted_share(site).all() for site in range(6))


def test_the_floor_ends_within_the_deadline_beside_a_flapping_link():
    ring = start_loan(lambda *_: True)
    for site in 1, 3, 5:
        restart_router(ring, site)
    for index in range(5):
        ring.run_until(LOAN_AT_S + 0.5 + 0.8 * index)
        ring.cluster.link_layer.set_link_failure(4, index % 2 == 0)
    ring.run_until(LOAN_AT_S + 5)
    assert all(ring.get_granted_share(site)[:8].all() for site in range(6))


def test_a_router_that_is_on_the_floor_without_live_links_revokes_nothing():
    def set_failures(is_failed):
        for link in TOPOLOGY.find_router_links(5):
            ring.cluster.link_layer.set_link_failure(link, is_failed)

    ring = start_loan()
    restart_router(ring, 5)
    ring.run_until(LOAN_AT_S + 0.04)
    set_failures(True)
    ring.cluster.scheduler.run_until(LOAN_AT_S + 10)  # Its allowance reaches no arc meanwhile.
    set_failures(False)
    ring.cluster.scheduler.run_until(LOAN_AT_S + 13)
    assert ring.cluster.routers[5].core.shares.ungranted_arc_count == 0
    assert not ring.cluster.routers[1].synchronizer.database.revocations


def test_a_borrower_stays_inside_the_policer_of_a_restarted_owner():
    ring = start_loan()
    owner, arcs = 1, TOPOLOGY.find_outgoing_arcs(1)
    assert (ring.get_granted_share(2) > provision_ring().share[0] + 0.01)[arcs].any()
    ring.cluster.stop_router(owner)
    ring.run_until(LOAN_AT_S + 5)
    ring.cluster.start_router(owner)
    for time_s in LOAN_AT_S + np.arange(6.0, 15.0, 0.25):
        ring.run_until(time_s)
        policer_share = ring.cluster.routers[owner].core.shares.policer_share[0]
        assert (ring.get_granted_share(2)[arcs] <= policer_share + 1e-4).all(), time_s


def test_a_restarted_router_leaves_the_floor_within_two_seconds_beside_a_recent_cut():
    ring, reference = (start_loan(lambda *_: True) for _ in range(2))
    for each in ring, reference:
        for site in 4, 5:
            each.cluster.stop_router(site)
    restart_router(ring, 1)
    for each in ring, reference:
        each.run_until(LOAN_AT_S + 2)
    expected_share = np.minimum(reference.get_granted_share(1), provision_ring().share[1])
    # Only the reference's relay has the other slice's rates, with which it lends its own arcs.
    share, is_other_arc = ring.get_granted_share(1), TOPOLOGY.arc_tail != 1
    assert share[is_other_arc] == pytest.approx(expected_share[is_other_arc], abs=1e-4)
    assert (share > expected_share - 1e-4).all()
    for each in ring, reference:  # Its slice has lent the only remaining route.
        each.run_until(LOAN_AT_S + 6)
        assert each.get_admitted_gbps(1) == pytest.approx(10)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a restarted router has 3% of the provisioned shares"
)
def test_a_router_that_restarts_without_share_messages_keeps_its_provisioned_shares():
    ring = start_loan(lambda *_: True)
    restart_router(ring, 1)
    ring.run_until(LOAN_AT_S + 1)
    assert ring.get_admitted_gbps(1) == pytest.approx(10)


def test_a_healed_link_stays_down_until_the_borrower_behind_it_has_heard_of_a_revocation():
    ring = start_loan(lambda *_: True)
    borrower, link_layer = ring.cluster.routers[2], ring.cluster.link_layer
    borrower.set_paused(True)  # It detects no cut, and its neighbours do not notice the pause.
    for link in 0, 2:
        link_layer.set_link_failure(link, True)
    revoke_loans(ring, 5)
    ring.cluster.scheduler.run_until(LOAN_AT_S + 6)
    assert ring.get_granted_share(2)[11] + ring.get_granted_share(5)[11] > 1
    link_layer.set_link_failure(0, False)
    ring.cluster.scheduler.run_until(LOAN_AT_S + 6.7)
    assert 0 in ring.cluster.routers[0].synchronizer.blocked_links
    borrower.set_paused(False)
    ring.cluster.scheduler.run_until(LOAN_AT_S + 6.8)
    assert ring.get_granted_share(2)[11] + ring.get_granted_share(5)[11] <= 1
    assert not ring.cluster.routers[0].synchronizer.blocked_links


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a restarted owner does not know its loans"
)
def test_a_restarted_owner_passes_a_loan_until_the_borrower_has_heard_of_the_restart():
    def check_policer():
        owner = ring.cluster.routers[1].core
        if owner.admits_traffic:
            assert (ring.get_granted_share(2)[arcs] <= owner.shares.policer_share[0] + 1e-4).all()

    ring, arcs = start_loan(), TOPOLOGY.find_outgoing_arcs(1)
    restart_router(ring, 1)
    ring.cluster.scheduler.run_until(LOAN_AT_S + 1, check_policer)


def test_a_dead_router_does_not_keep_its_slice_from_lending():
    ring = Ring()
    ring.run_until(STEP_AT_S + 25)
    ring.cluster.stop_router(5)
    ring.run_until(STEP_AT_S + 36)
    assert ring.get_granted_share(2)[4] > 0.8


def test_a_slice_with_a_router_that_gets_no_share_messages_lends_nothing():
    ring = start_loan(lambda receiver, _: receiver == 5)
    ring.run_until(LOAN_AT_S + 60)
    assert all(has_provisioned_shares(ring, site) for site in range(6))


def test_an_exception_in_the_solver_returns_the_slice_to_its_provisioned_shares(monkeypatch):
    ring = start_loan()
    with monkeypatch.context() as patch:
        patch.setattr(SliceBidder, "compute_bid", lambda *_: 1 / 0)
        ring.run_until(LOAN_AT_S + 15)
    assert has_provisioned_shares(ring, 1)
    ring.run_until(LOAN_AT_S + 80)
    assert ring.get_admitted_gbps(2) == pytest.approx(150)


@pytest.mark.parametrize("name", RELAY_BUGS)
def test_a_lender_regains_its_shares_whatever_bug_the_borrowers_relay_has(name):
    def send_with_bug(envelopes):
        is_faulty = envelopes and envelopes[0][1].sender == 0
        send_messages(RELAY_BUGS[name](envelopes) if is_faulty else envelopes)

    ring = start_loan()
    send_messages = ring.cluster.share_network.send_messages
    ring.cluster.share_network.send_messages = send_with_bug
    for time_s in range(120, int(RETURN_AT_S), 10):
        ring.run_until(time_s)
        assert ring.get_admitted_gbps(1) == pytest.approx(10), time_s
    ring.run_until(RETURN_AT_S + 25)
    assert ring.get_admitted_gbps(1) == pytest.approx(80)


def test_a_heal_is_used_within_two_seconds_and_four_replans():
    ring = Ring()
    for time_s, is_failed in (92, True), (142, False):
        for link in 0, 3:
            ring.run_until(time_s + link / 10)
            ring.cluster.link_layer.set_link_failure(link, is_failed)
    ring.run_until(144)
    assert ring.get_admitted_gbps(2) == pytest.approx(150)
    ring.run_until(149.9)
    assert 1 <= ring.count_replans(since_s=142) <= 4
    assert ring.get_admitted_gbps(2) == pytest.approx(150)


def test_every_message_survives_the_wire_and_a_damaged_one_is_refused():
    def decode_message(receiver, message, **changes):
        return transmit_message(receiver, structs.replace(message, **changes), message.sender)

    ring = Ring()
    ring.run_until(20)
    assert len(ring.messages) == 4
    for receiver, message in ring.messages.values():
        assert encode_value(decode_message(receiver, message)) == encode_value(message)
    for message_type, name, value in [
        (MemberReport, "sender", 99),
        (MemberReport, "rate_gbps", np.full((1, 6), np.nan)),
        (SliceClaims, "bid_root", np.zeros((2, 2))),
        (SliceClaims, "rate_root", np.full((1, 3, 6), np.inf, np.float16)),
        (RelayUpdate, "acknowledgments", ring.messages[RelayReport][1].grants),
        (MemberReport, "acknowledged_s", PackedArray(np.zeros(1), np.ones((2, 6), np.uint8))),
    ]:
        with pytest.raises(InputError, match=name):
            decode_message(*ring.messages[message_type], **{name: value})


@pytest.mark.parametrize("seed", range(18))
def test_shares_converge_after_lost_and_late_messages_without_further_change(seed, monkeypatch):
    def draw_delays(receiver, message):
        if not STEP_AT_S < message.sent_at_s < STEP_AT_S + 40 or rng.random() > probability:
            return (0.0,)
        return tuple(rng.uniform(0, 25, rng.integers(2)))

    monkeypatch.setattr("geltrun.lab.emulator.readings.LOG_ERROR_DEVIATION", 0.0)
    rng, probability, ring = np.random.default_rng(seed), (0.1, 0.5, 0.9)[seed % 3], Ring()
    ring.draw_share_delays = draw_delays
    ring.run_until(220)
    assert [ring.get_admitted_gbps(site) for site in (1, 2)] == pytest.approx([10, 150])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it still seems unreachable")
def test_a_revocation_awaits_a_router_that_pauses_before_it_advertises_a_heal():
    """Its neighbours need 11 s to detect the pause."""

    def send_update(sender, *arguments, **options):
        if sender != 0 or len(router.synchronizer.down_links) == len(links):
            send_any_update(sender, *arguments, **options)

    ring, links = start_loan(), TOPOLOGY.find_router_links(0)
    link_layer, router = ring.cluster.link_layer, ring.cluster.routers[0]
    for is_failed, time_s in (True, LOAN_AT_S + 0.1), (False, LOAN_AT_S + 0.1):
        for link in links:
            link_layer.set_link_failure(link, is_failed)
        ring.run_until(time_s)
    send_any_update, link_layer._send_update = link_layer._send_update, send_update
    for _ in range(2000):
        if router.synchronizer.database.link_state.down_links.issuperset(links):
            ring.run_until(ring.cluster.scheduler.now_s + 0.001)
    link_layer.set_paused(0, True, 10.3)
    ring.run_until(LOAN_AT_S + 3)
    speakers = link_layer.speakers.values()
    if set(links) <= set().union(*(e.synchronizer.down_links for e in speakers)):
        pytest.fail("router 0 has no link that both ends have up")
    if (ring.get_granted_share(0) + ring.get_granted_share(1)).max() > 1 + 1e-4:
        pytest.fail("the shares exceed an arc before the revocation")
    revoke_loans(ring, 3)
    ring.cluster.scheduler.run_until(LOAN_AT_S + 7)
    assert (ring.get_granted_share(0) + ring.get_granted_share(1)).max() <= 1 + 1e-4
