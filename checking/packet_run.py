"""Runs ``geltrun run --data-plane ovs``, and judges it by the kernel's counters and by iperf3.

It reads only the run's inputs and its start time. What the kernel cannot give, the load before the
slice policers and the drops of the meters, comes straight from the switches.
"""

import asyncio
import json
import os
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass, fields
from functools import cached_property
from pathlib import Path

import numpy as np

from checking.kernel_counters import KernelCounters, KernelSample
from geltrun.cli.exit_status import ExitStatus
from geltrun.drivers.ovs.connection import OpenFlowConnection
from geltrun.drivers.ovs.namespaces import enter_namespace
from geltrun.drivers.ovs.pipeline import ACCESS_PORT, METER_INDEX_BITS, MeterKind
from geltrun.drivers.ovs.switch import ANNOUNCEMENT_HEADER, ANNOUNCEMENT_INTERVAL_S
from geltrun.lab.packets.layout import Layout, read_layout
from geltrun.lab.packets.network import get_host_address
from geltrun.lab.packets.system import PACKET_NICENESS
from geltrun.model.errors import InputError
from geltrun.model.ingress import IngressState
from geltrun.model.scenario import FaultKind, Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.ops.formats.scenario import read_scenario
from geltrun.storage.run_directory import RunDirectory

SAMPLE_INTERVAL_S = 0.1
WINDOW_SAMPLE_COUNT = 10  # a window of 1 s starts at every sample
# Samples are taken between the senders' batches, so that few packets are in flight.
SAMPLE_PHASE_S = 0.008
FAILURE_EXCEPTION_S = 1.0  # of promise 3
ANNOUNCED_BYTES_PER_S = (
    len(ANNOUNCEMENT_HEADER) + len(IngressState.READY)
) / ANNOUNCEMENT_INTERVAL_S
MAX_REPAIRED_LOSS = 0.01  # of the packets sent in one sample interval


@dataclass(frozen=True)
class RunningLab:
    directory: Path
    layout: Layout
    scenario: Scenario
    settings: ClusterSettings

    async def wait_for_cycle(self, cycle: float) -> None:
        await asyncio.sleep(self.settings.epoch_s + cycle * self.settings.cycle_s - time.time())

    async def run_transfer(
        self, source: int, target: int, rate_gbps: float, duration_s: int
    ) -> np.ndarray:
        """Return the Gbps that one TCP connection between two routers delivers, per 0.1 s."""
        options = "--json", f"--interval={SAMPLE_INTERVAL_S}"
        with enter_namespace(self.layout.get_host_namespace(target)):
            server = subprocess.Popen(["iperf3", "-s", "-1", *options], stdout=subprocess.PIPE)
        try:
            await asyncio.sleep(0.5)
            rate = f"{rate_gbps * self.layout.kbps_per_gbps}K"
            command = ["iperf3", "-c", str(get_host_address(target)), "-t", str(duration_s)]
            with enter_namespace(self.layout.get_host_namespace(source)):
                client = subprocess.Popen(
                    [*command, "-b", rate, "-l", "1K"], stdout=subprocess.DEVNULL
                )
            try:
                output, _ = await asyncio.to_thread(server.communicate, timeout=duration_s + 30)
            finally:
                client.kill()
                client.wait()
        finally:
            server.kill()
        if error := (result := json.loads(output)).get("error"):
            raise RuntimeError(f"the transfer from site {source} to site {target} failed: {error}")
        bit_rates = [each["sum"]["bytes"] * 8 / SAMPLE_INTERVAL_S for each in result["intervals"]]
        return np.array(bit_rates) / 1000 / self.layout.kbps_per_gbps


