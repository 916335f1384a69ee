"""B6, C1, C10: a faulty controller must not cost another slice traffic, also during a migration.

Two slices share one link, with static shares. A committed migration has lowered the share of
slice 1 from a half to a quarter. Its controller then gives each of its three sources that whole
share, as the scenario event ``controller_rogue`` does. --control finishes the migration first.
With --canary only slice 0 commits, and slice 1 stays prepared.
"""

import shutil
import sys
import time
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from geltrun.model.plan import Allowance, Plan, Routing
from geltrun.storage.deployment import read_controller_config
from harness.ring_cluster import build_cluster
from harness.workspace import (
    GELTRUN,
    IS_CONTROL,
    HarnessError,
    require_condition,
    run_program,
    run_reproduction,
)

FAULTY_SOURCES, HEALTHY_SOURCE, HUB, FAULTY_TARGET, HEALTHY_TARGET = range(3), 3, 4, 5, 6
HEALTHY_GBPS = 70
LINKS = [(site, HUB, 400, 400) for site in (*FAULTY_SOURCES, HEALTHY_SOURCE)]
LINKS += [(HUB, FAULTY_TARGET, 100, 100), (FAULTY_TARGET, HEALTHY_TARGET, 400, 400)]
PAIRS = [*((site, FAULTY_TARGET) for site in FAULTY_SOURCES), (HEALTHY_SOURCE, HEALTHY_TARGET)]
HISTORY_GBPS = dict(zip(PAIRS, [15, 15, 15, 48], strict=True))
NEXT_HISTORY_GBPS = [7.0, 7.0, 7.0, 75.0]
TRAFFIC_GBPS = dict(zip(PAIRS, [25, 25, 25, HEALTHY_GBPS], strict=True))


def provision_target(root):
    scenario = shutil.copytree(root / "scenario", root / "next-scenario")
    history = dict(np.load(scenario / "history.npz"))
    history["rate_gbps"][:] = NEXT_HISTORY_GBPS
    np.savez(scenario / "history.npz", **history)
    options = "--from=cluster", "--training-samples=20", "--workers=1"
    run_program(GELTRUN, "provision", scenario, "target", *options, cwd=root)


def send_faulty_plan(cluster, site, config):
    state = cluster.get_state(site, 5)
    status, policies = state.status, state.policies
    policies = replace(policies, rate_limit_gbps=10 * policies.rate_limit_gbps)
    plan = Plan(
        deployment_id=status.deployment_id,
        slice_index=config.slice_index,
        headend=site,
        election_id=status.election_id,
        version=status.version + 1,
        cycle=int(cluster.get_cycle()),
        bridge_at_s=status.bridge_at_s,
        safe_at_s=status.safe_at_s,
        boot_nonce=status.boot_nonce,
        routing=Routing(policies, Allowance.from_dense(config.share)),
    )
    if (reply := cluster.send_request(plan)).refusal:
        raise HarnessError(f"router-{site} refused the plan: {reply.detail}")


def run_test(workspace):
    is_canary = "--canary" in sys.argv and not IS_CONTROL
    options = {"cycle_s": 30, "configure_options": ["--shares=static"], "start_delay_s": 20}
    with build_cluster(workspace, LINKS, HISTORY_GBPS, TRAFFIC_GBPS, **options) as cluster:

        def read_delivered_gbps():
            return cluster.get_state(HEALTHY_TARGET, 5).delivered_gbps

        if cluster.network.site_slice[:HUB].tolist() != [1, 1, 1, 0]:
            raise HarnessError(f"site_slice is {cluster.network.site_slice}")
        cluster.start_cluster()
        provision_target(cluster.root)
        for step in "prepare", "commit", *["finish"] * IS_CONTROL:
            # The link is full, so prepare and commit predict that slice 1 loses traffic.
            arguments = "cluster", "--to=target", *["--force"] * (step != "finish")
            arguments += ("--slice=0",) * (is_canary and step == "commit")
            run_program(GELTRUN, "migrate", step, *arguments, cwd=cluster.root)
        require_condition(
            lambda: read_delivered_gbps() > 0.999 * HEALTHY_GBPS, 30, "slice 0 loses nothing"
        )
        cluster.kill_node("controller-1")
        time.sleep(1)
        directory = cluster.root / ("cluster/deployment" if is_canary else "target")
        for site in FAULTY_SOURCES:
            send_faulty_plan(cluster, site, read_controller_config(directory, 1))
        samples_gbps = []
        for _ in range(5):
            time.sleep(4)
            samples_gbps.append(read_delivered_gbps())
            hub = cluster.get_state(HUB, 5)
            print(
                f"slice 0 delivers {samples_gbps[-1]:.1f} Gbps; on the shared link, loads",
                hub.slice_load_gbps[:, -1].round(1),
                "and policer shares",
                hub.policer_share[:, -1].round(2),
            )
        return max(samples_gbps) < 0.99 * HEALTHY_GBPS, (
            f"expected: slice 0 delivers {HEALTHY_GBPS} Gbps; observed: {max(samples_gbps):.1f}"
        )


run_reproduction(run_test)
