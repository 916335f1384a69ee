"""The guide's loop that drains, reboots and undrains a site's routers loses interactive traffic.

Site a sends 80 Gbps, 60 of them interactive, over a remote link of 100 Gbps. Each drain predicts no
loss. --control gives that link 400 Gbps.
"""

import sys
import threading
import time
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, HarnessError, require_condition, run_reproduction

ROUTERS = ["a1", "a2", "hub", "d"]
LINKS = [("a1", "a2", 400, 0.1), ("a1", "hub", 400, 1), ("a2", "hub", 400, 1)]
LINKS += [("hub", "d", 400 if IS_CONTROL else 100, 10)]
RATES_GBPS = {("a", "d", "interactive"): 60, ("a", "d", "default"): 20}
MAX_LOSS_GIGABITS = 1.0


def record_losses(cluster, samples, is_stopped):
    """Append (time, the rate-limited Gbps of each class) about 20 times per second."""
    while not is_stopped.wait(0.05):
        loss_gbps = np.zeros(3)
        for state in filter(None, cluster.get_states()):
            if state.offered_gbps.any():
                policies, offered_gbps = state.policies, state.offered_gbps
                rate_gbps = np.minimum(
                    policies.select_rates(offered_gbps), policies.rate_limit_gbps
                )
                admitted_gbps = policies.scatter_rates(rate_gbps, offered_gbps.shape)
                loss_gbps += (offered_gbps - admitted_gbps).sum(axis=1)
        samples.append((time.monotonic(), *loss_gbps))


def reproduce_bug(workspace):
    samples, is_stopped = [], threading.Event()
    with SiteCluster(workspace, SiteScenario(ROUTERS, LINKS, RATES_GBPS)) as cluster:
        cluster.start_cluster()
        time.sleep(10)
        recorder = threading.Thread(target=record_losses, args=(cluster, samples, is_stopped))
        recorder.start()
        for name in "a1", "a2":
            result = cluster.run_command("drain", "--router", name)
            if "Predicted loss: none" not in result.stdout + result.stderr:
                raise HarnessError("the drain predicts a loss")
            cluster.kill_node(node := cluster.get_router_node(name))
            time.sleep(5)
            cluster.start_node(node)
            words = "show", "cluster", "router", name
            require_condition(
                lambda words=words: not cluster.run_geltrun(*words, check=False).returncode,
                60,
                f"show router {name}",
            )
            cluster.run_command("undrain", "--router", name)
        time.sleep(8)
        is_stopped.set()
        recorder.join()
        cluster.require_running_nodes()
    time_s, loss_gbps = np.array(samples)[:, 0], np.array(samples)[:-1, 1:]
    gigabits, duration_s = np.diff(time_s) @ loss_gbps, np.diff(time_s) @ (loss_gbps.sum(1) > 0.1)
    return (
        gigabits.sum() > MAX_LOSS_GIGABITS,
        "no loss, as predicted",
        f"{gigabits.sum():.0f} Gbit lost in {duration_s:.1f} s, {gigabits[0]:.0f} of them "
        f"interactive; at most {loss_gbps.sum(axis=1).max():.0f} of 80 Gbps",
    )


run_reproduction(reproduce_bug)
