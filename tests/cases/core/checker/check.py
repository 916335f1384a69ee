"""Check a record of load.py against the promises. Exit with 1 after a violation."""

import pickle
import sys
from collections import Counter
from contextlib import suppress
from functools import cache
from pathlib import Path

import numpy as np
from scipy.optimize import linprog

# A violation is reported once it has lasted this long. The polls of one round are not simultaneous.
MIN_DURATIONS_S = {"allowances": 0.2, "policer": 1.0, "throughput": 4.0, "fallback": 0.2}
RECOVERY_S = 9.0  # the promised 5 s, and the start of a process
TAKEOVER_S = 14.0


def read_records(path):
    with Path(path).open("rb") as file, suppress(EOFError, pickle.UnpicklingError):
        while True:
            yield pickle.load(file)


@cache
def compute_optimum_gbps(down_links):
    """Solve the maximum flow over all paths, with one commodity per source."""
    site_count, arc_count = topology.site_count, topology.arc_count
    pairs, identity = setup["traffic_gbps"], np.eye(site_count)
    incidence = identity[:, topology.arc_tail] - identity[:, topology.arc_head]
    supply = np.array([np.kron(identity[a], identity[b] - identity[a]) for a, b, *_ in pairs]).T
    result = linprog(
        [0] * (site_count * arc_count) + [-1] * len(pairs),
        np.hstack([np.tile(np.eye(arc_count), site_count), np.zeros((arc_count, len(pairs)))]),
        topology.compute_arc_capacity(down_links),
        np.hstack([np.kron(identity, incidence), supply]),
        np.zeros(site_count**2),
        [(0, None)] * (site_count * arc_count) + [(0, gbps) for gbps in pairs.values()],
    )
    return -result.fun


def find_faulty_nodes(*actions):
    return {node for action, nodes in faults if action in actions for node in nodes}


def find_faulty_sites(*actions):
    return {int(n.split("-")[1]) for n in find_faulty_nodes(*actions) if n.startswith("router")}


def check_poll(poll):
    """Yield (check, subject, is_violated, detail)."""
    now_s, states = poll["sent_at_s"], {s: e for s, e in enumerate(poll["states"]) if e}
    link_age_s = min([now_s - each for each in link_times_s if each <= poll["time_s"]] or [np.inf])
    age_s = min(link_age_s, now_s - changed_at_s)
    stopped_routers = list(find_faulty_sites("kill", "pause", "wipe"))
    is_down = np.isin([topology.link_source, topology.link_target], stopped_routers).any(axis=0)
    for link, start_cycle, end_cycle in setup["link_failures"]:
        is_down[link] |= start_cycle <= settings.to_cycles(now_s) < end_cycle
    down_links = tuple(np.flatnonzero(is_down).tolist())
    capacity_gbps = topology.compute_arc_capacity(down_links)
    running_nodes = set(setup["nodes"]) - find_faulty_nodes("leader", "controllers", "plans")
    led_slices = {int(n.split("-")[1]) for n in running_nodes if n.startswith("controller")}
    faulty_slices = {int(node.split("-")[1]) for node in find_faulty_nodes("plans")}
    unwritable_sites, total_fraction = find_faulty_sites("stall", "fail"), 0 * capacity_gbps
    yield "exit", "", bool(poll["exited_nodes"]), poll["exited_nodes"]
    for site, state in states.items():
        status, index = state.status, network.site_slice[site]
        is_reachable = topology.find_reachable_routers([site], capacity_gbps > 0)
        fraction = state.allowance.to_dense(topology.arc_count)
        total_fraction += fraction * is_reachable[topology.arc_tail] * (capacity_gbps > 0)
        live_gbps = capacity_gbps[state.outgoing_arc]
        load = (state.slice_load_gbps.sum(axis=0) / np.where(live_gbps, live_gbps, np.inf)).max()
        if link_age_s > 1:
            yield "overload", site, load > 1.000001, f"{load:.1%}"
        yield "durability", site, status.version < versions.get(site, 0), status.version
        versions[site] = status.version
        yield "clock", site, not now_s - 2 < status.clock_s < poll["time_s"] + 2, status.clock_s
        is_late = status.kind in ("plan", "bridge") and now_s > status.safe_at_s + 1
        is_early = status.kind == "safe" and poll["time_s"] < status.safe_at_s - 1
        yield "fallback", site, is_late or is_early, status.kind
        drop_gbps = np.delete(state.policer_drop_gbps, list(faulty_slices), axis=0).sum()
        yield "policer", site, drop_gbps > 0.01, f"{drop_gbps:.1f} Gbps"
        admits_traffic = state.policies.compute_path_flow(state.offered_gbps).sum() > 0
        if live_gbps.any() and index not in faulty_slices:
            has_stopped = admitting_boots.get(site) == status.boot_nonce and not admits_traffic
            yield "containment", site, has_stopped, status.kind
        admitting_boots[site] = admits_traffic and live_gbps.any() and status.boot_nonce
        if age_s > RECOVERY_S:
            is_wrong = not np.array_equal(state.capacity_gbps, live_gbps)
            yield "link state", site, is_wrong, f"{state.capacity_gbps}; expected {live_gbps}"
            yield "grants", site, state.ungranted_arc_count > 0, state.ungranted_arc_count
        can_install = index in led_slices and site not in unwritable_sites and live_gbps.any()
        if can_install and age_s > RECOVERY_S:
            yield "progress", site, status.kind != "plan" or not admits_traffic, status.kind
        if can_install and age_s > TAKEOVER_S:
            lease_cycles = (status.safe_at_s - now_s) / settings.cycle_s
            yield "lease", site, lease_cycles < 2.8, f"{lease_cycles:.1f} cycles"
    for site in stopped_routers:
        admitting_boots.pop(site, None)
    if age_s > 1:
        yield "allowances", "", total_fraction.max() > 1.0001, f"{total_fraction.max():.1%}"
    if age_s > TAKEOVER_S and len(led_slices) == network.slice_count and not unwritable_sites:
        optimum_gbps = compute_optimum_gbps(down_links)
        if optimum_gbps and len(states) + len(stopped_routers) == topology.site_count:
            ratio = sum(state.delivered_gbps for state in states.values()) / optimum_gbps
            yield "throughput", "", ratio < 0.95, f"{ratio:.1%} of {optimum_gbps:.0f} Gbps"


