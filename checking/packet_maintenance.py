"""One TCP connection and a scenario's packets, through a series of operations and faults.

The connection joins the two ends of the largest long-haul bundle, which is drained and later cut.
The drained router is one of a site that has several. Each event has cycles of its own. The traffic
changes only for the rollout, because a later step would add its loss to that of another event.
"""

import asyncio
import itertools
import sys
from collections.abc import Sequence
from dataclasses import dataclass, replace
from enum import IntEnum
from pathlib import Path

import numpy as np

from checking.packet_run import SAMPLE_INTERVAL_S, PacketTrace, RunningLab, trace_run
from geltrun.drivers.ovs.pipeline import MAX_SEGMENT_DEPTH
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import read_network

TRANSFER_FRACTION = 0.02  # of the bundle's capacity


class Cycle(IntEnum):
    ROLLOUT = 1
    DRAIN = 2
    UNDRAIN = 4
    ROUTER_DRAIN = 5
    ROUTER_UNDRAIN = 6
    CONTROLLER_KILL = 7
    AGENT_RESTART = 8
    CUT = 9
    END = 10


@dataclass(frozen=True)
class MaintenanceResult:
    """A loss is a fraction of the bytes that all hosts sent in the event's cycles."""

    rollout_loss: float
    drain_loss: float  # the higher of the drain and the undrain
    drained_fraction: float  # the bundle's least load in the drain, of its load before
    router_drain_loss: float  # likewise
    controller_loss: float
    restart_loss: float
    cut_loss: float
    repair_s: float
    max_utilization: float
    transfer_fraction: float  # of the bytes that the connection was to send
    max_stall_s: float  # in which it delivered nothing
    loss_causes: dict[Cycle, dict[str, float]]  # see ``PacketTrace.attribute_loss``
    trace: PacketTrace


def check_maintenance(
    scenario: Scenario, root: Path, cycle_s: float, options: Sequence[object] = ()
) -> MaintenanceResult:
    async def operate(lab: RunningLab) -> np.ndarray:
        await lab.wait_for_cycle(Cycle.ROLLOUT - 0.7)
        duration_s = int((Cycle.END - Cycle.ROLLOUT) * cycle_s)
        routers = topology.router_site[[source, topology.arc_head[arc]]].tolist()
        transfer = asyncio.create_task(lab.run_transfer(*routers, transfer_gbps, duration_s))
        for cycle, command, *arguments in (
            (Cycle.DRAIN, "drain", "--force", "--link", *links),
            (Cycle.UNDRAIN, "undrain", "--link", *links),
            (Cycle.ROUTER_DRAIN, "drain", "--force", "--router", router),
            (Cycle.ROUTER_UNDRAIN, "undrain", "--router", router),
        ):
            await lab.wait_for_cycle(cycle)
            await _run_geltrun(command, lab.directory, *arguments)
        return await transfer

    rows = np.minimum(np.arange(Cycle.END), Cycle.ROLLOUT)
    traffic = replace(scenario.traffic, rate_gbps=scenario.traffic.rate_gbps[rows])
    scenario, topology = replace(scenario, traffic=traffic), scenario.topology
    capacity_gbps = topology.compute_arc_capacity() * topology.is_long_haul
    arc = int(capacity_gbps.argmax())
    source, links = int(topology.arc_tail[arc]), topology.find_bundle_links(arc // 2)
    router = topology.router_names[topology.site_router_count[topology.router_site].argmax()]
    transfer_gbps = TRANSFER_FRACTION * capacity_gbps[arc]
    write_scenario(replace(scenario, faults=()), root / "scenario")
    asyncio.run(
        _run_geltrun(
            "provision",
            root / "scenario",
            root / "deployment",
            "--max-segment-depth",
            MAX_SEGMENT_DEPTH,
        )
    )
    slice_index = int(read_network(root / "deployment").router_slice[source])
    middle_s = scenario.cycle_s * 0.3
    faults = (
        Fault(
            FaultKind.CONTROLLER_KILL,
            slice_index,
            Cycle.CONTROLLER_KILL.value,
            Cycle.AGENT_RESTART.value,
        ),
        Fault(FaultKind.ROUTER_RESTART, source, Cycle.AGENT_RESTART.value, offset_s=middle_s),
        *(Fault(FaultKind.LINK_DOWN, link, Cycle.CUT.value, offset_s=middle_s) for link in links),
    )
    write_scenario(replace(scenario, faults=faults), root / "scenario")
    arguments = [root / "scenario", "--deployment", root / "deployment", *options]
    arguments += ["--cycle-seconds", cycle_s]
    trace, transferred_gbps = asyncio.run(trace_run(root / "run", arguments, operate))

    # A cycle's window starts just before it, to include its rollout.
    windows_s = {
        e: (e * cycle_s - 0.3, end * cycle_s - 0.2) for e, end in itertools.pairwise(Cycle)
    }
    loss = {each: trace.compute_loss(*window_s) for each, window_s in windows_s.items()}
    utilization = trace.compute_utilization()
    window_cycle = trace.time_s[: len(utilization)] // cycle_s
    load = utilization[:, [arc, arc ^ 1]].sum(axis=1)
    is_drained = (window_cycle >= Cycle.DRAIN) & (window_cycle <= Cycle.UNDRAIN)
    stalls = (
        len(list(run)) for is_idle, run in itertools.groupby(transferred_gbps == 0) if is_idle
    )
    return MaintenanceResult(
        loss[Cycle.ROLLOUT],
        max(loss[Cycle.DRAIN], loss[Cycle.UNDRAIN]),
        load[is_drained].min() / load[window_cycle == Cycle.ROLLOUT].mean(),
        max(loss[Cycle.ROUTER_DRAIN], loss[Cycle.ROUTER_UNDRAIN]),
        loss[Cycle.CONTROLLER_KILL],
        loss[Cycle.AGENT_RESTART],
        loss[Cycle.CUT],
        trace.compute_repair_time((Cycle.CUT + 0.3) * cycle_s),
        utilization.max(),
        transferred_gbps.mean() / transfer_gbps,
        max(stalls, default=0) * SAMPLE_INTERVAL_S,
        {each: trace.attribute_loss(*window_s) for each, window_s in windows_s.items()},
        trace,
    )


async def _run_geltrun(*arguments: object) -> None:
    command = [sys.executable, "-m", "geltrun", *map(str, arguments)]
    process = await asyncio.create_subprocess_exec(*command, stdout=sys.stderr)
    if await process.wait():
        raise RuntimeError(f"{' '.join(command)} exited with status {process.returncode}")
