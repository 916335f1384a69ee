"""Draws the network and the steps of a seed. No draw depends on what the cluster does."""

import random
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import lru_cache
from itertools import combinations, pairwise, permutations
from typing import NamedTuple

import numpy as np

from geltrun.model.classes import NO_CLASSES, TrafficClass
from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError
from geltrun.model.policy import CeilingRule, ExclusionRule, OperatorPolicy
from geltrun.model.scenario import Scenario
from geltrun.model.topology import Routers, Topology
from geltrun.model.traffic import TrafficSeries
from geltrun.te.operator_policy import check_operator_policy
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment

CYCLE_S = 60.0
SEEDS_PER_NETWORK = 5
STEP_COUNT = 8
TAGS = "red", "blue"
CLASS_FRACTIONS = 0.2, 0.5, 0.3
# The action that reverses each one.
REVERSALS = {
    "drain": "undrain",
    "freeze": "unfreeze",
    "fail_link": "repair_link",
    "stop_router": "start_router",
    "erase_router": "start_router",
    "stop_controller": "start_controller",
    "fill_disk": "free_disk",
    "block_shares": "unblock_shares",
    "retire": "resize",
}
COMMANDS = {"drain", "undrain", "freeze", "unfreeze", "resize", "retire", "migrate"}


class Step(NamedTuple):
    action: str
    kind: str  # link, group, site, router, slice, or the step of a migration
    target: int
    capacity_gbps: float = 0.0
    delay_s: float | None = None  # until the next step; None: until the cluster has settled

    def __str__(self) -> str:
        capacity = f" to {self.capacity_gbps:g} Gbps" * (self.action == "resize")
        return f"{self.action} {self.kind} {self.target}{capacity}"


@dataclass(frozen=True, eq=False)
class Network:
    scenario: Scenario
    deployments: tuple[Deployment, Deployment]  # the first, and one with another policy


@lru_cache(maxsize=2)
def build_network(index: int) -> Network:
    generator = random.Random(f"network-{index}")
    topology = _draw_topology(generator)
    has_classes = generator.random() < 0.75
    traffic = _draw_traffic(generator, topology, has_classes)
    settings = ProvisionSettings(
        slice_count=2,
        training_sample_count=0,
        worker_count=1,
        max_paths_per_policy=generator.choice([None, None, 1, 2, 4]),
        max_segment_depth=generator.choice([None, None, 5]),
    )
    deployments = []
    for tag in TAGS:
        policy = _draw_policy(generator, topology, tag, has_classes)
        settings = replace(settings, operator_policy=policy)
        deployments.append(provision_deployment(topology, traffic, settings))
        site_slice = np.zeros(topology.site_count, int)
        site_slice[topology.router_site] = deployments[0].network.router_slice
        settings = replace(settings, site_slice=tuple(site_slice.tolist()))
    return Network(Scenario(topology, traffic, traffic, 2), tuple(deployments))


def draw_steps(seed: int, topology: Topology) -> list[Step]:
    generator, steps, reversible_steps = random.Random(f"steps-{seed}"), [], []
    counts = {"link": topology.link_count, "group": len(topology.group_links), "slice": 2}
    counts |= {"site": topology.site_count, "router": topology.router_count}
    weights = {
        ("drain", "link"): 4,
        ("drain", "group"): 2,
        ("drain", "site"): 2,
        ("drain", "router"): 5,
        ("undrain", "link"): 0.5,
        ("freeze", "slice"): 3,
        ("fail_link", "link"): 2.5,
        ("stop_router", "router"): 1.5,
        ("erase_router", "router"): 0.7,
        ("stop_controller", "slice"): 1,
        ("fill_disk", "router"): 0.4,
        ("block_shares", "slice"): 0.4,
        ("resize", "link"): 0.8,
        ("retire", "link"): 0.8,
    }
    migration_steps = ["prepare", "commit", "finish"] if generator.random() < 0.2 else []
    while len(steps) < STEP_COUNT:
        if migration_steps and generator.random() < 0.45:
            step = Step("migrate", migration_steps.pop(0), 1)
        elif reversible_steps and generator.random() < 0.3:
            step = reversible_steps.pop(generator.randrange(len(reversible_steps)))
            step = step._replace(action=REVERSALS[step.action])
        else:
            ((action, kind),) = generator.choices(list(weights), list(weights.values()))
            target = generator.randrange(counts[kind])
            step = Step(action, kind, target, generator.choice([50.0, 100.0, 400.0]))
            reversible_steps += [step] * (action in REVERSALS)
        steps.append(step._replace(delay_s=generator.choice([None] * 9 + [0.05, 0.5, 3.0])))
    return [*steps[:-1], steps[-1]._replace(delay_s=None)]


