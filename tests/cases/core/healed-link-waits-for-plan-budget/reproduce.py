"""B5, C23: a link that heals after a rolling restart must carry traffic again within seconds.

With --control no router restarts. --program=PATH runs another release's executable.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import IS_REAL_TIME, ScenarioCluster, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

CYCLE_S, HEAL_OFFSET_S, MAX_DELAY_S, OBSERVATION_S = 300, 110, 15, 60
# Without link 0, pair a to b has only the 100 Gbps over c. Sites d to g carry none of its traffic.
LINKS = [("a", "b", 400, 2), ("a", "c", 100, 2), ("c", "b", 100, 2)]
LINKS += [("c", site, 100, 2) for site in "defg"]
TRAFFIC = {("a", "b"): [300] * 8} | {(site, "c"): [5] * 8 for site in "defg"}
OFFERED_GBPS = 320
SETTINGS = f"""slice_count = 1
[[events]]
kind = "link_down"
link = 0
start_cycle = 0
end_cycle = 1
offset_s = {HEAL_OFFSET_S}
"""


def get_option(name, default):
    values = (each.split("=")[1] for each in sys.argv if each.startswith(f"--{name}="))
    return next(values, default)


def measure_admitted_gbps(cluster):
    return sum(compute_policy_gbps(e).sum() for e in cluster.get_states(2.0) if e)


def shorten_first_cycle(cluster):
    """Events last whole cycles. Start the nodes 20 s before cycle 1 instead of waiting for it."""
    path = cluster.directory / "run.json"
    manifest = json.loads(path.read_text())
    cluster.epoch_s = manifest["settings"]["epoch_s"] = time.time() + 20 - CYCLE_S
    path.write_text(json.dumps(manifest))


def reproduce_bug(workspace):
    workspace.program = get_option("program", workspace.program)
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, settings=SETTINGS)
    with ScenarioCluster(workspace) as cluster:
        if not IS_REAL_TIME:
            shorten_first_cycle(cluster)
        cluster.start_nodes()
        cluster.sleep_until_cycle(1 + 2 / CYCLE_S)
        restart_count = 0
        while not IS_CONTROL and cluster.get_cycle() < 1 + (HEAL_OFFSET_S - 20) / CYCLE_S:
            node = f"router-{3 + restart_count % 4}"
            cluster.kill_node(node)
            time.sleep(2.5)
            cluster.start_node(node)
            time.sleep(3)
            restart_count += 1
        cluster.sleep_until_cycle(1 + (HEAL_OFFSET_S - 2) / CYCLE_S)
        before_gbps = measure_admitted_gbps(cluster)
        if not 110 < before_gbps < 125:
            raise RuntimeError(f"admitted_gbps is {before_gbps:.0f} before the heal; expected 120")
        cluster.sleep_until_cycle(1 + HEAL_OFFSET_S / CYCLE_S)
        start_s, timeout_s = time.monotonic(), float(get_option("timeout", OBSERVATION_S))
        while True:
            admitted_gbps, delay_s = measure_admitted_gbps(cluster), time.monotonic() - start_s
            if admitted_gbps > 0.95 * OFFERED_GBPS or delay_s > timeout_s:
                break
            time.sleep(0.5)
        plan_count = cluster.read_output("router-0").count('"PlanAccepted')
    return delay_s > MAX_DELAY_S, (
        f"expected: {OFFERED_GBPS} Gbps are admitted within {MAX_DELAY_S} s of the heal; "
        f"observed: {admitted_gbps:.0f} Gbps after {delay_s:.1f} s, with {restart_count} restarts "
        f"and {plan_count} plans for router-0"
    )


run_reproduction(reproduce_bug)
