"""Time gNMI reads of one router process, and one slice's announcements to a second GoBGP."""

import argparse
import asyncio
import json
import multiprocessing
import re
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import AsyncExitStack, contextmanager
from pathlib import Path

import grpc
import numpy as np
import psutil
from pygnmi.create_gnmi_path import gnmi_path_generator
from pygnmi.spec.v080 import gnmi_pb2, gnmi_pb2_grpc
from tabulate import tabulate

from benchmarks.commands import run_geltrun
from geltrun.lab.dataplane.emulated import EmulatedDataPlane
from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.lab.supervisor.processes import NODE_LOG_NAME
from geltrun.model.flows import SiteConditions
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import Plan, Routing
from geltrun.model.scenario import Scenario
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.node.authentication import Authenticator
from geltrun.node.context import NodeContext
from geltrun.node.entry import run_until_terminated
from geltrun.node.frames.sockets import raise_descriptor_limit
from geltrun.node.transport import CHANNEL_OPTIONS, Connector
from geltrun.protocols.bgp.announcer import Announcer, open_api_channel
from geltrun.protocols.gnmi.reader import DEMANDS_REQUEST, GnmiReader
from geltrun.protocols.gnmi.service import GnmiService
from geltrun.protocols.rpc.generated.gobgp_pb2_grpc import GobgpApiStub
from geltrun.router.core import build_initial_record
from geltrun.router.runtime import RouterRuntime
from geltrun.storage.deployment import read_controller_config, read_router_config
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.store import SqliteStore

REPEAT_COUNT = 7
Results = dict[str, str]


def run_router(connector: Connector, node: NodeId, deployment: Path, offered: np.ndarray) -> None:
    """Serve gNMI from a router that has no neighbours and forwards by its safe plan."""
    config = read_router_config(deployment, node.index)
    settings = ClusterSettings(epoch_s=time.time() + 3600)

    async def serve_gnmi(directory: Path) -> None:
        store = SqliteStore(directory / "store")
        log = EventLogWriter(directory / "log")
        store.save(build_initial_record(config))
        address = connector.inventory.get_entry(node).address
        context = NodeContext(node, settings, deployment, directory, log, connector, address)
        data_plane = EmulatedDataPlane(context, config)
        data_plane.schedule_conditions(SiteConditions(0.0, offered, ()))
        runtime = RouterRuntime(config, settings, store, log, data_plane)
        async with context.serve(
            GnmiService(context, lambda: config, runtime.get_state).add_to_server
        ):
            await runtime.run_forever()

    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_until_terminated(serve_gnmi(Path(directory))))


@contextmanager
def start_router(scenario: Scenario, deployment: Path, site: int) -> Iterator[tuple[str, int]]:
    """Yield the router's address and process ID."""
    node = NodeId(Role.ROUTER, site)
    with reserve_loopback_ports([node]) as inventory:
        arguments = (
            Connector(inventory, None, Authenticator("benchmark", str(node))),
            node,
            deployment,
            scenario.get_offered_rates(site, 0),
        )
        process = multiprocessing.get_context("spawn").Process(target=run_router, args=arguments)
        process.start()
        try:
            yield inventory.get_entry(node).address, process.pid
        finally:
            process.terminate()
            process.join()


def format_durations(durations_s: Sequence[float]) -> str:
    return f"{statistics.median(durations_s) * 1e3:,.1f} ({max(durations_s) * 1e3:,.1f})"


async def time_calls(call: Callable[[], Awaitable[object]], clock=time.perf_counter) -> str:
    durations_s = []
    for _ in range(1 + REPEAT_COUNT):
        start_s = clock()
        await call()
        durations_s.append(clock() - start_s)
    return format_durations(durations_s[1:])


