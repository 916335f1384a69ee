"""Runs ``geltrun shadow`` with a policy on a real Prometheus, through faults and commands.

    python -m experiments.promises.shadow OUTPUT_DIRECTORY --seed 1301

The exporter's rates are known, so the routers' offered traffic and the report are compared too.
"""

import argparse
import asyncio
import random
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

import numpy as np

from benchmarks.prometheus import LABEL_NAMES, Exporter, start_prometheus
from experiments.promise_audit import check_record, save_record
from experiments.promises.commands import GELTRUN, Operator
from experiments.promises.faults import FaultInjector
from experiments.promises.policies import add_tags, write_policies
from experiments.promises.recording import Action, Record, poll_cluster
from experiments.promises.workload import build_scenario
from geltrun.model.classes import CLASS_COUNT, CLASS_NAMES
from geltrun.model.node import NodeId, Role
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory

CYCLE_S, POLL_INTERVAL_S, HISTORY_S = 15, 0.25, 20
SETTLING_S = 5  # after a change of the exporter's rates or of the routers in service
MAX_RATE_ERROR, MAX_REPORT_ERROR = 0.01, 0.01


class ShadowRun:
    def __init__(self, root, scenario, exporter):
        self.directory, self.record = RunDirectory(root / "cluster"), Record(is_passive=False)
        self.periods = []  # (name, cycle, Gbps[class, source site, target site])
        self._root, self._scenario, self._exporter = root, scenario, exporter
        self.command = [*GELTRUN, "shadow", root / "scenario/links.csv", "--slices=4"]
        self.command += [f"--{name}={root}/scenario/{name}.csv" for name in ("sites", "routers")]
        self.command += ["--output", self.directory.root, "--policy", root / "first.toml"]
        self.command += [f"--cycle-seconds={CYCLE_S}", f"--history-hours={HISTORY_S / 3600}"]
        self.command += ["--poll-seconds=1", "--class-label", LABEL_NAMES[2]]
        self._process = self._observer = self._rate_gbps = None

    def set_traffic(self, site_factor):
        traffic, names = self._scenario.traffic, self._scenario.topology.site_names
        pairs = traffic.traffic_class, traffic.source, traffic.target
        self._rate_gbps = np.zeros((CLASS_COUNT, len(names), len(names)))
        self._rate_gbps[pairs] = traffic.rate_gbps[0] * site_factor[traffic.source]
        for traffic_class, source, target in zip(*pairs, strict=True):
            labels = names[source], names[target], CLASS_NAMES[traffic_class]
            self._exporter.rate_gbps[labels] = self._rate_gbps[traffic_class, source, target]

    async def start_shadow(self):
        """Return once it has printed a sample. Each start takes new ports, so polls start again."""
        path = self._root / f"shadow-{time.time():.0f}.log"
        with path.open("w") as log_file:
            self._process = subprocess.Popen(self.command, stdout=log_file, stderr=log_file)
        while "delivers" not in path.read_text():
            if self._process.poll() is not None:
                raise RuntimeError(f"shadow exited with status {self._process.returncode}: {path}")
            await asyncio.sleep(0.5)
        network = read_network(self.directory.deployment_directory)
        client = poll_cluster(self.directory, network, self.record, POLL_INTERVAL_S)
        self._observer = asyncio.create_task(client)

    def stop_shadow(self):
        if self._observer:
            self._observer.cancel()
        self._process.terminate()
        self._process.wait()

    async def observe_period(self, name):
        settings = self.directory.read_manifest().settings
        cycle = settings.get_cycle(time.time() + SETTLING_S) + 1
        await asyncio.sleep(settings.get_cycle_start(cycle + 1) - time.time())
        self.periods.append((name, cycle, self._rate_gbps))
        print(f"{name} is complete", flush=True)

    async def exercise_cluster(self, generator):
        await self.start_shadow()
        network = read_network(self.directory.deployment_directory)
        topology, operator = network.topology, Operator(self.directory, self.record)
        injector = FaultInjector(self.directory, network, self.record, self._process.pid, generator)
        command = [*GELTRUN, "provision", "scenario", "second", "--from=cluster"]
        provision = await asyncio.create_subprocess_exec(
            *command, "--policy=second.toml", "--workers=1", cwd=self._root
        )
        await self.observe_period("first policy")
        self.set_traffic(np.array([1.3, 0.7])[np.arange(topology.site_count) % 2])
        await self.observe_period("shift")
        outage = injector.inject_fault("pause_process", NodeId(Role.CONTROLLER, 0), 5 * CYCLE_S)
        outage = asyncio.create_task(outage)
        routers = np.flatnonzero(topology.site_router_count[topology.router_site] > 1)
        for name in ("kill_process", "wipe_store", "pause_process"):
            router = NodeId(Role.ROUTER, generator.randrange(topology.router_count))
            await injector.inject_fault(name, router, CYCLE_S / 2)
            await asyncio.sleep(CYCLE_S / 2)
        await self.observe_period("controller's outage")
        await outage
        router_name = topology.router_names[generator.choice(routers)]
        await operator.repeat_command("drain --router", router_name)
        await operator.repeat_command("freeze --slice", 1)
        await self.observe_period("drain and freeze")
        await provision.wait()
        for step in ("prepare", "commit", "finish"):
            await operator.repeat_command(f"migrate {step} --to", str(self._root / "second"))
        await self.observe_period("second policy")
        start_s = time.time()
        self._observer.cancel()
        self._process.kill()
        self._process.wait()
        await self.start_shadow()
        for node in self.record.polls:
            self.record.faults.append(Action("restart_shadow", node, start_s, time.time()))
        await self.observe_period("resumed after SIGKILL")
        await operator.repeat_command("unfreeze --slice", 1)
        await operator.repeat_command("undrain --router", router_name)
        await self.observe_period("undrain and unfreeze")


