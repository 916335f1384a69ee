"""Under random faults and commands, the past state of an instant is what a poll showed then."""

import os
import random
import signal
import time
from datetime import datetime

from tests.bottleneck_network import start_tls_cluster
from tests.commands import read_process_ids, read_view, run_command, wait_until
from tests.ops.inspection.test_view_agreement import wait_for_plans

STABLE_S = 3.0  # longer than any node needs to detect a fault
COMMANDS = [("drain", "--link", 1, "--force"), ("freeze", "--slice", 0), ("freeze", "--slice", 1)]
PAUSED_NODES = ["router-0", "router-3", "controller-0", "controller-1", "replayer-0"]


def summarize_status(status):
    keys = "down_links", "drained_links", "frozen_slices", "deployments"
    slices = [(row["controller"], row["routers"].get("unreachable")) for row in status["slices"]]
    return [status[key] for key in keys], slices, round(status["offered_gbps"])


def poll_stable_state(capsys, directory):
    """Return a time in the middle of equal polls that span STABLE_S, and their summary."""
    polls = []

    def has_stable_polls():
        status = read_view(capsys, "status", directory)
        if polls and polls[-1][1] != summarize_status(status):
            polls.clear()
        polls.append((datetime.fromisoformat(status["time"]), summarize_status(status)))
        return len(polls) > 1 and (polls[-1][0] - polls[0][0]).total_seconds() >= STABLE_S

    wait_until(has_stable_polls)
    return (polls[0][0] + (polls[-1][0] - polls[0][0]) / 2).isoformat(), polls[0][1]


def test_past_states_equal_the_polls_of_their_time(tmp_path, capsys):
    rng, expected = random.Random(1), {}
    with start_tls_cluster(tmp_path) as directory:
        wait_for_plans(directory)
        steps = zip(rng.sample(COMMANDS, 3), rng.sample(PAUSED_NODES, 3), strict=True)
        for (command, *options), node in steps:
            wait_until(lambda c=command, o=options: run_command(c, directory, *o) == 0)
            os.kill(process_id := read_process_ids(directory)[node], signal.SIGSTOP)
            expected.update([poll_stable_state(capsys, directory)])
            os.kill(process_id, signal.SIGCONT)
            wait_until(lambda: not read_view(capsys, "status", directory)["unreachable_nodes"])
        expected.update([poll_stable_state(capsys, directory)])
        time.sleep(STABLE_S)  # The logs then cover the last poll on any tolerated clock.
        past = {
            moment: summarize_status(read_view(capsys, "status", directory, "--time", moment))
            for moment in expected
        }
    assert past == expected
    assert len({str(summary) for summary in expected.values()}) == len(expected)