def _draw_topology(generator: random.Random) -> Topology:
    """The sites form a ring with chords, and the routers are numbered in a random order."""
    site_count = generator.choice([3, 4, 4])
    router_sites = [*range(site_count), *generator.sample([*range(site_count)] * 2, 3)]
    generator.shuffle(router_sites)
    members = [[r for r, s in enumerate(router_sites) if s == site] for site in range(site_count)]
    ends = [pair for routers in members for pair in combinations(routers, 2)]
    local_count = len(ends)
    for sites in pairwise([*range(site_count), 0]):
        ends.append(tuple(generator.choice(members[site]) for site in sites))
    for router, site in enumerate(router_sites):
        if generator.random() < 0.75:
            others = [other for other, each in enumerate(router_sites) if each != site]
            ends.append((router, generator.choice(others)))
    ends += generator.sample(ends[local_count:], 2)  # members of bundles
    capacities_gbps = [generator.choice([100.0, 200.0, 400.0]) for _ in ends]
    latencies_ms = [0.1] * local_count + [2.0 + sum(pair) % 3 for pair in ends[local_count:]]
    long_haul_links = range(local_count, len(ends))
    return Topology(
        tuple(f"site-{site}" for site in range(site_count)),
        *np.full((2, site_count), np.nan),
        *np.array(ends, np.int32).T.copy(),
        np.array(capacities_gbps),
        np.array(latencies_ms),
        circuit_ids={link: f"link-{link}" for link in range(len(ends))},
        risk_groups={
            f"group-{index}": tuple(sorted(generator.sample(long_haul_links, 2)))
            for index in range(3)
        },
        routers=Routers(
            tuple(f"r{router}" for router in range(len(router_sites))), np.int32(router_sites)
        ),
        link_tags={tag: (generator.choice(long_haul_links),) for tag in TAGS},
    )


def _draw_traffic(generator: random.Random, topology: Topology, has_classes: bool) -> TrafficSeries:
    """The rates are constant and uneven. They total 10 to 60% of the long-haul capacity."""
    pairs = list(permutations(range(topology.site_count), 2))
    rate_gbps = np.array([generator.lognormvariate(0, 0.7) for _ in pairs])
    capacity_gbps = topology.compute_arc_capacity()[topology.is_long_haul].sum() / 2
    rate_gbps *= generator.uniform(0.1, 0.6) * capacity_gbps / rate_gbps.sum()
    classes = NO_CLASSES
    if has_classes:
        classes = np.tile(np.array(list(TrafficClass), np.int8), len(pairs))
        rate_gbps = np.outer(rate_gbps, CLASS_FRACTIONS).ravel()
        pairs = [pair for pair in pairs for _ in TrafficClass]
    source, target = np.array(pairs, np.int32).T.copy()
    return TrafficSeries(source, target, np.tile(rate_gbps, (64, 1)), 0.0, CYCLE_S, classes)


def _draw_policy(
    generator: random.Random, topology: Topology, tag: str, has_classes: bool
) -> OperatorPolicy:
    while True:
        ceiling = CeilingRule(generator.uniform(0.6, 0.95), is_hard=generator.random() < 0.5)
        classes = [each for each in TrafficClass if not has_classes or generator.random() < 0.6]
        exclusion = ExclusionRule((tag,), tuple(classes or TrafficClass))
        policy = OperatorPolicy(
            (ceiling,) * (generator.random() < 0.5), (exclusion,) * (generator.random() < 0.6)
        )
        with suppress(InputError):
            check_operator_policy(policy, topology, has_classes)
            return policy
