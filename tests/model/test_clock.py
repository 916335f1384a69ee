from types import SimpleNamespace

import pytest

from geltrun.model.clock import MAX_DRIFT_S, SLEW_RATE, ClockVoting, NodeClock, PeerClocks
from geltrun.model.messages import LinkStateUpdate
from tests.topologies import build_topology

DAY_S = 86400


def build_clock():
    machine = SimpleNamespace(boot_s=0.0, wall_s=0.0)
    return machine, NodeClock(lambda: machine.boot_s, lambda: machine.wall_s)


def test_clock_follows_daily_corrections_of_the_wall_clock_for_months_without_a_step():
    (machine, clock), previous_s = build_clock(), 0.0
    for true_s in range(600, 100 * DAY_S, 600):
        machine.boot_s, machine.wall_s = true_s * (1 + 1e-5), true_s + true_s % DAY_S * 1e-5
        now_s = clock.read_time()
        assert now_s == pytest.approx(true_s, abs=1.0)
        assert now_s - previous_s == pytest.approx(600, rel=1.1 * SLEW_RATE)
        previous_s = now_s


@pytest.mark.parametrize("rate_error", [-1e-4, 1e-4])
def test_peers_hold_the_clock_of_a_machine_without_ntp_for_months(rate_error, caplog):
    machine, clock = build_clock()
    clock.peers = PeerClocks(1.0)
    for true_s in range(300, 100 * DAY_S, 300):
        machine.boot_s = machine.wall_s = true_s * (1 + rate_error)
        for peer in range(2):
            clock.peers.record_response(peer, true_s - clock.read_time(), 0.0)
        assert clock.read_time() == pytest.approx(true_s, abs=MAX_DRIFT_S + 0.2)
    assert "ignoring the wall clock" in caplog.text


@pytest.mark.parametrize(
    ("peer_count", "confirmed_s", "provisional_s", "expected_s"),
    [
        (3, [20], [0, 0], 20),
        (3, [20, 20, -500], [], 20),
        (3, [0, 0, 20], [], 0),
        (3, [], [20, 20, 20], 20),
        (9, [], [20, 20, 20], 0),
        (2, [1.5, 1.2], [], 1.2),
    ],
)
def test_starting_router_takes_a_confirmed_time_or_that_of_most_neighbours(
    peer_count, confirmed_s, provisional_s, expected_s
):
    topology = build_topology([(peer, peer_count, 100, 10) for peer in range(peer_count)])
    clocks = ClockVoting(1.0, topology, peer_count, is_first_start=False)
    for peer, offset_s in enumerate([*confirmed_s, *provisional_s]):
        response = LinkStateUpdate(clock_s=offset_s, is_clock_provisional=peer >= len(confirmed_s))
        assert clocks.record_sample(peer, response, 0.02, 0.01)
    clocks.select_time(peer_count, is_starting=True)
    assert clocks.correction_s == pytest.approx(expected_s)


@pytest.mark.parametrize(("offset_s", "round_trip_s"), [(-20.0, 20.0), (float("nan"), 0.1)])
def test_late_or_invalid_response_corrects_nothing(offset_s, round_trip_s):
    peers = PeerClocks(1.0)
    assert not peers.record_response(0, offset_s, round_trip_s)
    assert peers.compute_correction() == 0


@pytest.mark.parametrize("has_own_vote", [False, True])
def test_votes_of_a_neighbour_that_restarted_with_an_earlier_clock_cause_no_step(has_own_vote):
    """All wall clocks are 1 s ahead, until router 1 restarts 1 s behind."""
    topology = build_topology([(0, 1, 100, 10), (1, 2, 100, 10), (1, 3, 100, 10), (3, 4, 100, 10)])
    clocks = ClockVoting(1.0, topology, 0, is_first_start=False)
    assert clocks.record_sample(1, LinkStateUpdate(is_clock_provisional=True), 0.02, 0.01)
    clocks.select_time(1, is_starting=False)
    update = LinkStateUpdate(
        clock_s=8.0,
        is_clock_provisional=True,
        clock_voters=frozenset([1]),
        clock_vote_offsets_s=dict.fromkeys([0, 2, 3, 4] if has_own_vote else [2, 3, 4], 2.0),
    )
    assert clocks.record_update(1, update, 10.01) == has_own_vote
    clocks.select_time(1, is_starting=False)
    assert clocks.correction_s == 0


def test_votes_in_a_response_that_a_slow_device_has_held_cause_no_step():
    """Routers 1 and 2 are 1 s behind, and the others 1 s ahead. The round trip hides that."""
    topology = build_topology([(1, other, 100, 10) for other in (0, 2, 3, 4, 5)])
    clocks = ClockVoting(1.0, topology, 0, is_first_start=False)
    response = LinkStateUpdate(
        clock_s=8.0,
        is_clock_provisional=True,
        clock_voters=frozenset([1, 2]),
        clock_vote_offsets_s=dict.fromkeys([3, 4, 5], 2.0),
    )
    assert clocks.record_sample(1, response, 3.1, 10.01)
    clocks.select_time(1, is_starting=False)
    assert clocks.correction_s == 0
