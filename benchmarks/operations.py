"""Time the operator's commands on a cluster of processes, and measure what each one costs."""

import argparse
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from tabulate import tabulate

from benchmarks.commands import GELTRUN
from benchmarks.logged_policies import get_router_rates
from benchmarks.workloads import find_site_slices
from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.arrays import FloatArray
from geltrun.model.events import ForwardingChanged, LinkLoadChanged, RolloutFinished
from geltrun.model.scenario import Scenario
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import write_deployment
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment

FIRST_CYCLE = 2
SAMPLES_PER_CYCLE = 1000


def prepare_inputs(preset: str, seed: int, load: float, root: Path) -> Scenario:
    """Write constant peak traffic, a deployment from the history, and one from recent traffic."""
    generated = generate_scenario(preset, seed, load=load)
    traffic, topology, slice_count = generated.traffic, generated.topology, generated.slice_count
    rate_gbps = np.tile(traffic.rate_gbps[traffic.rate_gbps.sum(axis=1).argmax()], (20, 1))
    peak = TrafficSeries(traffic.source, traffic.target, rate_gbps, 0.0, traffic.interval_s)
    scenario = Scenario(topology, peak, generated.history, slice_count)
    write_scenario(scenario, root / "scenario")
    site_slice = None
    for name, history in (("old", generated.history), ("new", traffic)):
        settings = ProvisionSettings(slice_count, site_slice=site_slice, worker_count=4)
        deployment = provision_deployment(topology, history, settings)
        write_deployment(deployment, root / name)
        site_slice = tuple(find_site_slices(deployment.network).tolist())
    return scenario


def list_commands(scenario: Scenario) -> list[str]:
    topology = scenario.topology
    degree = np.bincount(topology.arc_tail)
    router = np.argsort(degree)[len(degree) // 2]
    site = topology.site_names[topology.router_site[router]]
    ends = " ".join(topology.router_names[each] for each in (router, np.argmin(degree)))
    return [
        "migrate status out",
        "drain out --link 0 --dry-run",
        "drain out --link 0",
        "undrain out --link 0",
        f"drain out --site {site} --force",
        f"undrain out --site {site}",
        "freeze out --slice 0",
        "unfreeze out --slice 0",
        # A deployment from before a change of a circuit is refused.
        *(f"migrate {step} out --to new" for step in ("prepare", "commit", "finish")),
        f"circuit add out NEW-1 {ends} --capacity-gbps 400 --latency-ms 20",
        "circuit resize out NEW-1 --capacity-gbps 100",
        "circuit retire out NEW-1",
    ]


def sample_admitted(scenario: Scenario, directory: RunDirectory, time_s: FloatArray) -> FloatArray:
    """Return the fraction of offered traffic that the headends admit at each time."""
    admitted_gbps = np.zeros(time_s.shape)
    for site in range(scenario.topology.router_count):
        path = directory.get_event_log_path(f"router-{site}")
        changes = list(read_events(path, [ForwardingChanged]))
        offered_gbps = get_router_rates(scenario, site, 0.0)
        rates = np.array([each.policies.compute_path_flow(offered_gbps).sum() for each in changes])
        admitted_gbps += rates[np.searchsorted([each.time_s for each in changes], time_s) - 1]
    return admitted_gbps / scenario.traffic.rate_gbps[0].sum()


def describe_links(scenario: Scenario, directory: RunDirectory) -> str:
    utilization = drop_gbps = 0.0
    for site in range(scenario.topology.router_count):
        for each in read_events(directory.get_event_log_path(f"router-{site}"), [LinkLoadChanged]):
            capacity_gbps = np.where(each.capacity_gbps > 0, each.capacity_gbps, np.inf)
            utilization = (each.slice_load_gbps.sum(0) / capacity_gbps).max(initial=utilization)
            drop_gbps = each.policer_drop_gbps.max(initial=drop_gbps)
    return f"Worst link {utilization:.2%}; largest policer drop {drop_gbps:g} Gbps."


def has_planned(directory: RunDirectory) -> bool:
    path = directory.get_event_log_path("controller-0")
    return bool(list(read_events(path, [RolloutFinished])))


def run_commands(scenario: Scenario, root: Path, cycle_s: float) -> None:
    """Start each command a quarter into a cycle, and observe the cycle's time that follows."""
    commands, directory, rows, started_s = (
        list_commands(scenario),
        RunDirectory(root / "out"),
        [],
        [],
    )
    options = f"--cycles {FIRST_CYCLE + len(commands) + 1} --cycle-seconds {cycle_s}"
    run_command = [*GELTRUN, *f"run scenario --deployment old --output out {options}".split()]
    with subprocess.Popen(run_command, cwd=root, stdout=sys.stderr) as cluster:
        while not has_planned(directory) and cluster.poll() is None:
            time.sleep(0.1)
        settings = directory.read_manifest().settings
        for cycle, command in enumerate(commands, FIRST_CYCLE):
            time.sleep(max(settings.get_cycle_start(cycle) + cycle_s / 4 - time.time(), 0))
            if cluster.poll() is not None:
                sys.exit(f"the run ended before `{command}`; raise --cycle-seconds")
            started_s.append(time.time())
            status = subprocess.call([*GELTRUN, *command.split()], cwd=root, stdout=sys.stderr)
            rows.append([command, status, time.time() - started_s[-1]])
    time_s = np.add.outer(started_s, np.linspace(0, cycle_s, SAMPLES_PER_CYCLE))
    for row, admitted in zip(rows, sample_admitted(scenario, directory, time_s), strict=True):
        row += [100 * admitted.mean(), 100 * admitted.min()]
    headers = "command", "exit status", "seconds", "mean admitted (%)", "least admitted (%)"
    print(tabulate(rows, headers, "github", floatfmt=".2f"))
    print(describe_links(scenario, directory))
    if failed_commands := [command for command, status, *_ in rows if status]:
        sys.exit(f"failed: {', '.join(failed_commands)}")


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="demo")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--load", type=float, default=1.0)
    parser.add_argument("--cycle-seconds", type=float, default=8.0)
    arguments = parser.parse_args(argv)
    with tempfile.TemporaryDirectory() as name:
        scenario = prepare_inputs(arguments.preset, arguments.seed, arguments.load, Path(name))
        run_commands(scenario, Path(name), arguments.cycle_seconds)


if __name__ == "__main__":
    main()
