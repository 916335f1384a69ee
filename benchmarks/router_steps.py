"""CPU time of a router core's steps, by what each step changed, in a simulation of one slice.

The other slices' routers run their share agents in between, so a step starts with cold caches.
"""

import argparse
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path
from unittest.mock import patch

import numpy as np
from tabulate import tabulate

from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.processes import RouterProcess
from geltrun.lab.simulation.scenario_faults import ScenarioFaults
from geltrun.model.events import Event, ForwardingChanged, PlanAccepted
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.ops.formats.scenario import read_scenario
from geltrun.router.sequencer import Sequencer
from geltrun.storage.deployment import read_deployment


class StepRecorder:
    def __init__(self) -> None:
        self.durations_s: dict[str, list[float]] = defaultdict(list)  # by kind of step
        self.table_count = 0
        self._event_counts: Counter[type] = Counter()  # of the current step
        self._duration_s = 0.0

    def record_event(self, event: Event) -> None:
        self._event_counts[type(event)] += 1
        self.table_count += isinstance(event, ForwardingChanged)

    def measure_call(self, function):
        def call_function(*arguments):
            started_s = time.thread_time()
            result = function(*arguments)
            self._duration_s += time.thread_time() - started_s
            return result

        return call_function

    def measure_steps(self, execute_step):
        def execute_measured_step(router: RouterProcess, step, now_s: float) -> float:
            self._event_counts.clear()
            self._duration_s, shares = 0.0, router.core.shares
            deadline_s = execute_step(router, self.measure_call(step), now_s)
            if self._event_counts[PlanAccepted]:
                kind = "installs a plan"
            elif self._event_counts[ForwardingChanged]:
                kind = "changes the policies"
            elif router.core.shares is not shares:
                kind = "changes only the shares"
            else:
                kind = "other"
            self.durations_s[kind].append(self._duration_s)
            return deadline_s

        return execute_measured_step


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_directory", type=Path)
    parser.add_argument("deployment_directory", type=Path)
    parser.add_argument("--cycles", type=int, default=2)
    parser.add_argument("--cycle-seconds", type=float, default=15.0)
    parser.add_argument("--slice", type=int, default=0)
    arguments = parser.parse_args(argv)
    scenario, recorder = read_scenario(arguments.scenario_directory), StepRecorder()
    settings = ClusterSettings(interval_s=scenario.cycle_s, share_mode=ShareMode.DYNAMIC)
    settings = settings.replace_cycle(arguments.cycle_seconds)
    cluster = SimulatedCluster(
        scenario,
        read_deployment(arguments.deployment_directory),
        settings,
        [arguments.slice],
        lambda writer: recorder.record_event,
        has_share_agents=True,
    )
    ScenarioFaults(cluster).schedule_faults()
    cluster.start_nodes()
    with (
        patch.object(
            RouterProcess, "_execute_step", recorder.measure_steps(RouterProcess._execute_step)
        ),
        patch.object(Sequencer, "observe_clock", recorder.measure_call(Sequencer.observe_clock)),
        patch.object(Sequencer, "advance", recorder.measure_call(Sequencer.advance)),
    ):
        cluster.scheduler.run_until(settings.get_cycle_start(arguments.cycles))
    divisor = len(cluster.routers) * arguments.cycles
    rows = [
        (kind, len(each_s) / divisor, 1e3 * np.median(each_s), 1e3 * sum(each_s) / divisor)
        for kind, each_s in sorted(recorder.durations_s.items())
    ]
    headers = "step", "per router and cycle", "median ms", "ms per router and cycle"
    print(tabulate(rows, headers, "github", floatfmt=".2f"))
    print(f"\ntables per router and cycle: {recorder.table_count / divisor:.1f}")


if __name__ == "__main__":
    main()
