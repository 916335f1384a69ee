"""Compare the cost of the selected upgrades with that of one arc-flow MILP which HiGHS solves.

uv run python -m benchmarks.upgrades --seeds 1000 1100
"""

import argparse
import time
from itertools import combinations, permutations

import networkx as nx
import numpy as np
from scipy.optimize import Bounds, LinearConstraint, milp
from scipy.sparse import block_diag, csr_array, hstack, identity, kron, vstack

from geltrun import api

KINDS = "bundle", "site", "group"


def build_random_case(seed, max_site_count=9):
    """Return a ring with chords, uneven traffic, and candidates of which a third are new routes."""
    rng = np.random.default_rng(seed)
    site_count = int(rng.integers(4, max_site_count + 1))
    names = tuple(f"s{site}" for site in range(site_count))
    ring = [(site, (site + 1) % site_count) for site in range(site_count)]
    pairs = rng.permutation(list(combinations(range(site_count), 2)))
    ends = np.array([*ring[seed % 5 == 0 :], *pairs[: site_count // 2 + 1]], np.int32)
    groups = {f"g{n}": tuple(sorted(rng.choice(len(ends), 2, False).tolist())) for n in range(2)}
    capacity_gbps = rng.choice([100.0, 200.0, 400.0], len(ends))
    coordinates = np.full((2, site_count), np.nan)
    latency_ms = rng.uniform(1, 20, len(ends))
    topology = api.Topology(
        names, *coordinates, *ends.T, capacity_gbps, latency_ms, risk_groups=groups
    )
    rates = {pair: rng.lognormal(0, 1.2) for pair in permutations(names, 2)}
    demands = api.build_demands(topology, rates)
    load = rng.uniform(0.6, 1.6) / api.find_lowest_peak_utilization(topology, demands)
    candidates = [
        api.Circuit(
            *topology.get_link_routers(link),
            capacity_gbps[link],
            latency_ms[link],
            round(capacity_gbps[link] ** 0.7 * rng.uniform(1, 4), 1),
            groups=tuple(name for name, links in groups.items() if link in links),
        )
        for link in range(len(ends))
    ]
    if seed % 2:
        candidates += [
            api.Circuit(names[a], names[b], 100.0, 10.0, round(rng.uniform(50, 200), 1))
            for a, b in pairs[-site_count // 2 :]
        ]
    return topology, demands.build_demands(load * demands.rate_gbps), candidates


def solve_arc_flow_program(topology, demands, candidates, kinds=KINDS, max_utilization=1.0):
    """Return the least cost, with a flow for each failure, source site and arc."""
    complete = api.append_circuits(topology, candidates)
    site_count, arc_count, first = complete.site_count, complete.arc_count, topology.link_count
    failures = [()]
    failures += map(complete.find_bundle_links, range(arc_count // 2) if "bundle" in kinds else ())
    failures += map(complete.find_site_links, range(site_count) if "site" in kinds else ())
    failures += complete.group_links.values() if "group" in kinds else ()
    incidence = np.zeros((site_count, arc_count))
    incidence[complete.arc_head, range(arc_count)] += 1
    incidence[complete.arc_tail, range(arc_count)] -= 1
    balances, existing_gbps, added_gbps = [], [], []
    for links in failures:
        link_gbps = max_utilization * complete.compute_link_capacity(links)
        by_link = np.zeros((arc_count, complete.link_count))
        by_link[complete.link_arcs, np.arange(complete.link_count)[:, None]] = link_gbps
        is_live = by_link.any(axis=1)
        graph = nx.DiGraph(zip(complete.arc_tail[is_live], complete.arc_head[is_live], strict=True))
        balance = np.zeros((site_count, site_count))
        for source, target, rate_gbps in zip(
            demands.source, demands.target, demands.rate_gbps, strict=True
        ):
            if source in graph and target in graph and nx.has_path(graph, source, target):
                balance[source, [target, source]] += rate_gbps, -rate_gbps
        balances.append(balance.ravel())
        existing_gbps.append(by_link[:, :first].sum(axis=1))
        added_gbps.append(csr_array(by_link[:, first:]))
    conservation = kron(identity(len(failures) * site_count), csr_array(incidence))
    load = block_diag([hstack([identity(arc_count)] * site_count)] * len(failures))
    balance, zeros = np.concatenate(balances), np.zeros(load.shape[1])
    padding = csr_array((len(balance), len(candidates)))
    result = milp(
        np.append([each.cost for each in candidates], zeros),
        integrality=np.append(np.ones(len(candidates)), zeros),
        bounds=Bounds(0, np.inf),
        constraints=[
            LinearConstraint(hstack([padding, conservation]), balance, balance),
            LinearConstraint(hstack([-vstack(added_gbps), load]), ub=np.concatenate(existing_gbps)),
        ],
    )
    assert result.success, result.message
    return result.fun


def compute_worst_loss(topology, demands, kinds=KINDS, **options):
    """Return the most Gbps with a path that the baseline or any failure loses."""
    summary = api.plan_traffic(topology, demands, **options).summary
    impacts = api.sweep_failures(topology, demands, kinds, **options)
    return max(
        round(summary.offered_gbps - summary.unreachable_gbps - summary.carried_gbps, 3),
        *(each.lost_gbps - each.unreachable_gbps for each in impacts),
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs=2, default=(1000, 1100), help="first and end")
    parser.add_argument("--max-sites", type=int, default=9)
    arguments = parser.parse_args()
    rows = []
    for seed in range(*arguments.seeds):
        topology, demands, candidates = build_random_case(seed, arguments.max_sites)
        start_s = time.process_time()
        plan = api.select_upgrades(topology, demands, KINDS, candidates=candidates)
        middle_s = time.process_time()
        cost = solve_arc_flow_program(topology, demands, candidates)
        times_s = middle_s - start_s, time.process_time() - middle_s
        lost_gbps = compute_worst_loss(api.append_circuits(topology, plan.circuits), demands)
        rows.append((plan.cost / cost if cost else 1.0 + plan.cost, lost_gbps, *times_s))
        print(
            seed,
            topology.site_count,
            len(plan.circuits),
            *(f"{e:.4f}" for e in rows[-1]),
            flush=True,
        )
    for name, column in zip(
        ("cost ratio", "lost Gbps", "CPU s", "HiGHS CPU s"), np.transpose(rows), strict=True
    ):
        print(f"{name}: mean {column.mean():.4f}, worst {column.max():.4f}")


if __name__ == "__main__":
    main()
