"""Where the traffic goes in an audit's lowest cycles. See journal/losses-under-faults.md.

    python -m experiments.fault_losses OUTPUT_DIRECTORY/cluster

The directory is that of ``experiments.promise_audit --run``. Losses are in points of central.
"""

import argparse
import itertools
import pickle
from bisect import bisect_right
from collections import Counter
from functools import cache
from pathlib import Path

import numpy as np
from tabulate import tabulate

from experiments.promise_audit import RECORD_NAME
from geltrun.lab.evaluation.conditions import RunContext
from geltrun.lab.evaluation.network_state import Configuration, NetworkState
from geltrun.lab.evaluation.report import EvaluationOptions, _open_evaluation, compute_report
from geltrun.model.events import ForwardingChanged
from geltrun.model.scenario import FaultKind
from geltrun.model.traffic import Demands
from geltrun.ops.formats.scenario import read_scenario
from geltrun.solver.throughput import maximize_throughput
from geltrun.storage.deployment import read_deployment
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory

OPTIONS = EvaluationOptions(breakdown_cycle_count=0, worker_count=1)
CAUSES = "shares", "drain", "through killed", "through paused", "on dead link", "empty", "limits"


class FaultLosses:
    def __init__(self, directory):
        self.scenario = read_scenario(directory.scenario_directory)
        deployment = read_deployment(directory.deployment_directory)
        with _open_evaluation(directory, OPTIONS) as evaluation:
            history = evaluation.read_history(directory)
            self.context = RunContext.from_history(history, deployment.share)
        self.commands = pickle.loads((directory.root / RECORD_NAME).read_bytes()).commands
        logs = (read_events(directory.get_event_log_path(f"router-{s}")) for s in history.states)
        self.changes = [[e for e in log if isinstance(e, ForwardingChanged)] for log in logs]
        self.solve_slices = cache(self._solve_slices)

    def compute_cycle_losses(self, cycle):
        start_s, end_s = map(self.context.settings.get_cycle_start, (cycle, cycle + 1))
        times_s = {e.time_s for log in self.changes for e in log if start_s < e.time_s < end_s}
        times_s.update(self.context.list_change_times(start_s, end_s), [end_s])
        loss_gbps = Counter()
        for since_s, until_s in itertools.pairwise(sorted(times_s)):
            for cause, gbps in self._compute_losses(cycle, since_s).items():
                loss_gbps[cause] += gbps * (until_s - since_s) / (end_s - start_s)
        return loss_gbps

    def _compute_losses(self, cycle, time_s):
        """Return the Gbps by which each cause keeps the network below the optimum at one time."""
        context, topology = self.context, self.scenario.topology
        conditions = context.compute_conditions(time_s)
        capacity_gbps = conditions.capacity_gbps
        drains = [c for c in self.commands if c.name.endswith("drain") and c.start_s <= time_s]
        drained_links = [command.target for command in drains[-1:] if command.name == "drain"]
        drained_gbps = topology.compute_arc_capacity() - topology.compute_arc_capacity(
            drained_links
        )
        optimum, in_shares = self.solve_slices(cycle, tuple(capacity_gbps))
        _, undrained = self.solve_slices(cycle, tuple((capacity_gbps - drained_gbps).clip(0)))
        states = [
            log[bisect_right(log, time_s, key=lambda e: e.time_s) - 1] for log in self.changes
        ]
        offered_gbps = self.scenario.traffic.get_demands(cycle).to_dense(topology.site_count)
        is_connected = np.bincount(topology.arc_tail, capacity_gbps) > 0
        offered_gbps *= np.outer(is_connected, is_connected)
        tables = [state.policies for state in states]
        traffic = self.scenario.traffic
        demands = traffic.build_demands(offered_gbps[traffic.source, traffic.target])
        configuration = Configuration(tables, context.share, context.share)
        network_state = NetworkState(context, conditions, demands, configuration)
        rates = network_state.advance_time(1, 1e-6)
        kinds = {fault.kind for fault in context.faults if fault.covers_time(time_s)}
        drop_cause = "through killed" if conditions.is_down.any() else "on dead link"
        drop_cause = "through paused" if FaultKind.ROUTER_PAUSE in kinds else drop_cause
        empty_gbps = offered_gbps[[len(table.endpoint) == 0 for table in tables]].sum()
        return {
            "optimum": optimum,
            "shares": optimum - in_shares,
            "drain": in_shares - undrained,
            drop_cause: rates.admitted - rates.delivered,
            "empty": empty_gbps,
            "limits": undrained - rates.admitted - empty_gbps,
        }

    def _solve_slices(self, cycle, capacity_gbps):
        """Return the optimum of the whole network, and the sum of the slices' in their shares."""
        demands, network = self.scenario.traffic.get_demands(cycle), self.context.network

        def solve_optimum(share, is_selected):
            own = Demands(demands.source, demands.target, demands.rate_gbps * is_selected)
            budget_gbps = share * np.array(capacity_gbps)
            return maximize_throughput(network.topology, budget_gbps, own).upper_bound_gbps

        pair_slice, shares = network.router_slice[demands.source], enumerate(self.context.share)
        return solve_optimum(1, True), sum(solve_optimum(s, pair_slice == i) for i, s in shares)


def main(argv=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=Path)
    parser.add_argument("--below", type=float, default=0.96, help="fraction of central")
    arguments = parser.parse_args(argv)
    directory = RunDirectory(arguments.cluster_directory)
    losses, rows = FaultLosses(directory), []
    for cycle in compute_report(directory, False, OPTIONS).cycles:
        if cycle.are_controllers_up and cycle.throughput_vs_central < arguments.below:
            loss_gbps = losses.compute_cycle_losses(cycle.cycle)
            gbps = [cycle.delivered_gbps, *(loss_gbps[key] for key in ("optimum", *CAUSES))]
            rows.append([cycle.cycle, *(100 * each / cycle.central_gbps for each in gbps)])
    print(tabulate(rows, ["cycle", "delivered", "optimum", *CAUSES], "github", floatfmt=".1f"))


if __name__ == "__main__":
    main()
