"""Compare rules for the share that is held for a frozen slice, after some of its pairs stop.

uv run python -m experiments.shares.frozen_loans

The rules by paths are not in the product: this replaces what the owners hold, without messages.
"""

import logging
from functools import partial
from unittest import mock

import numpy as np

from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.model.arrays import FloatArray
from geltrun.model.intent import IntentKind
from geltrun.model.plan import PolicyTable
from geltrun.router.shares.owner import ShareOwner
from tests.intent_writes import build_write
from tests.router.shares.test_lending import measure_admitted_gbps, start_cluster

SITE_COUNT, FROZEN_SLICE, SHIFT_ROW = 8, 1, 3
RULES = "not frozen", "product", "safe paths", "frozen paths", "nothing held"


def draw_case(seed: int, background_gbps: float) -> tuple[list, dict]:
    """Return a ring with two chords, and the rates. The frozen slice's two large pairs stop."""
    generator = np.random.default_rng(seed)
    ends = [(site, (site + 1) % SITE_COUNT) for site in range(SITE_COUNT)] + [(0, 4), (1, 5)]
    links = [(*each, 100, generator.uniform(5, 15)) for each in ends]
    pairs = [(a, b) for a in range(SITE_COUNT) for b in range(SITE_COUNT) if a != b]
    rates = {pair: [background_gbps * generator.uniform(0.5, 1.5)] for pair in pairs}
    for source in generator.choice(range(1, SITE_COUNT, 2), 2, replace=False).tolist():
        target = (source + generator.integers(1, 4).item()) % SITE_COUNT
        rates[source, target] = [110] * SHIFT_ROW + [1]
        rates[source - 1, target] = [30] * SHIFT_ROW + [170]
    return links, rates


def compute_arc_load(cluster: SimulatedCluster, router: int, table: PolicyTable, time_s: float):
    paths, offered_gbps = table.paths, cluster.scenario.get_offered_rates(router, 0, time_s)
    flow_gbps = np.repeat(table.compute_path_flow(offered_gbps), np.diff(paths.path_offset))
    return np.bincount(paths.arc, flow_gbps, cluster.scenario.topology.arc_count)


def compute_held_part(cluster: SimulatedCluster, rule: str) -> FloatArray:
    """Return [arc]. Allowances are fixed parts of the share, so the least fallen router decides."""
    part = np.zeros(cluster.scenario.topology.arc_count)
    for router in range(FROZEN_SLICE, SITE_COUNT, 2):
        core = cluster.routers[router].core
        table = core.config.safe_routing.policies if rule == "safe paths" else core.policies
        old, new = (compute_arc_load(cluster, router, table, time_s) for time_s in (20, 60))
        part = np.maximum(part, np.divide(1.1 * new, old, out=np.zeros_like(old), where=old > 0))
    return part.clip(max=1.0) * (rule != "nothing held")


def simulate_rule(rule: str, seed: int, background_gbps: float) -> tuple[float, float]:
    """Return the admitted part of all traffic, and of the frozen slice's."""
    links, rates = draw_case(seed, background_gbps)
    history = {pair: each[0] for pair, each in rates.items()}
    cluster = start_cluster(rates, links, (0, 1) * (SITE_COUNT // 2), history)
    cluster.scheduler.run_until(22)
    if rule != "not frozen":
        router, write = cluster.routers[1], build_write(IntentKind.FREEZE, FROZEN_SLICE)
        router.run_step(partial(router.core.receive_intent, write))
    cluster.scheduler.run_until(29)
    part, compute_target = compute_held_part(cluster, rule), ShareOwner._compute_target

    def compute_reduced_target(owner: ShareOwner, *arguments: object) -> FloatArray:
        shares = {key: share * part[owner._arcs] for key, share in owner._frozen_share.items()}
        with mock.patch.multiple(owner, _frozen_share=shares, _held_fraction=()):
            return compute_target(owner, *arguments)

    cluster.scheduler.run_until(30)
    function = compute_target if rule in RULES[:2] else compute_reduced_target
    with mock.patch.object(ShareOwner, "_compute_target", function):
        cluster.scheduler.run_until(60)
    parts = []
    for pairs in list(rates), [pair for pair in rates if pair[0] % 2 == FROZEN_SLICE]:
        offered_gbps = sum(rates[pair][-1] for pair in pairs)
        parts.append(measure_admitted_gbps(cluster, pairs, 60, 61) / offered_gbps)
    return parts[0], parts[1]


def main() -> None:
    logging.disable()
    for background_gbps in 0.5, 4.0:
        for seed in range(3):
            results = {rule: simulate_rule(rule, seed, background_gbps) for rule in RULES}
            cells = (f"{rule} {a:.1%} ({b:.1%})" for rule, (a, b) in results.items())
            print(f"{background_gbps} Gbps, seed {seed}:", "; ".join(cells), flush=True)


if __name__ == "__main__":
    main()
