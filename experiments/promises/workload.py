"""The audit's scenario and its two deployments."""

import subprocess
from dataclasses import replace

import numpy as np

from experiments.promises.commands import GELTRUN
from experiments.promises.policies import add_tags, write_policies
from geltrun.lab.generator.classes import assign_classes
from geltrun.lab.generator.dynamics import add_shift
from geltrun.lab.generator.network import NetworkShape
from geltrun.lab.generator.presets import Preset, generate_scenario
from geltrun.model.scenario import Fault, FaultKind
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import read_network

SHAPE = NetworkShape(site_count=20, bundle_count=44, link_count=150, mean_utilization=0.7)
PRESET = Preset(SHAPE, max_pair_count=20 * 19, peak_gbps=26e3, slice_count=4)
SHIFT_FACTOR = np.array([1.3, 0.7, 1.3, 0.7])  # [slice]
SHIFT_PERIOD_S = 120


def add_workload_arguments(parser):
    parser.add_argument(
        "--routers", type=int, help=f"on {SHAPE.site_count} sites (default: one each)"
    )
    parser.add_argument("--policy", action="store_true", help="each deployment has its own")


def build_scenario(seed, cycle_count, cycle_s, router_count=None):
    """Return peak traffic with the faults that only the supervisor or a replayer can inject."""
    preset = replace(PRESET, router_count=router_count)
    scenario = assign_classes(generate_scenario(preset, seed, cycle_count, hold_peak=True))
    topology, router = scenario.topology, seed % scenario.topology.router_count
    is_cut = (topology.link_source == router) | (topology.link_target == router)
    faults = [
        Fault(FaultKind.CONTROLLER_PARTITION, 0, 4, 10),
        Fault(FaultKind.CONTROLLER_ROGUE, 1, 3, 6),
        Fault(FaultKind.SHARE_OUTAGE, 2, 16, 21),
        Fault(FaultKind.CLOCK_STEP, (router + 1) % topology.router_count, 2, 20, step_s=-3600.0),
        Fault(FaultKind.CLOCK_STEP, (router + 2) % topology.router_count, 5, 18, step_s=20.0),
        Fault(FaultKind.LINK_DOWN, int(np.argmin(is_cut)), 8, 12),
        *(Fault(FaultKind.LINK_DOWN, int(link), 14, 16) for link in np.flatnonzero(is_cut)),
    ]
    traffic = replace(scenario.traffic, interval_s=cycle_s)
    return replace(scenario, traffic=traffic, faults=tuple(faults))


def write_workload(scenario, directory, program=GELTRUN, has_shifts=True, has_policy=False):
    """Write ``scenario`` with shifts between slices, ``deployment``, and ``shifted-deployment``."""

    def provision_scenario(scenario, name, *options):
        write_scenario(scenario, directory / "scenario")
        if has_policy:
            options += "--policy", directory / f"{name}.toml"
        command = [*program, "provision", directory / "scenario", directory / name, *options]
        subprocess.run([*command, "--workers", "1"], check=True, stdout=subprocess.DEVNULL)

    if has_policy:
        scenario = add_tags(scenario)
        write_policies(
            scenario, directory / "deployment.toml", directory / "shifted-deployment.toml"
        )
    provision_scenario(scenario, "deployment")
    router_slice = read_network(directory / "deployment").router_slice
    site_factor = np.empty(scenario.topology.site_count)
    site_factor[scenario.topology.router_site] = SHIFT_FACTOR[router_slice]
    history = scenario.history
    history = replace(history, rate_gbps=history.rate_gbps * site_factor[history.source])
    shifted = replace(scenario, history=history)
    provision_scenario(shifted, "shifted-deployment", "--from", directory / "deployment")
    if has_shifts:
        period_cycles = SHIFT_PERIOD_S / scenario.cycle_s
        scenario = add_shift(scenario, site_factor[scenario.traffic.source], period_cycles)
    write_scenario(scenario, directory / "scenario")
