import math
import os
import signal
import subprocess

import psutil
import pytest

from geltrun.node.peer_process import PeerProcess
from geltrun.router.liveness import (
    HELLO_INTERVAL_S,
    HOLD_TIME_S,
    INITIAL_HOLD_TIME_S,
    LOCAL_HELLO_INTERVAL_S,
    MAX_HOLD_TIME_S,
    OVERLOADED_HELLO_INTERVAL_S,
    PAUSE_DETECTION_DELAY_S,
    Liveness,
    compute_local_hello_interval,
)


def connect_neighbour(hello_interval_s=LOCAL_HELLO_INTERVAL_S):
    liveness = Liveness()
    liveness.hello_interval_s = hello_interval_s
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
    liveness = connect_neighbour(math.inf)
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


def send_hellos(liveness, gaps_s):
    for gap_s in gaps_s:
        liveness.advance(gap_s, now_s=0.0)
        assert liveness.is_alive
        liveness.record_message(0.0)


@pytest.mark.parametrize("hello_count", [1, 200])
def test_a_punctual_neighbour_expires_in_under_a_second(hello_count):
    liveness = connect_neighbour(HELLO_INTERVAL_S)
    send_hellos(liveness, [HELLO_INTERVAL_S] * hello_count)
    liveness.advance(PAUSE_DETECTION_DELAY_S, now_s=0.0)
    assert not liveness.is_alive and PAUSE_DETECTION_DELAY_S < 1


def test_a_slow_neighbour_or_a_restarting_process_does_not_expire():
    liveness = connect_neighbour(HELLO_INTERVAL_S)
    send_hellos(liveness, [1.0] * 500 + ([HELLO_INTERVAL_S] * 50 + [1.1]) * 20)
    send_hellos(liveness, [HELLO_INTERVAL_S] * 200)
    liveness.count_streams(outbound_change=-1)
    assert measure_hold_time(liveness) == HOLD_TIME_S


def test_an_overload_slows_the_hellos_of_both_ends_and_expires_neither():
    ends = [connect_neighbour(HELLO_INTERVAL_S) for _ in range(2)]
    send_at_s, sent_times_s = [0.0, 0.0], ([], [])
    for now_s in (step / 20 for step in range(20 * 140)):
        ends[0].is_overloaded = 60 <= now_s < 80
        for index, (sender, receiver) in enumerate([ends, ends[::-1]]):
            if now_s >= send_at_s[index] - 1e-9:
                send_at_s[index] = now_s + sender.get_hello_interval()
                receiver.record_message(now_s, sender.is_overloaded)
                sent_times_s[index].append(now_s)
            receiver.advance(0.05, now_s)
            assert receiver.is_alive, now_s
    for liveness, times_s in zip(ends, sent_times_s, strict=True):
        assert sum(61 <= each < 79 for each in times_s) == 18 / OVERLOADED_HELLO_INTERVAL_S
        liveness.advance(PAUSE_DETECTION_DELAY_S, 140.0)
        assert not liveness.is_alive


@pytest.mark.parametrize("overload_end_s", [20.0, 20.7, 21.4, 21.95])
def test_a_pause_is_detected_promptly_from_ten_seconds_after_an_overload(overload_end_s):
    ends, send_at_s = [connect_neighbour(HELLO_INTERVAL_S) for _ in range(2)], [0.0, 0.1]
    for now_s in (step / 20 for step in range(round(20 * (overload_end_s + 10)))):
        ends[0].is_overloaded = 5 <= now_s < overload_end_s
        for index, (sender, receiver) in enumerate([ends, ends[::-1]]):
            if now_s >= send_at_s[index] - 1e-9:
                send_at_s[index] = now_s + sender.get_hello_interval()
                receiver.record_message(now_s, sender.is_overloaded)
            receiver.advance(0.05, now_s)
            assert receiver.is_alive, now_s
    for liveness in ends:
        liveness.advance(PAUSE_DETECTION_DELAY_S, overload_end_s + 10)
        assert not liveness.is_alive