def check_periods(run, site_names):
    """Print the routers' and the report's figures of each period. Return whether all agree."""
    is_held, settings = True, run.directory.read_manifest().settings
    topology = read_network(run.directory.deployment_directory).topology
    order = [site_names.index(name) for name in topology.site_names]  # An import has its own order.
    print("| Period | Error of offered rates | Delivered, by polls | By the report |")
    for name, cycle, rate_gbps in run.periods:
        expected_gbps = rate_gbps[:, order][:, :, order]
        offered_gbps, delivered_gbps = np.zeros_like(expected_gbps), 0.0
        for router, site in enumerate(topology.router_site):
            calls = run.record.polls[NodeId(Role.ROUTER, router)]
            states = [c.reply for c in calls if c.reply and settings.get_cycle(c.sent_s) == cycle]
            offered_gbps[:, site] += np.mean([state.offered_gbps for state in states], axis=0)
            delivered_gbps += np.mean([state.delivered_gbps for state in states])
        error = np.abs(offered_gbps - expected_gbps).sum() / expected_gbps.sum()
        command = [*GELTRUN, "report", run.directory.root, f"--cycle={cycle}"]
        lines = subprocess.check_output(command, text=True).splitlines()
        line = next(line for line in lines if line.startswith("delivered of offered"))
        reported, polled = float(line.split()[3][:-1]) / 100, delivered_gbps / expected_gbps.sum()
        print(f"| {name} | {error:.3%} | {polled:.2%} | {reported:.2%} |")
        is_held &= error <= MAX_RATE_ERROR and abs(reported - polled) <= MAX_REPORT_ERROR
    return is_held


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1301)
    parser.add_argument("--routers", type=int, default=24)
    arguments = parser.parse_args()
    root, exporter = arguments.output_directory.resolve(), Exporter({})
    scenario = build_scenario(arguments.seed, 1, 300.0, arguments.routers)
    scenario = add_tags(replace(scenario, faults=()))
    write_scenario(scenario, root / "scenario")
    write_policies(scenario, root / "first.toml", root / "second.toml")
    run = ShadowRun(root, scenario, exporter)
    run.set_traffic(np.ones(scenario.topology.site_count))
    with start_prometheus(root, exporter, scrape_interval_ms=1000) as prometheus:
        run.command += prometheus.list_shadow_options()
        time.sleep(HISTORY_S)
        try:
            asyncio.run(run.exercise_cluster(random.Random(arguments.seed)))
        finally:
            run.stop_shadow()
            save_record(run.directory, run.record)
    subprocess.run([*GELTRUN, "report", run.directory.root], check=True)
    is_held = check_periods(run, scenario.topology.site_names)
    return check_record(run.directory, run.record, has_logs=False) | (not is_held)


if __name__ == "__main__":
    sys.exit(main())
