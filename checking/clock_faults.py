"""Faults of a machine's clocks. A machine can hold several nodes, which then share its error.

Fewer than half of the routers have a wrong clock at any time: a majority would define the time.
"""

import random
from collections.abc import Callable
from functools import partial

from checking.clock_invariant import ClockChecker
from checking.invariants import CheckedCluster
from geltrun.lab.simulation.scheduler import Action
from geltrun.model.node import NodeId, Role

STEP_SCALES_S = (1.0, 5.0, 100.0, 1e4, 1e8)
OSCILLATOR_ERROR = 200e-6  # seconds per second, of both clocks
SLEW_RATES = (500e-6, 0.01, 0.083)  # of the wall clock, by a time daemon
DRIFT_INTERVAL_S = 1.0


class ClockFaults:
    """Each fault returns the action that ends it."""

    def __init__(
        self, cluster: CheckedCluster, generator: random.Random, draw_duration: Callable[[], float]
    ) -> None:
        self._draw_duration = draw_duration
        self._cluster = cluster
        self._generator = generator
        self._checker = ClockChecker(cluster)
        self._faulty_nodes = self._checker.faulty_nodes
        cluster.extra_checks.append(self._checker.check_state)

    def step_wall_clock(self) -> Action:
        """Half of the time the nodes also restart, and so begin on the wrong clock."""
        cluster, generator, nodes = self._cluster, self._generator, self._choose_nodes()
        step_s = generator.uniform(-1, 1) * generator.choice(STEP_SCALES_S)
        cluster.record_note(f"the wall clock steps by {step_s} s")
        restarts = generator.random() < 0.5
        for node in nodes:
            self._step_wall_clock(node, step_s)
            if restarts and (process := cluster.find_process(node)):
                cluster.crash_process(process)
        return partial(self._correct_wall_clocks, nodes)

    def start_drift(self) -> Action:
        """The oscillator runs at a wrong rate, or a time daemon slews the wall clock."""

        def advance_clocks() -> None:
            if nodes:
                self._cluster.scheduler.call_later(DRIFT_INTERVAL_S, advance_clocks)
                if abs(rate) == OSCILLATOR_ERROR:
                    self._checker.drift_s += OSCILLATOR_ERROR * DRIFT_INTERVAL_S
            for node in nodes:
                if abs(rate) == OSCILLATOR_ERROR and (process := self._cluster.find_process(node)):
                    process.boot_offset_s += rate * DRIFT_INTERVAL_S
                self._step_wall_clock(node, rate * DRIFT_INTERVAL_S)

        rate = self._generator.choice([-1, 1]) * self._generator.choice(
            [OSCILLATOR_ERROR, *SLEW_RATES]
        )
        nodes = self._choose_nodes()
        self._cluster.record_note(f"the clocks drift at the rate {rate:.0e}")
        advance_clocks()
        return partial(self._correct_wall_clocks, nodes)

    def suspend_machine(self) -> Action:
        """As under a hypervisor, no clock counts the time.

        The wall clock is set at the resume, or later by a time daemon. That happens no later than
        the moment at which most routers have lost their time source.
        """

        def set_paused(is_paused: bool) -> None:
            for process in processes:
                cluster.set_process_paused(process, is_paused)

        def resume_machine() -> None:
            for process in filter(lambda each: each.is_paused and each.is_alive, processes):
                # Another fault may have resumed it meanwhile, and no boot clock runs backwards.
                stop_s = cluster.scheduler.now_s - process._paused_at_s
                self._checker.record_change(process.node, was_stopped=True)
                process.boot_offset_s -= stop_s
                self._step_wall_clock(process.node, -stop_s)
            if self._checker.has_time_sources() and self._generator.random() < 0.5:
                cluster.extra_checks.append(set_clocks_without_time_sources)
                cluster.scheduler.call_later(self._draw_duration(), set_clocks)
            else:
                set_clocks()
            set_paused(False)

        def set_clocks() -> None:
            self._correct_wall_clocks(nodes)

        def set_clocks_without_time_sources() -> None:
            if nodes and not self._checker.has_time_sources():
                set_clocks()

        cluster, nodes = self._cluster, self._choose_nodes()
        processes = [p for p in map(cluster.find_process, nodes) if p and not p.is_paused]
        set_paused(True)
        return resume_machine

    def _step_wall_clock(self, node: NodeId, step_s: float) -> None:
        self._checker.record_change(node)
        self._cluster.step_wall_clock(node, step_s)

    def _choose_nodes(self) -> list[NodeId]:
        candidates = [node for node in self._cluster.machines if node not in self._faulty_nodes]
        self._generator.shuffle(candidates)
        router_count, nodes = self._cluster.scenario.topology.router_count, []
        for node in candidates[: self._generator.choice([1, 1, 2, 4])]:
            if 2 * sum(n.role is Role.ROUTER for n in {node, *self._faulty_nodes}) < router_count:
                self._faulty_nodes.add(node)
                nodes.append(node)
        self._cluster.record_note(f"clock fault of {', '.join(map(str, nodes))}")
        return nodes

    def _correct_wall_clocks(self, nodes: list[NodeId]) -> None:
        while nodes:
            self._faulty_nodes.remove(node := nodes.pop())
            self._cluster.record_note(f"the wall clock of {node} is correct")
            self._step_wall_clock(node, -self._cluster.machines[node].wall_clock_error_s)