def test_an_overload_raises_the_hold_time_before_the_next_hello():
    liveness = connect_neighbour(HELLO_INTERVAL_S)
    liveness.is_overloaded = True
    assert measure_hold_time(liveness) == 3 * OVERLOADED_HELLO_INTERVAL_S


@pytest.mark.parametrize("arc_count", [10, 2400, 100_000])
def test_a_silent_neighbour_on_one_machine_expires_at_every_network_size(arc_count):
    liveness = connect_neighbour(compute_local_hello_interval(arc_count))
    assert measure_hold_time(liveness) <= MAX_HOLD_TIME_S


def test_a_neighbour_of_version_0_5_needs_no_hellos_in_a_large_network():
    liveness = connect_neighbour(compute_local_hello_interval(2400))
    liveness.record_message(0.0, sends_rare_hellos=False)
    assert measure_hold_time(liveness) is None


def test_a_rare_hello_is_awaited_if_the_first_message_precedes_the_outbound_stream():
    liveness = Liveness()
    liveness.hello_interval_s = compute_local_hello_interval(2400)
    liveness.count_streams(inbound_change=1)
    liveness.record_message(0.0)
    liveness.count_streams(outbound_change=1)
    send_hellos(liveness, [liveness.hello_interval_s])


def test_a_restart_has_the_whole_hold_time_after_a_rare_hello():
    liveness = connect_neighbour(compute_local_hello_interval(2400))
    liveness.advance(3.5, now_s=0.0)
    liveness.count_streams(outbound_change=-1)
    assert measure_hold_time(liveness) == HOLD_TIME_S


def test_a_hello_that_is_retransmitted_on_a_long_link_expires_nothing():
    liveness = connect_neighbour(HELLO_INTERVAL_S)
    liveness.round_trip_s = 0.2
    send_hellos(liveness, ([HELLO_INTERVAL_S] * 200 + [0.7]) * 3 + [HELLO_INTERVAL_S] * 200)
    liveness.advance(0.9, now_s=0.0)
    assert not liveness.is_alive


def test_a_stopped_process_expires_at_the_second_poll_unless_it_has_run():
    def send_signal(signal_number, flag):
        child.send_signal(signal_number)
        os.waitpid(child.pid, flag)

    def poll_process():
        liveness.record_stop(process.read_stop(), 0.0)
        return liveness.is_alive

    liveness, process = connect_neighbour(compute_local_hello_interval(2400)), PeerProcess()
    with subprocess.Popen(["sleep", "60"]) as child:
        try:
            process.set_process_id(child.pid)
            for _ in range(3):
                send_signal(signal.SIGSTOP, os.WUNTRACED)
                assert poll_process()
                send_signal(signal.SIGCONT, os.WCONTINUED)
                while psutil.Process(child.pid).status() != psutil.STATUS_SLEEPING:
                    pass
            assert poll_process()
            send_signal(signal.SIGSTOP, os.WUNTRACED)
            assert not all(poll_process() for _ in range(1000))
            send_signal(signal.SIGCONT, os.WCONTINUED)
            assert poll_process()
        finally:
            child.kill()
            process.set_process_id(0)


@pytest.mark.parametrize("hello_interval_s", [HELLO_INTERVAL_S, 4.0])
def test_a_stream_without_any_message_has_the_hold_time(hello_interval_s):
    liveness = connect_neighbour(hello_interval_s)
    liveness.count_streams(inbound_change=-1)
    liveness.count_streams(inbound_change=1)
    assert measure_hold_time(liveness) == HOLD_TIME_S
    liveness.record_message(0.0, sends_rare_hellos=False)
    assert liveness.is_alive


def test_streams_that_end_without_a_valid_message_do_not_keep_a_neighbour_alive():
    liveness = connect_neighbour()
    for _ in range(10):
        liveness.count_streams(inbound_change=-1)
        liveness.advance(0.5, now_s=0.0)
        liveness.count_streams(inbound_change=1)
    assert not liveness.is_alive
    liveness.record_message(0.0)
    assert liveness.is_alive
