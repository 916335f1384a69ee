"""The drill's scenario: 14 cycles of 60 s in real time, with one event after another."""

from dataclasses import dataclass, replace

import numpy as np

from benchmarks.fault_events import find_boundary_links
from geltrun.model.arrays import IntArray
from geltrun.model.deployment import Network
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.topology import Topology

CYCLE_S, CYCLE_COUNT, ROWS_PER_CYCLE = 60, 14, 2
REGION_COUNT = 4
SHIFT_ROW = 3
CUT_LINK_COUNT = 30
POWER_LOSS_FRACTION = 0.01
REBOOT_BATCH_COUNT, REBOOT_BATCH_FRACTION = 3, 0.005
OUTAGE_REGION, PARTITIONED_REGION = 0, 2
# The short drill has the shifted traffic throughout, and only the regions' faults, but earlier.
SHORT_CYCLE_COUNT, SHORT_ADVANCE_S = 6, 4 * CYCLE_S
FALLBACK_SLICE, CONTROLLERS_PER_SLICE = 1, 2


@dataclass(frozen=True)
class Step:
    name: str
    kind: FaultKind
    targets: list[int]
    start_s: float
    end_s: float
    is_machine_fault: bool = False  # on many machines, the operator injects it
    instance: int = 0  # of a slice's controllers

    def list_faults(self) -> list[Fault]:
        cycle, offset_s = divmod(self.start_s, CYCLE_S)
        end_cycle, end_offset_s = divmod(self.end_s, CYCLE_S)
        times = {"offset_s": float(offset_s), "end_offset_s": float(end_offset_s)}
        return [
            Fault(self.kind, target, int(cycle), int(end_cycle), instance=self.instance, **times)
            for target in self.targets
        ]


def assign_regions(topology: Topology) -> IntArray:
    """Return ``region[router]``: whole sites from west to east, with equal numbers of routers."""
    order = np.argsort(topology.longitude, kind="stable")
    router_count = topology.site_router_count[order]
    first_router = np.cumsum(router_count) - router_count
    site_region = np.empty(topology.site_count, int)
    site_region[order] = first_router * REGION_COUNT // topology.router_count
    return site_region[topology.router_site]


def list_steps(topology: Topology, seed: int) -> list[Step]:
    """No two routers of the power loss, the lost disk and the reboots are in one site."""
    rng, region = np.random.default_rng(seed), assign_regions(topology)
    shuffled = rng.permutation(topology.router_count)
    first_index = np.unique(topology.router_site[shuffled], return_index=True)[1]
    candidates = shuffled[np.sort(first_index)].tolist()

    def take_routers(fraction: float) -> list[int]:
        return [candidates.pop() for _ in range(max(round(fraction * topology.router_count), 1))]

    cut = min(topology.group_links.values(), key=lambda links: abs(len(links) - CUT_LINK_COUNT))
    power_loss = FaultKind.ROUTER_POWER_LOSS
    steps = [
        Step("fibre cut", FaultKind.LINK_DOWN, list(cut), 130, 160),
        Step("power loss", power_loss, take_routers(POWER_LOSS_FRACTION), 190, 220, True),
        Step("lost disk", FaultKind.ROUTER_DISK_LOSS, take_routers(0), 250, 252),
        Step("leader killed", FaultKind.CONTROLLER_KILL, [0], 265, 285),
    ]
    for batch in range(REBOOT_BATCH_COUNT):
        routers, start_s = take_routers(REBOOT_BATCH_FRACTION), 303 + 19 * batch
        steps.append(Step("drain", FaultKind.ROUTER_DRAIN, routers, start_s, start_s + 16))
        steps.append(Step("reboot", power_loss, routers, start_s + 7, start_s + 9))
    lost_routers = np.flatnonzero(region == OUTAGE_REGION).tolist()
    boundary = find_boundary_links(topology, np.flatnonzero(region == PARTITIONED_REGION))
    return [
        *steps,
        Step("region outage", power_loss, lost_routers, 370, 410, True),
        Step("partition", FaultKind.LINK_DOWN, list(boundary), 485, 530, True),
        # The leases of cycle 9 end at 780 s, so the slice uses its safe plans for 30 s.
        *(
            Step("no controller", FaultKind.CONTROLLER_KILL, [FALLBACK_SLICE], 595, 810, instance=i)
            for i in range(CONTROLLERS_PER_SLICE)
        ),
    ]


def select_short_steps(steps: list[Step]) -> list[Step]:
    return [
        replace(step, start_s=step.start_s - SHORT_ADVANCE_S, end_s=step.end_s - SHORT_ADVANCE_S)
        for step in steps
        if step.name in ("region outage", "partition")
    ]


def build_scenario(
    scenario: Scenario, network: Network, steps: list[Step], shift_row: int
) -> Scenario:
    """Shorten the rows, and move traffic to every fourth slice from ``shift_row`` on."""
    traffic, topology = scenario.traffic, scenario.topology
    source_slice = np.empty(topology.site_count, int)
    source_slice[topology.router_site] = network.router_slice
    factor = np.where(source_slice[traffic.source] % 4 == 0, 1.6, 0.8)
    rate_gbps = traffic.rate_gbps.copy()
    rate_gbps[shift_row:] *= factor / np.average(factor, weights=rate_gbps[0])
    return replace(
        scenario,
        traffic=replace(traffic, rate_gbps=rate_gbps, interval_s=CYCLE_S / ROWS_PER_CYCLE),
        faults=tuple(fault for step in steps for fault in step.list_faults()),
        controllers_per_slice=CONTROLLERS_PER_SLICE,
    )
