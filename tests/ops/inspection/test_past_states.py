"""Under random faults, commands and log rotation, a past state is what a poll showed then."""

import math
import os
import random
import shutil
import signal
import time
from datetime import datetime

from geltrun.storage.event_log import EventLogWriter, read_events
from geltrun.storage.log_segments import Retention, get_segment_path, list_segment_indexes
from tests.bottleneck_network import configure_tls_cluster, start_nodes
from tests.commands import read_process_ids, read_view, run_command, wait_until
from tests.ops.inspection.test_view_agreement import wait_for_plans

SEED = int(os.environ.get("PAST_STATES_SEED", "1"))
STABLE_S = 3.0
COMMANDS = [
    [("drain", "--link", 1, "--force"), ("undrain", "--link", 1)],
    [("freeze", "--slice", 0), ("unfreeze", "--slice", 0)],
    [("freeze", "--slice", 1), ("unfreeze", "--slice", 1)],
]
DOWN_LINKS = {  # while the node is paused
    "router-0": [0],
    "router-3": [3],
    "controller-0": [],
    "controller-1": [],
    "replayer-0": [],
}


def summarize_status(status):
    keys = "down_links", "drained_links", "frozen_slices", "deployments", "share_modes"
    slices = [(row["controller"], row["routers"].get("unreachable")) for row in status["slices"]]
    return [status[key] for key in keys], slices, round(status["offered_gbps"])


def poll_stable_state(capsys, directory, paused_node=None):
    """Return a time in the middle of equal polls that span STABLE_S, and their summary.

    They count only once the routers have detected the pause, and every other node has recovered.
    """
    polls = []

    def has_stable_polls():
        status = read_view(capsys, "status", directory)
        is_settled = status["down_links"] == DOWN_LINKS.get(paused_node, [])
        is_settled &= all(row["node"] == paused_node for row in status["unreachable_nodes"])
        if not is_settled or (polls and polls[-1][1] != summarize_status(status)):
            polls.clear()
        if is_settled:
            polls.append((datetime.fromisoformat(status["time"]), summarize_status(status)))
        return len(polls) > 1 and (polls[-1][0] - polls[0][0]).total_seconds() >= STABLE_S

    wait_until(has_stable_polls)
    return polls[0][0] + (polls[-1][0] - polls[0][0]) / 2, polls[0][1]


def run_random_steps(capsys, directory):
    """Yield a poll after each step, which runs a command, kills one node and pauses another."""
    rng, commands = random.Random(SEED), [list(pair) for pair in COMMANDS]
    for paused_node in rng.sample(sorted(DOWN_LINKS), 4):
        command, *options = (pair := rng.choice(commands))[0]
        pair.reverse()
        wait_until(lambda c=command, o=options: run_command(c, directory, *o) == 0)
        restart_node(directory, rng.choice(sorted(DOWN_LINKS.keys() - {paused_node})))
        poll_stable_state(capsys, directory)
        os.kill(process_id := read_process_ids(directory)[paused_node], signal.SIGSTOP)
        yield poll_stable_state(capsys, directory, paused_node)
        os.kill(process_id, signal.SIGCONT)
        yield poll_stable_state(capsys, directory)


def restart_node(directory, node):
    os.kill(process_id := read_process_ids(directory)[node], signal.SIGKILL)
    wait_until(lambda: read_process_ids(directory).get(node, process_id) != process_id)


def copy_with_deleted_segment(directory, copy, since_s, until_s):
    """Rotate each node's log at both times. Nodes would need minutes to fill their segments."""
    shutil.copytree(directory, copy)
    for path in [*copy.glob("logs/router-*.events"), *copy.glob("logs/controller-*.events")]:
        records = list(read_events(path))
        for index in list_segment_indexes(path):
            get_segment_path(path, index).unlink()
        writer, rotation_times_s = EventLogWriter(path), [since_s, until_s, math.inf]
        for record in records:
            writer._retention = Retention(rotation_times_s[0], 0)
            writer.append(record)
            del rotation_times_s[: record.time_s > rotation_times_s[0]]
        get_segment_path(path, 1).unlink()
    return copy


def read_past_states(capsys, directory, moments):
    return {
        moment: summarize_status(
            read_view(capsys, "status", directory, "--time", moment.isoformat())
        )
        for moment in moments
    }


def test_past_states_equal_the_polls_of_their_time(tmp_path, capsys):
    with configure_tls_cluster(tmp_path) as directory, start_nodes(directory) as supervisor:
        wait_for_plans(directory)
        since_s = time.time()
        expected = dict(run_random_steps(capsys, directory))
        time.sleep(STABLE_S)  # The logs then cover the last poll on any tolerated clock.
        assert read_past_states(capsys, directory, expected) == expected
        supervisor.terminate()
        supervisor.communicate()
    assert len({str(summary) for summary in expected.values()}) >= 4
    # Several cycles without a fault follow, in which every router logs its policies again.
    until_s = list(expected)[3].timestamp() - STABLE_S / 2
    copy = copy_with_deleted_segment(directory, tmp_path / "copy", since_s, until_s)
    retained = dict(list(expected.items())[4:])
    assert read_past_states(capsys, copy, retained) == retained
