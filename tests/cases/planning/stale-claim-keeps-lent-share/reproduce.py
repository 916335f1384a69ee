"""A slice gets its own share back from a slice that no longer uses it.

Site X loses its two links 0.25 s apart. In between, its slice borrows Q > R for the detour
X > Q > R > P. A cycle later Q - M fails, and the lender's 155 Gbps must move to Q > R.
With --control the links of X fail in the other order, so the detour never exists.
--gap=S sets another interval, and --pause stops the process of X in place of its links' failures.
With --early, Q - M fails during the transfer that follows the failure of X.
"""

import json
import signal
import sys
from itertools import pairwise
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.scenario_cluster import ScenarioCluster, write_scenario
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

# The chain's traffic makes the loan a small part of its slice's claims, as in a large network.
CHAIN = "P", "B1", "B2", "B3", "B4", "B5", "B6"
LINKS = [
    ("X", "P", 400, 2),
    ("X", "Q", 400, 2),
    ("Q", "R", 200, 10),
    ("R", "P", 400, 2),
    ("Q", "M", 800, 2),
    ("M", "R", 800, 2),
    *((source, target, 1500, 23) for source, target in pairwise(CHAIN)),
]
RATES_GBPS = {("X", "P"): 120, ("Q", "R"): 155, ("P", "B6"): 520, ("M", "R"): 10}
HISTORY_GBPS = {
    ("X", "B6"): 300,
    ("X", "P"): 50,
    ("Q", "R"): 500,
    ("P", "B6"): 300,
    ("M", "R"): 150,
}
REACHABLE_GBPS = sum(gbps for pair, gbps in RATES_GBPS.items() if "X" not in pair)
CYCLE_S = 30
IS_PAUSE = "--pause" in sys.argv
LATER_FAILURE = (4, 0, 22.5) if "--early" in sys.argv else (4, 1, 20)
GAP_S = next((float(each[6:]) for each in sys.argv if each.startswith("--gap=")), 0.25)


def format_failure(link, cycle, offset_s):
    keys = f"link = {link}\nstart_cycle = {cycle}\noffset_s = {offset_s}"
    return f'[[events]]\nkind = "link_down"\n{keys}\n'


def read_link(cluster):
    result = cluster.run_geltrun("show", "cluster", "link", "Q", "R", "--json")
    keys = "provisioned_share", "share", "load_gbps"
    slices = json.loads(result.stdout)["slices"]
    print_log("Q > R by slice:", [{key: round(each[key], 2) for key in keys} for each in slices])


def check_promise(workspace):
    events = [(0, 0, 20), (1, 0, 18 if IS_CONTROL else 20 + GAP_S)] * (not IS_PAUSE)
    events.append(LATER_FAILURE)
    settings = "slice_count = 2\n" + "".join(format_failure(*each) for each in events)
    traffic = {pair: [gbps] * 5 for pair, gbps in RATES_GBPS.items()}
    write_scenario(workspace.root / "scenario", LINKS, traffic, HISTORY_GBPS, CYCLE_S, settings)
    with ScenarioCluster(workspace, None, start_delay_s=20) as cluster:
        site_slice = dict(
            zip(cluster.topology.site_names, cluster.site_slice.tolist(), strict=True)
        )
        if not site_slice["P"] == site_slice["X"] != site_slice["Q"]:
            raise HarnessError(f"slices are {site_slice}; expected X with P, and Q in another")
        cluster.start_nodes()
        if IS_PAUSE:
            cluster.sleep_until(20)
            node = f"router-{cluster.topology.get_site_index('X')}"
            cluster.processes.pop(node).send_signal(signal.SIGSTOP)
        for cycle in 1.3, 2.1, 3.1, 3.9:
            cluster.sleep_until_cycle(cycle)
            read_link(cluster)
        cluster.sleep_until_cycle(4.3)
        for node in list(cluster.processes):
            cluster.kill_node(node, signal.SIGTERM)
        print(cluster.run_geltrun("report", "cluster", "--workers=1", check=False).stdout)
        cycles = json.loads((cluster.directory / "report.json").read_text())["cycles"][2:4]
    delivered_gbps = [round(each["delivered_gbps"], 1) for each in cycles]
    has_bug = max(delivered_gbps) < 0.95 * REACHABLE_GBPS
    return has_bug, f"{REACHABLE_GBPS} Gbps, which fit, in cycles 2 and 3", delivered_gbps


run_reproduction(check_promise)
