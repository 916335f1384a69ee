from geltrun.router.liveness import HOLD_TIME_S, INITIAL_HOLD_TIME_S, MAX_HOLD_TIME_S, Liveness


def connect_neighbour(has_hellos=True):
    liveness = Liveness()
    liveness.has_hellos = has_hellos
    liveness.count_streams(inbound_change=1)
    liveness.count_streams(outbound_change=1)
    liveness.record_message(0.0)
    return liveness


def measure_hold_time(liveness):
    for poll_count in range(200):
        if not liveness.is_alive:
            return poll_count * 0.5
        liveness.advance(0.5, now_s=0.0)
    return None


def test_a_neighbour_that_never_connects_has_the_initial_hold_time():
    assert measure_hold_time(Liveness()) == INITIAL_HOLD_TIME_S


def test_without_hellos_only_a_closed_stream_expires():
    liveness = connect_neighbour(has_hellos=False)
    assert measure_hold_time(liveness) is None
    liveness.count_streams(outbound_change=-1)
    assert measure_hold_time(liveness) == HOLD_TIME_S


def test_a_false_timeout_doubles_the_hold_time_until_the_next_stream():
    liveness = connect_neighbour()
    for expected_s in (HOLD_TIME_S, 2 * HOLD_TIME_S, MAX_HOLD_TIME_S, MAX_HOLD_TIME_S):
        assert measure_hold_time(liveness) == expected_s
        liveness.record_message(0.0)
    liveness.count_streams(inbound_change=1)
    liveness.record_message(0.0)
    assert measure_hold_time(liveness) == HOLD_TIME_S


def test_a_neighbour_returns_only_with_streams_in_both_directions():
    liveness = Liveness()
    measure_hold_time(liveness)
    liveness.count_streams(inbound_change=1)
    liveness.record_message(0.0)
    assert not liveness.is_alive
    liveness.count_streams(outbound_change=1)
    assert liveness.is_alive
