"""Real packets through Open vSwitch, judged by the kernel's counters and by iperf3. Needs root."""

import argparse
import asyncio
import json
import statistics
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from tabulate import tabulate

from benchmarks.commands import run_geltrun
from checking.packet_maintenance import check_maintenance
from checking.packet_run import trace_run
from geltrun.drivers.ovs.driver import OvsDriver
from geltrun.drivers.ovs.pipeline import BUCKET_COUNT
from geltrun.lab.generator.network import NetworkShape
from geltrun.lab.generator.presets import PRESETS, Preset, generate_scenario
from geltrun.lab.packets.layout import FRAME_BYTES, compute_scale
from geltrun.lab.packets.network import PacketNetwork, create_network
from geltrun.lab.packets.sender import BATCH_INTERVAL_S, PacketSender
from geltrun.model.deployment import RouterConfig
from geltrun.model.device import DesiredState
from geltrun.model.ingress import IngressState
from geltrun.model.plan import PolicyTable
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.ops.formats.scenario import read_scenario, write_scenario
from geltrun.router.headend import fit_policies
from geltrun.storage.deployment import read_deployment

Row = dict[str, object]
INSTALL_REPEAT_COUNT = 20


def measure_scenario(scenario: Scenario, root: Path, options: list[object]) -> Row:
    write_scenario(scenario, root / "scenario")
    started_at_s = time.time()
    trace, _ = asyncio.run(trace_run(root / "run", [root / "scenario", *options]))
    utilization = trace.compute_utilization()
    return {
        "routers": scenario.topology.router_count,
        "packets/s": round(
            np.ptp(trace.kernel.host_sent.sum(axis=1)) / FRAME_BYTES / np.ptp(trace.time_s)
        ),
        "start s": round(trace.lab.settings.epoch_s - started_at_s),
        "worst link": f"{utilization.max():.1%}",
        "links > 105%": int((utilization > 1.05).any(axis=0).sum()),
        "before policers": f"{trace.compute_utilization(is_before_policer=True).max():.1%}",
        "lost": f"{trace.compute_loss():.3%}",
        "delivered": f"{trace.compute_delivery():.2%}",
        "exit status": trace.exit_status,
    }


def measure_demo(arguments: argparse.Namespace, seed: int, root: Path) -> Iterator[Row]:
    """The demo with its faults. The mode ``emulator`` is ``budgeted`` without packets."""
    scenario = generate_scenario("demo", seed, arguments.cycles)
    options = ["--cycle-seconds", arguments.cycle_seconds]
    for mode in arguments.modes:
        if mode == "emulator":
            write_scenario(scenario, root / "scenario")
            run_geltrun("run", root / "scenario", "--output", root / mode, *options)
            report = json.loads((root / mode / "report.json").read_text())
            yield {"mode": mode, "delivered": f"{report['throughput_vs_offered']:.2%}"}
        else:
            packet_options = [*options, "--mode", mode, *_list_rate_options(arguments)]
            yield {"mode": mode} | measure_scenario(scenario, root / mode, packet_options)


def measure_maintenance(arguments: argparse.Namespace, seed: int, root: Path) -> Iterator[Row]:
    scenario = generate_scenario("demo", seed, load=arguments.load)
    result = check_maintenance(
        scenario, root, arguments.cycle_seconds, _list_rate_options(arguments)
    )
    rows = [{"event": each.name.lower()} | row for each, row in result.loss_causes.items()]
    print(tabulate(rows, headers="keys", floatfmt=".3%"), flush=True)
    yield {
        "rollout loss": f"{result.rollout_loss:.3%}",
        "drain loss": f"{result.drain_loss:.3%}",
        "left on the drained link": f"{result.drained_fraction:.1%}",
        "router drain loss": f"{result.router_drain_loss:.3%}",
        "controller loss": f"{result.controller_loss:.3%}",
        "restart loss": f"{result.restart_loss:.3%}",
        "cut loss": f"{result.cut_loss:.3%}",
        "repair s": round(result.repair_s, 2),
        "worst link": f"{result.max_utilization:.1%}",
        "TCP delivered": f"{result.transfer_fraction:.1%}",
        "TCP stall s": round(result.max_stall_s, 1),
    }