@dataclass(frozen=True)
class PacketTrace:
    """The samples of a run's cycles. Each field of ``kernel`` has a first axis of samples."""

    lab: RunningLab
    kernel: KernelSample
    meter_time_s: np.ndarray  # [sample, arc]
    policer_bytes: np.ndarray  # [sample, arc], before the policers
    meter_drop_bytes: np.ndarray  # [sample, router, rate limits and policers]; NaN once killed
    exit_status: int

    @cached_property
    def time_s(self) -> np.ndarray:
        """[sample], from the start of cycle 0."""
        return self.kernel.time_s.max(axis=1) - self.lab.settings.epoch_s

    def compute_utilization(self, is_before_policer: bool = False) -> np.ndarray:
        """Return the offered load of each [window, arc]; 0 in the exception of promise 3."""
        time_s, offered = self.kernel.time_s, self.kernel.offered
        if is_before_policer:
            time_s, offered = self.meter_time_s, self.policer_bytes
        first, last = np.s_[:-WINDOW_SAMPLE_COUNT], np.s_[WINDOW_SAMPLE_COUNT:]
        scenario, settings = self.lab.scenario, self.lab.settings
        capacity_gbps = np.array([self._compute_capacity(each) for each in self.time_s])
        # An interval in which a member returns counts with the larger capacity.
        gigabits = np.maximum(capacity_gbps[:-1], capacity_gbps[1:]) * np.diff(time_s, axis=0)
        gigabits = np.vstack([np.zeros(gigabits.shape[1]), gigabits.cumsum(axis=0)])
        capacity = (gigabits[last] - gigabits[first]) * self._bytes_per_gigabit
        utilization = (offered[last] - offered[first]) / np.where(capacity > 0, capacity, np.inf)
        for fault in scenario.faults:
            if fault.kind is FaultKind.LINK_DOWN:
                failed_at_s = settings.get_time(fault.start_cycle, fault.offset_s)
                arcs = scenario.topology.link_arcs[fault.target]
                is_exempt = time_s[first][:, arcs] < failed_at_s + FAILURE_EXCEPTION_S
                utilization[:, arcs] *= ~(is_exempt & (time_s[last][:, arcs] > failed_at_s))
        return utilization

    def compute_loss(self, start_s: float = 0.0, end_s: float = np.inf) -> float:
        """Return the part of the bytes that hosts sent in that time and no host received."""
        sent, lost = self._select_losses(start_s, end_s)[1:]
        return (lost[-1] - lost[0]) / (sent[-1] - sent[0])

    def attribute_loss(self, start_s: float, end_s: float) -> dict[str, float]:
        """Divide ``compute_loss`` by where the packets were dropped."""
        first, last = np.flatnonzero((self.time_s >= start_s) & (self.time_s <= end_s))[[0, -1]]
        limit_bytes, policer_bytes = np.nansum(
            self.meter_drop_bytes[last] - self.meter_drop_bytes[first], axis=0
        )
        queue_bytes = (self.kernel.dropped[last] - self.kernel.dropped[first]).sum()
        sent_bytes = (self.kernel.host_sent[last] - self.kernel.host_sent[first]).sum()
        byte_counts = {"limits": limit_bytes, "policers": policer_bytes, "queues": queue_bytes}
        losses = {name: float(count / sent_bytes) for name, count in byte_counts.items()}
        return losses | {"elsewhere": self.compute_loss(start_s, end_s) - sum(losses.values())}

    def compute_delivery(self) -> float:
        """Return the bytes that hosts received, as a fraction of the scenario's traffic."""
        scenario, settings = self.lab.scenario, self.lab.settings
        is_remote = scenario.traffic.source != scenario.traffic.target
        start_s, end_s = (
            settings.to_scenario_seconds(settings.epoch_s + t) for t in self.time_s[[0, -1]]
        )
        mean_gbps = scenario.compute_mean_rates(0, start_s, end_s)[is_remote].sum()
        received = self.kernel.host_received.sum(axis=1)
        expected = mean_gbps * np.ptp(self.time_s) * self._bytes_per_gigabit
        return (received[-1] - received[0]) / expected

    def compute_repair_time(self, failed_at_s: float) -> float:
        """Return the time until the first whole second in which no interval loses 1%."""
        time_s, sent, lost = self._select_losses(failed_at_s - SAMPLE_INTERVAL_S, np.inf)
        is_lossy = np.diff(lost) > MAX_REPAIRED_LOSS * np.diff(sent)
        ends_s = np.append(failed_at_s, time_s[1:][is_lossy])
        is_repaired = np.diff(ends_s, append=np.inf) > 1 + SAMPLE_INTERVAL_S
        return float(ends_s[is_repaired][0] - failed_at_s)

    @property
    def _bytes_per_gigabit(self) -> float:
        return self.lab.layout.kbps_per_gbps * 125

    def _select_losses(self, start_s: float, end_s: float) -> tuple[np.ndarray, ...]:
        """Return each sample's time, and the bytes sent and lost until then."""
        sent = self.kernel.host_sent.sum(axis=1)
        # The routers' announcements arrive too, and must not offset a loss.
        announced = self.time_s * self.kernel.host_sent.shape[1] * ANNOUNCED_BYTES_PER_S
        missing = sent + announced - self.kernel.host_received.sum(axis=1)
        # Packets in flight have arrived by a later sample, and lost ones have not.
        lost = np.minimum.accumulate(missing[::-1])[::-1]
        is_selected = (self.time_s >= start_s) & (self.time_s <= end_s)
        return self.time_s[is_selected], sent[is_selected], lost[is_selected]

    def _compute_capacity(self, time_s: float) -> np.ndarray:
        scenario, settings = self.lab.scenario, self.lab.settings
        cycle, offset_s = divmod(
            time_s * settings.interval_s / settings.cycle_s, settings.interval_s
        )
        return scenario.topology.compute_arc_capacity(
            scenario.find_failed_links(int(cycle), offset_s)
        )