async def measure_router(address: str, process_id: int) -> Results:
    counters = gnmi_pb2.GetRequest(path=[gnmi_path_generator(".../in-octets")], encoding="PROTO")
    once = gnmi_pb2.SubscribeRequest(subscribe={"subscription": [{}], "mode": "ONCE"})
    async with grpc.aio.insecure_channel(address) as channel:
        await channel.channel_ready()
        stub = gnmi_pb2_grpc.gNMIStub(channel)

        async def count_leaves() -> int:
            return sum([len(each.update.update) async for each in stub.Subscribe(iter([once]))])

        async def repeat_snapshots() -> None:
            while True:
                await count_leaves()

        results = {
            "leaves of the busiest router": f"{await count_leaves():,}",
            "Get of the demands, one JSON value": await time_calls(
                lambda: stub.Get(DEMANDS_REQUEST)
            ),
            "Get of in-octets, one update each": await time_calls(lambda: stub.Get(counters)),
            "Subscribe ONCE to the whole tree": await time_calls(count_leaves),
        }
        subscriber = asyncio.create_task(repeat_snapshots())
        results["Get of the demands during it"] = await time_calls(
            lambda: stub.Get(DEMANDS_REQUEST)
        )
        subscriber.cancel()
    resident_mib = psutil.Process(process_id).memory_info().rss / 2**20
    return results | {"router resident MiB": f"{resident_mib:.0f}"}


async def measure_reader(address: str, site_count: int) -> Results:
    """One router responds for all, on one connection per site, so it needs a longer deadline."""
    options = [*CHANNEL_OPTIONS.items(), ("grpc.use_local_subchannel_pool", 1)]
    async with AsyncExitStack() as stack:
        channels = [grpc.aio.insecure_channel(address, options) for _ in range(site_count)]
        for channel in channels:
            await (await stack.enter_async_context(channel)).channel_ready()
        stubs = [gnmi_pb2_grpc.gNMIStub(channel) for channel in channels]
        reader = GnmiReader(channels, ClusterSettings(), max_timeout_s=30.0)

        async def count_counters() -> int:
            _, reads = await reader.read(0, 0, 60.0)
            if np.count_nonzero(np.bincount(reads.source)) != site_count:
                raise RuntimeError("a read was lost")
            return len(reads.source)

        async def call_capabilities() -> None:
            request = gnmi_pb2.CapabilityRequest()
            await asyncio.gather(*(stub.Capabilities(request, timeout=30) for stub in stubs))

        return {
            "controller CPU per round of Capabilities": await time_calls(
                call_capabilities, time.process_time
            ),
            "counters per controller read": f"{await count_counters():,}",
            "controller CPU per read": await time_calls(count_counters, time.process_time),
        }


def plan_two_cycles(scenario: Scenario, deployment: Path) -> list[dict[int, Routing]]:
    # Imported here, because the router process imports this module and must not load numba.
    from geltrun.controller.estimator import WARM_UP_CYCLES, Estimator
    from geltrun.lab.emulator.feed import TelemetryFeed
    from geltrun.te.planner import Planner

    config = read_controller_config(deployment, 0)
    feed = TelemetryFeed(scenario, config.network.router_slice, 0)
    estimator, planner = (
        Estimator(config, scenario.traffic.interval_s),
        Planner(config, Mode.BUDGETED),
    )
    inputs = scenario.topology.compute_arc_capacity(), config.share, list(config.safe_allowances)
    cycles = []
    for sample in feed.read(-WARM_UP_CYCLES, 1):
        estimator.update(sample)
        if sample.cycle >= 0:
            estimate = estimator.compute_estimate(sample.cycle)
            cycles.append(planner.compute_routings(estimate, *inputs).routings)
    return cycles


async def measure_announcements(cycles: list[dict[int, Routing]], directory: Path) -> Results:
    from tests.protocols.bgp.gobgp_pair import start_gobgp_pair, wait_for_policies

    steps = {"first plans": cycles[0], "next cycle": cycles[1], "withdrawal": {}}
    durations_s, change_counts = {name: [] for name in steps}, {}
    with start_gobgp_pair(directory) as (speaker, receiver):
        async with open_api_channel(speaker.api_port) as channel:
            await channel.channel_ready()
            announcer = Announcer(cycles[0], 0.0)
            for name, routings in list(steps.items()) * 3:
                for site, routing in routings.items():
                    announcer.record_acknowledged(Plan("", 0, site, 1, 1, 0, 1.0, 1.0, 0, routing))
                start_s, now_s = time.perf_counter(), 0.0 if routings else 1.0
                change_counts[name] = await announcer.send_changes(GobgpApiStub(channel), now_s)
                durations_s[name].append(time.perf_counter() - start_s)
                wait_for_policies(
                    receiver, {site: each.policies for site, each in routings.items()}
                )
    return {
        f"BGP, {name}": f"{format_durations(durations_s[name])} for {change_counts[name]:,}"
        for name in steps
    }


