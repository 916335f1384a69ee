"""Checks a record of record.py, and prints each episode with the checks that failed in it.

    python experiments/fault_episodes/check.py OUTPUT_DIRECTORY [START_S END_S]

With two times, it prints the routers' replies between them instead.
"""

import pickle
import sys
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import numpy as np
from record import BUNDLES, EPISODE_S, FIRST_EPISODE_S, ROUTERS

from geltrun.storage.deployment import read_network

MIN_DURATIONS_S = {
    "low": 5,
    "starved": 3,
    "empty": 4,
    "policer": 1.5,
    "transit": 5,
    "offered": 4,
    "ungranted": 8,
}


def read_samples(directory):
    samples = []
    with (directory / "record.pickle").open("rb") as file, suppress(EOFError, pickle.PickleError):
        while True:
            time_s, states, faults, commands, exits = pickle.load(file)
            samples.append((time_s, states))
    return samples, faults, commands, exits


def compute_flow(state):
    return state.policies.compute_path_flow(state.offered_gbps)


def list_down_links(state):
    entries = (e for e in state.status.advertisements if hasattr(e, "down_links"))
    return {link for entry in entries for link in entry.down_links}


def format_states(time_s, states, epoch_s):
    texts = [
        f"{name}:{e.status.kind[0]}{e.status.version % 100:02} {compute_flow(e).sum():3.0f}/"
        f"{e.offered_gbps.sum():<3.0f}{'u' if e.ungranted_arc_count else ' '}"
        f"{'c' if abs(e.time_s - epoch_s - time_s) > 1 else ' '}"
        if e
        else f"{name}:{'-':13}"
        for name, e in zip(ROUTERS, states, strict=True)
    ]
    live = [e for e in states if e]
    down = sorted({BUNDLES[link // 2] for e in live for link in list_down_links(e)})
    return f"{time_s:6.1f} {sum(e.delivered_gbps for e in live):4.0f} " + " ".join(texts + down)


def find_failed_checks(time_s, states, commands, network, total_gbps):
    topology = network.topology
    live = [e for e in states if e]
    admitted_gbps = sum(compute_flow(e).sum() for e in live)
    if sum(e.delivered_gbps for e in live) < 0.96 * admitted_gbps:
        yield "transit", ""
    if len(live) == len(states) and sum(e.offered_gbps.sum() for e in live) < 0.98 * total_gbps:
        yield "offered", ""
    for state in live:
        name, paths = ROUTERS[state.status.site], state.policies.paths
        if state.status.kind == "empty":
            yield "empty", name
        is_live = state.capacity_gbps > 0
        if (state.slice_load_gbps.sum(axis=0) > 1.001 * state.capacity_gbps)[is_live].any():
            yield "overload", name
        if state.policer_drop_gbps[:, is_live].sum() > 0.1:
            yield "policer", name
        is_connecting = topology.find_connecting_arcs(list_down_links(state))
        is_connected = topology.find_reachable_routers([state.status.site], is_connecting)
        sites = np.unique(topology.router_site[is_connected])
        if compute_flow(state).sum() < 0.9 * state.offered_gbps[..., sites].sum():
            yield "low", name
        offered_gbps = state.policies.select_rates(state.offered_gbps)
        is_starved = state.policies.rate_limit_gbps < 0.01 * offered_gbps
        if not list_down_links(state) and state.status.kind != "empty":
            for policy in np.flatnonzero(is_starved).tolist():
                site = topology.site_names[state.policies.endpoint[policy]]
                yield "starved", f"{name} to {site} {state.policies.get_class_name(policy)}"
        if state.ungranted_arc_count and all(is_connected):
            yield "ungranted", ""
        held = np.zeros((2, topology.arc_count))
        for each in (e for e in live if is_connected[e.status.site]):
            held[network.router_slice[each.status.site]] += each.allowance.to_dense(held.shape[1])
        if (held[:, state.outgoing_arc].sum(axis=0) > 1.001)[is_live].any():
            yield "allowance", name
        load_gbps = paths.compute_arc_load(compute_flow(state), topology.arc_count)
        for words, _, end_s, status, _ in commands:
            reversals = [c[1] for c in commands if c[0][1:] == words[1:] and c[1] >= end_s]
            if (
                words[0] != "drain"
                or status
                or not end_s < time_s < min(reversals, default=0) - 0.4
            ):
                continue
            if words[1] == "--link":
                arcs = topology.link_arcs[2 * BUNDLES.index(words[2][:-2])]
            elif words[1] == "--router":
                arcs = topology.arc_head == ROUTERS.index(words[2])
            else:
                is_own = [ROUTERS[tail][0] == words[2] != name[0] for tail in topology.arc_tail]
                arcs = np.array(is_own) & topology.is_long_haul
            if load_gbps[arcs].sum() > 0.01:
                yield "drain", f"{name} uses {words[2]}"


def main():
    directory = Path(sys.argv[1])
    samples, faults, commands, exits = read_samples(directory)
    network = read_network(directory / "deployment")
    epoch_s = np.median([e.time_s - t for t, states in samples[:10] for e in states if e])
    if len(sys.argv) > 3:
        previous = ""
        for time_s, states in samples:
            line = format_states(time_s, states, epoch_s)
            if float(sys.argv[2]) <= time_s <= float(sys.argv[3]) and line[6:] != previous[6:]:
                print(previous := line)
        return
    total_gbps = np.load(directory / "scenario/traffic.npz")["rate_gbps"][0].sum()
    print(f"{directory}: {total_gbps:.0f} Gbps, slices {network.router_slice}, exits {exits}")
    lines, open_checks, versions = defaultdict(list), {}, {}

    def add_line(time_s, text):
        lines[(time_s - FIRST_EPISODE_S + 0.1) // EPISODE_S].append((time_s, text))

    for kind, target, start_s, end_s in faults:
        add_line(start_s, f"to {end_s:5.1f} {kind} {target}")
    for words, start_s, end_s, status, output in commands:
        add_line(
            start_s, f"to {end_s:5.1f} {' '.join(words)} -> {status} {output[-170:] * bool(status)}"
        )
    for time_s, states in samples:
        checks = set(find_failed_checks(time_s, states, commands, network, total_gbps))
        for status in (e.status for e in states if e and e.status.kind != "empty"):
            if status.version < versions.get(status.site, 0):
                checks.add(("version", ROUTERS[status.site]))
            versions[status.site] = max(status.version, versions.get(status.site, 0))
        for check in set(open_checks) - (checks if time_s < samples[-1][0] else set()):
            start_s = open_checks.pop(check)
            if time_s - start_s > MIN_DURATIONS_S.get(check[0], 0):
                add_line(start_s, f"to {time_s:5.1f}     !! {' '.join(check)}")
        open_checks = dict.fromkeys(checks, time_s) | open_checks
    for episode, entries in sorted(lines.items()):
        if episode * EPISODE_S + FIRST_EPISODE_S < samples[-1][0]:
            print(f"-- episode {episode:.0f}")
            for time_s, text in sorted(entries):
                print(f"{time_s:6.1f} {text}")


if __name__ == "__main__":
    main()