def close_violation(key):
    start_s, first_detail, end_s, detail = open_violations.pop(key)
    if end_s - start_s >= MIN_DURATIONS_S.get(key[0], 0):
        violation_counts[key[0]] += 1
        lines.append(
            (start_s, f"  VIOLATED {key} {end_s - start_s:.1f} s: {first_detail}, {detail}")
        )


setup, *records = read_records(sys.argv[1])
network, settings = setup["network"], setup["settings"]
topology, changed_at_s = network.topology, settings.epoch_s
faults, versions, admitting_boots, open_violations = set(), {}, {}, {}
check_counts, violation_counts, lines, link_times_s = Counter(), Counter(), [], []
for cycles in sorted({failure[1:] for failure in setup["link_failures"]}):
    failed_links = [setup["links"][e[0]] for e in setup["link_failures"] if e[1:] == cycles]
    link_times_s += map(settings.get_cycle_start, cycles)
    lines += zip(link_times_s[-2:], (f"links fail {failed_links}", "links heal"), strict=True)
for record in sorted(records, key=lambda each: each.get("sent_at_s", each["time_s"])):
    kind, time_s = record["kind"], record["time_s"]
    if kind in ("start", "end"):
        faults ^= {(record["action"], tuple(record["nodes"]))}
        changed_at_s, offset = time_s, record.get("offset_s") or ""
        lines.append((time_s, f"{kind} {record['action']} {' '.join(record['nodes'])} {offset}"))
        if record["action"] == "wipe":
            versions.pop(int(record["nodes"][0].split("-")[1]), None)
    elif kind == "plan" and not record["refusal"]:
        check_counts["accepted faulty plans"] += 1
        versions[record["site"]] = record["version"]
    elif kind == "logs":
        for node, log in record["logs"].items():
            if "Traceback" in log:
                violation_counts["exception"] += 1
                lines.append((time_s, f"  VIOLATED {node}: {log[log.index('Traceback') :][:900]}"))
    elif kind == "poll":
        results = list(check_poll(record))
        check_counts.update(result[0] for result in results)
        details = {result[:2]: result[3] for result in results if result[2]}
        for key in open_violations.keys() - details.keys():
            close_violation(key)
        for key, detail in details.items():
            open_violations[key] = *open_violations.get(key, (time_s, detail))[:2], time_s, detail
for key in list(open_violations):
    close_violation(key)
print(f"slices {network.site_slice}; links {setup['links']}")
for time_s, line in sorted(lines):
    if time_s <= records[-1]["time_s"]:
        print(f"{time_s - settings.epoch_s:6.1f} {line}")
print(f"checks: {dict(check_counts)}\nviolations: {dict(violation_counts)}")
sys.exit(bool(violation_counts))
