"""Replays a run's rollouts through in-memory forwarders, with and without the ordering rules.

    uv run python -m experiments.flow_ordering OUTPUT_DIRECTORY

The run must have no faults. See journal/data-plane.md.
"""

import argparse
import math
from pathlib import Path

import numpy as np
from tabulate import tabulate

from geltrun.lab.dataplane.forwarder import Forwarder
from geltrun.model.events import ForwardingChanged, PlanAcknowledged, PlanSent
from geltrun.model.settings import Mode
from geltrun.ops.formats.scenario import read_scenario
from geltrun.storage.deployment import read_deployment
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory
from tests.router.fluid_network import FluidNetwork

CYCLE_COUNT = 3


class UnorderedForwarder(Forwarder):
    def _find_current_flows(self, flows, port):
        return np.ones(len(port), bool)


class GenerationOnlyForwarder(Forwarder):
    def merge_vector_clock(self, generation):
        pass


def list_inputs(directory):
    """Return (time, site, event or cycle index) in time order."""
    settings = directory.read_manifest().settings
    inputs = [(settings.get_cycle_start(cycle), None, cycle) for cycle in range(CYCLE_COUNT)]
    for path in directory.log_directory.glob("*er-*.events"):
        events = read_events(path, [ForwardingChanged, PlanSent, PlanAcknowledged])
        inputs += [(event.time_s, int(path.stem.split("-")[1]), event) for event in events]
    inputs.sort(key=lambda entry: entry[0])
    return [entry for entry in inputs if entry[0] < settings.get_cycle_start(CYCLE_COUNT)]


def replay_inputs(network, scenario, inputs):
    cycle, policies, generations, acknowledged, clocks = 0, {}, {}, {}, {}
    for time_s, site, event in inputs:
        network.run_for(time_s - inputs[0][0] - network.now_s)
        changed_sites = []
        if isinstance(event, PlanSent):
            clocks[event.headend, event.version] = dict(acknowledged)
        elif isinstance(event, PlanAcknowledged):
            acknowledged[event.headend] = generations[event.headend, event.version]
        elif isinstance(event, ForwardingChanged):
            forwarder = network.forwarders[site]
            network.merge_generations(site, clocks.get((site, event.version), {}))
            generations.setdefault((site, event.version), forwarder.generation + 1)
            policies[site], changed_sites = event.policies, [site]
        else:
            cycle, changed_sites = event, policies
        for headend in changed_sites:
            offered_gbps = scenario.get_offered_rates(headend, cycle)
            forwarder = network.forwarders[headend]
            forwarder.set_ingress(policies[headend], offered_gbps, math.inf, network.now_s)
    network.run_for(60)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    directory = RunDirectory(parser.parse_args().output_directory)
    scenario, inputs = read_scenario(directory.scenario_directory), list_inputs(directory)
    deployment, topology = read_deployment(directory.deployment_directory), scenario.topology
    site_slice = deployment.network.router_slice.tolist()
    cycle_s = directory.read_manifest().settings.cycle_s
    rows = []
    for max_delay_s in (0.001, 2.0):
        for forwarder_type in (UnorderedForwarder, GenerationOnlyForwarder, Forwarder):
            network = FluidNetwork(
                topology, site_slice, forwarder_type, mode=Mode.LP, cycle_s=cycle_s
            )
            delay_s = np.random.default_rng(101).uniform(0, max_delay_s, topology.arc_count)
            channels = zip(topology.arc_tail, topology.arc_head, strict=True)
            network.delay_s = dict(zip(channels, delay_s, strict=True))
            replay_inputs(network, scenario, inputs)
            peak, over_share_count = 0.0, 0
            for forwarder, readings in zip(network.forwarders, network.readings, strict=True):
                load = np.array([each.slice_load_gbps / each.capacity_gbps for each in readings])
                peak = max(peak, load.sum(axis=1).max())
                is_over = load > deployment.share[:, forwarder.outgoing_arc] + 1e-9
                over_share_count += is_over.any(axis=(1, 2)).sum()
            rows.append([max_delay_s, forwarder_type.__name__, peak, over_share_count])
    print(
        tabulate(rows, ["max delay (s)", "design", "worst link", "readings over a share"], "github")
    )


if __name__ == "__main__":
    main()