def measure_network(scenario_directory: Path, deployment: Path) -> Results:
    from geltrun.ops.formats.scenario import read_scenario

    scenario = read_scenario(scenario_directory)
    demand_count = np.bincount(scenario.traffic.source)
    with start_router(scenario, deployment, int(demand_count.argmax())) as router:
        results = asyncio.run(measure_router(*router))
    average_site = int(np.abs(demand_count - demand_count.mean()).argmin())
    with start_router(scenario, deployment, average_site) as (address, _):
        results |= asyncio.run(measure_reader(address, scenario.topology.site_count))
    cycles = plan_two_cycles(scenario, deployment)
    with tempfile.TemporaryDirectory() as directory:
        return results | asyncio.run(measure_announcements(cycles, Path(directory)))


def measure_cluster(run_arguments: Sequence[object], directory: Path) -> Results:
    """Run all nodes as processes, with gNMI reads and one GoBGP for all controllers."""
    from tests.commands import wait_until
    from tests.protocols.bgp.gobgp_pair import start_gobgp_pair

    output = directory / "output"
    with start_gobgp_pair(directory) as (speaker, receiver):
        options = "--output", output, "--gnmi-reads", "--gobgp-port", speaker.api_port
        run_geltrun("run", *run_arguments, *options)
        wait_until(lambda: receiver.count_policies() == speaker.count_policies(), 600)
        policy_count = receiver.count_policies()
    report, usage, manifest = (
        json.loads((output / f"{name}.json").read_text()) for name in ("report", "resources", "run")
    )
    log_text = "".join(path.read_text() for path in output.rglob(NODE_LOG_NAME))
    lost_read_count = sum(map(int, re.findall(r"lost (\d+) gNMI reads", log_text)))
    return {
        "cycle length (s)": f"{manifest['settings']['cycle_s']:g}",
        "lost gNMI reads": f"{lost_read_count:,}",
        "failed calls to GoBGP": f"{log_text.count('call to GoBGP'):,}",
        "policies in the second GoBGP": f"{policy_count:,}",
        "throughput, of central": f"{report['throughput_vs_central']:.1%}",
        "worst link": f"{report['max_utilization']:.1%}",
        "cycle p99 (s)": f"{report['cycle_latency_s']['p99']:.2f}",
        "largest router (MiB)": f"{usage['router']['max_resident_mib']:.0f}",
    }


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_directory", type=Path)
    parser.add_argument("deployment_directory", type=Path)
    parser.add_argument("--cluster", action="store_true", help="measure a whole cluster instead")
    parser.add_argument("--cycles", type=int, default=3, help="of the cluster")
    parser.add_argument("--cycle-seconds", type=float, help="default: that of geltrun run")
    arguments = parser.parse_args(argv)
    scenario, deployment = arguments.scenario_directory, arguments.deployment_directory
    if arguments.cluster:
        run_arguments = [scenario, "--deployment", deployment, "--cycles", arguments.cycles]
        if arguments.cycle_seconds:
            run_arguments += ["--cycle-seconds", arguments.cycle_seconds]
        with tempfile.TemporaryDirectory(prefix="geltrun-benchmark-") as directory:
            results, heading = measure_cluster(run_arguments, Path(directory)), "value"
    else:
        raise_descriptor_limit()
        results, heading = measure_network(scenario, deployment), "median ms (worst), or count"
    print(tabulate(results.items(), ["measure", heading], "github"))


if __name__ == "__main__":
    main()