async def trace_run(
    output_directory: Path,
    arguments: Sequence[object],
    operate: Callable[[RunningLab], Awaitable[object]] | None = None,
) -> tuple[PacketTrace, object]:
    """Return the trace, and the result of ``operate``. ``output_directory`` must not exist."""
    command = [sys.executable, "-m", "geltrun", "run", "--data-plane=ovs", *map(str, arguments)]
    with subprocess.Popen([*command, f"--output={output_directory}"], stdout=sys.stderr) as process:
        try:
            while not (lab := _find_lab(output_directory)):
                if process.poll() is not None:
                    raise subprocess.CalledProcessError(process.returncode, command)
                await asyncio.sleep(0.1)
            operation = asyncio.ensure_future(operate(lab) if operate else asyncio.sleep(0))
            samples = await asyncio.to_thread(lambda: asyncio.run(_collect_samples(lab)))
            result = await operation
        except BaseException:
            process.kill()
            raise
    if process.returncode not in (ExitStatus.SUCCESS, ExitStatus.PROMISE_VIOLATED):
        raise subprocess.CalledProcessError(process.returncode, command)
    return PacketTrace(lab, *samples, process.returncode), result


def _find_lab(path: Path) -> RunningLab | None:
    with suppress(InputError):
        directory = RunDirectory(path)
        if (settings := directory.read_manifest().settings).epoch_s:
            scenario = read_scenario(directory.scenario_directory)
            return RunningLab(path, read_layout(path), scenario, settings)
    return None


async def _collect_samples(
    lab: RunningLab,
) -> tuple[KernelSample, np.ndarray, np.ndarray, np.ndarray]:
    with suppress(PermissionError):
        os.nice(PACKET_NICENESS - 2)  # of this thread
    topology, samples, meters, drops = lab.scenario.topology, [], [], []
    end_s = lab.settings.get_cycle_start(RunDirectory(lab.directory).read_manifest().cycle_count)
    with KernelCounters(lab.layout, topology) as counters:
        switches = []
        for router in range(topology.router_count):
            connection = await OpenFlowConnection.open(lab.layout.get_switch(router).openflow_path)
            counters.enter_context(closing(connection))
            switches.append((connection, topology.find_outgoing_arcs(router), router))
        await lab.wait_for_cycle(0)
        while time.time() < end_s - 3 * SAMPLE_INTERVAL_S:
            await asyncio.sleep(
                SAMPLE_INTERVAL_S - (time.time() - SAMPLE_PHASE_S) % SAMPLE_INTERVAL_S
            )
            samples.append(counters.read_sample())
            meters.append(sample := np.full((2, topology.arc_count), np.nan))
            drops.append(np.full((topology.router_count, 2), np.nan))
            reads = (_read_meters(*each, sample, drops[-1]) for each in switches)
            errors = await asyncio.gather(*reads, return_exceptions=True)  # of a killed switch
            switches = [each for each, error in zip(switches, errors, strict=True) if not error]
    columns = (
        np.array([getattr(each, field.name) for each in samples]) for field in fields(KernelSample)
    )
    return KernelSample(*columns), *np.swapaxes(meters, 0, 1), np.array(drops)


async def _read_meters(
    connection: OpenFlowConnection,
    arcs: np.ndarray,
    router: int,
    sample: np.ndarray,
    drop_bytes: np.ndarray,
) -> None:
    time_s, meter_id, byte_count = await connection.read_meters()
    kind, index = np.divmod(meter_id, 1 << METER_INDEX_BITS)
    port = index[kind == MeterKind.LOAD] % ACCESS_PORT - 1
    sample[0, arcs] = time_s + time.time() - time.monotonic()
    sample[1, arcs] = np.bincount(port, byte_count[kind == MeterKind.LOAD], len(arcs))
    total = np.bincount(kind, byte_count, max(MeterKind) + 1)
    drop_bytes[router, 0] = total[MeterKind.OFFERED] - total[MeterKind.ADMITTED]
    drop_bytes[router, 1] = total[MeterKind.LOAD] - total[MeterKind.PASSED]