def measure_size(arguments: argparse.Namespace, seed: int, root: Path) -> Iterator[Row]:
    """Networks like the demo, each with a failed member in its last cycle."""
    for count in arguments.sites:
        shape = NetworkShape(count, 3 * count, 8 * count, PRESETS["demo"].shape.mean_utilization)
        preset = Preset(shape, count * (count - 1), 1200.0 * count, min(count // 4, 8))
        scenario = generate_scenario(preset, seed, arguments.cycles or 4)
        member = int(scenario.topology.bundle_link_count[scenario.topology.link_bundle].argmax())
        fault = Fault(FaultKind.LINK_DOWN, member, scenario.cycle_count - 1)
        options = ["--cycle-seconds", arguments.cycle_seconds, *_list_rate_options(arguments)]
        yield measure_scenario(replace(scenario, faults=(fault,)), root / str(count), options)


def measure_install(arguments: argparse.Namespace, _: int, __: Path) -> Iterator[Row]:
    """The routers with the median and the highest number of paths, while they forward packets."""
    scenario, deployment = read_scenario(arguments.scenario), read_deployment(arguments.deployment)
    order = np.argsort([each.policies.paths.path_count for each in deployment.safe_routings])
    with create_network(scenario.topology, compute_scale(scenario, None)) as network:
        for router in order[[len(order) // 2, -1]].tolist():
            config = deployment.build_router_config(router)
            offered_gbps = scenario.get_offered_rates(scenario.topology.router_site[router], 0)
            with closing(PacketSender(network.layout, scenario.topology, router)) as sender:
                sender.set_rates(offered_gbps)
                yield asyncio.run(_time_driver(network, config, sender, offered_gbps))


async def _time_driver(
    network: PacketNetwork, config: RouterConfig, sender: PacketSender, offered_gbps: np.ndarray
) -> Row:
    async def send_traffic() -> None:
        while await asyncio.sleep(BATCH_INTERVAL_S, True):
            sender.send_packets(BATCH_INTERVAL_S)

    async def time_change(name: str, driver: OvsDriver, **changes: object) -> None:
        await asyncio.sleep(0.2)
        started_at_s = time.perf_counter()
        await driver.apply_state(replace(state, **changes))
        times_ms.setdefault(name, []).append(1000 * (time.perf_counter() - started_at_s))

    def build_driver() -> OvsDriver:
        context = SimpleNamespace(settings=ClusterSettings())
        return OvsDriver(context, config, network.layout.get_switch(config.site))

    routing, topology, rng = config.safe_routing, network.topology, np.random.default_rng(0)
    budget_gbps = routing.allowance.to_dense(topology.arc_count) * topology.compute_arc_capacity()
    policies, none, times_ms = _round_weights(routing.policies), frozenset[int](), {}
    state = DesiredState(
        config, policies, np.inf, config.policer_share, none, none, IngressState.READY
    )
    sending = asyncio.create_task(send_traffic())
    for index in range(INSTALL_REPEAT_COUNT):
        if index < 3:
            await asyncio.to_thread(network.restart_switch, config.site)
            await time_change("install", driver := build_driver())
        await time_change("reconcile", driver := build_driver())
        failed_gbps = budget_gbps.copy()
        failed_gbps[rng.choice(topology.find_outgoing_arcs(config.site))] = 0.0
        fitted = _round_weights(fit_policies(routing.policies, failed_gbps, offered_gbps))
        await time_change("refit", driver, policies=fitted)
        await time_change("renew", driver, policies=fitted, expires_at_s=time.time() + 60)
    sending.cancel()
    row = {"policies": len(policies.endpoint), "weighted paths": np.count_nonzero(policies.weight)}
    return row | {
        f"{n} ms": f"{statistics.median(t):.0f} ({max(t):.0f})" for n, t in times_ms.items()
    }


def _round_weights(policies: PolicyTable) -> PolicyTable:
    weight = np.floor(policies.compute_splits() * BUCKET_COUNT)
    return replace(policies, weight=weight.astype(np.uint32))


def _list_rate_options(arguments: argparse.Namespace) -> list[object]:
    return ["--packet-rate", arguments.packet_rate] if arguments.packet_rate else []


TABLES = {
    "demo": measure_demo,
    "maintenance": measure_maintenance,
    "size": measure_size,
    "install": measure_install,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tables", nargs="+", choices=TABLES)
    parser.add_argument("--seeds", type=int, nargs="+", default=[101])
    parser.add_argument("--cycles", type=int, help="of demo and size")
    parser.add_argument("--cycle-seconds", type=float, default=10)
    parser.add_argument("--packet-rate", type=int)
    parser.add_argument(
        "--modes", nargs="+", default=["budgeted", "lp", "emulator"], help="of demo"
    )
    parser.add_argument("--load", type=float, default=0.6, help="of maintenance")
    parser.add_argument("--sites", type=int, nargs="+", default=[50], help="of size")
    parser.add_argument("--scenario", type=Path, help="of install")
    parser.add_argument("--deployment", type=Path, help="of install")
    arguments = parser.parse_args()
    if "install" in arguments.tables and not (arguments.scenario and arguments.deployment):
        parser.error("install needs --scenario and --deployment")
    for name in arguments.tables:
        rows = []
        for seed in arguments.seeds:
            with tempfile.TemporaryDirectory() as root:
                rows += ({"seed": seed} | row for row in TABLES[name](arguments, seed, Path(root)))
        print(tabulate(rows, headers="keys"), flush=True)


if __name__ == "__main__":
    main()
