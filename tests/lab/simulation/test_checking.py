import math
import re
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from checking.contended_network import AdversarialPlanner
from checking.dynamic_shares import DynamicShareSchedule
from checking.exploration import Bounds, explore_executions
from checking.fuzzing import FaultSchedule
from checking.invariants import CheckedCluster, InvariantError
from checking.machine_faults import MachineSchedule
from checking.operator import MigrationSchedule
from geltrun.cli.exit_status import ExitStatus
from geltrun.cli.main import main
from geltrun.controller.core import Controller
from geltrun.model.events import FaultChanged, ForwardingChanged
from geltrun.model.node import Role
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import write_deployment
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.run_directory import RunDirectory, RunManifest
from tests.lab.simulation import planted_bugs
from tests.router.shares.planted_bugs import FIRST_SEEDS, SHARE_BUGS

# These schedules offer saturating traffic and run every slice, as `geltrun verify` requires.
COMPLETE_SEEDS = range(0, 1000, 10)


pytestmark = pytest.mark.usefixtures("silence_logging")


class ConstantPlanner(AdversarialPlanner):
    def compute_routings(self, estimate, *arguments):
        return super().compute_routings(replace(estimate, cycle=0), *arguments)


class PartialRolloutSchedule(FaultSchedule):
    """One router misses the last rollout, so that its lease ends a cycle before the others'."""

    def run(self):
        def set_paused(is_paused):
            for process in self._list_controllers():
                self.cluster.set_process_paused(process, is_paused)

        def block_router():
            router = self._generator.choice(self._list_router_machines(0))
            channels = [(each, router) for each in self._list_controller_machines(0)]
            call_at(125, self._block_channels(0, channels))

        if "partial_rollout" in self._kinds:
            call_at, self.environment.last_fault_end_s = self.cluster.scheduler.call_at, 125
            self.cluster._build_controller = partial(Controller, planner=ConstantPlanner(0))
            call_at(19.99, block_router)
            call_at(20.9, lambda: set_paused(True))
            call_at(125, lambda: set_paused(False))
        return super().run()


def find_broken_invariant(seed, build_schedule=FaultSchedule, kinds=()):
    try:
        build_schedule(seed, kinds=kinds).run()
    except InvariantError as error:
        return error.invariant
    return None


def run_unchecked(seed, kinds):
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(CheckedCluster, "_check_invariant", lambda *_: None)
        monkeypatch.setattr(CheckedCluster, "_check_state", lambda _: None)
        schedule = PartialRolloutSchedule(seed, kinds=kinds)
        schedule.run()
    return schedule.cluster


def has_observable_overload(seed, kinds):
    """Return whether, in true time, a link is overloaded for longer than two clocks can differ.

    A broken share may overload no link, and the nodes' timestamps cannot show a shorter overlap.
    """
    cluster, loads_gbps = run_unchecked(seed, kinds), {}
    topology = cluster.scenario.topology
    capacity_gbps, offered_gbps = topology.compute_arc_capacity(), np.full(topology.site_count, 1e3)
    since_s = np.full(topology.arc_count, math.inf)
    for time_s, writer, event in cluster.history:
        if time_s - since_s.min() > 2 * cluster.settings.clock_error_s:
            return True
        if isinstance(event, ForwardingChanged):
            flow_gbps = event.policies.compute_path_flow(offered_gbps)
            loads_gbps[writer] = event.policies.paths.compute_arc_load(
                flow_gbps, topology.arc_count
            )
        elif isinstance(event, FaultChanged) and event.kind.role is Role.ROUTER:
            loads_gbps.pop(f"router-{event.target}", None)
        is_overloaded = sum(loads_gbps.values()) > capacity_gbps
        since_s = np.where(is_overloaded, np.minimum(since_s, time_s), math.inf)
    return False


def write_unchecked_run(seed, kinds, root):
    cluster, directory = run_unchecked(seed, kinds), RunDirectory(root)
    write_scenario(cluster.scenario, directory.scenario_directory)
    write_deployment(cluster.deployment, directory.deployment_directory)
    directory.write_manifest(RunManifest(cluster.settings, cluster.get_cycle(), is_simulated=True))
    writers = {writer for _, writer, _ in cluster.history}
    logs = {writer: EventLogWriter(directory.get_event_log_path(writer)) for writer in writers}
    for _, writer, event in cluster.history:
        logs[writer].append(event)
    return root


def list_violated_promises(root, capsys):
    assert main(["verify", str(root)]) in (ExitStatus.SUCCESS, ExitStatus.PROMISE_VIOLATED)
    return re.findall(r"^(\w+) +violated", capsys.readouterr().out, re.MULTILINE)


@pytest.mark.parametrize("first_seed", [0, 40, 80])
def test_random_fault_schedules_keep_every_invariant(first_seed):
    seeds = range(first_seed, first_seed + 40)
    assert {seed: name for seed in seeds if (name := find_broken_invariant(seed))} == {}


def test_machine_faults_meet_every_deadline():
    schedules = [MachineSchedule(seed) for seed in range(1, 7)]
    for schedule in schedules:
        schedule.run()
    assert sum(schedule.liveness.count_checks()["progress"] for schedule in schedules) > 20


def test_a_seed_replays_its_schedule():
    first, second = FaultSchedule(7), FaultSchedule(7)
    assert first.run() == second.run()
    histories = [re.sub("wall_s=.*", "", s.cluster.format_history()) for s in (first, second)]
    assert histories[0] == histories[1]
    assert "PlanAcknowledged" in histories[0]


def test_every_single_fault_of_two_routers_and_two_cycles_is_survived():
    executions = list(explore_executions(Bounds(router_count=2, cycle_count=2, fault_count=1)))
    assert len(set(executions)) == len(executions) > 200


@pytest.mark.parametrize("plant_bug", planted_bugs.BROKEN_INVARIANTS)
def test_random_schedules_detect_a_planted_bug(monkeypatch, plant_bug):
    plant_bug(monkeypatch)
    invariant, *kinds = planted_bugs.BROKEN_INVARIANTS[plant_bug]
    seed = next(s for s in range(0, 2500, 5) if find_broken_invariant(s, kinds=kinds) == invariant)
    monkeypatch.undo()
    assert find_broken_invariant(seed, kinds=kinds) is None


def test_random_schedules_detect_a_migration_that_cannot_finish(monkeypatch):
    planted_bugs.report_foreign_lease_forever(monkeypatch)
    assert "completion" in (find_broken_invariant(seed, MigrationSchedule) for seed in range(20))


@pytest.mark.parametrize(
    "plant_bug", [planted_bugs.acknowledge_before_fsync, planted_bugs.omit_shrink_phase]
)
def test_exploration_detects_a_planted_bug(monkeypatch, plant_bug):
    plant_bug(monkeypatch)
    with pytest.raises(InvariantError, match=planted_bugs.BROKEN_INVARIANTS[plant_bug][0]):
        list(explore_executions(Bounds(router_count=2, cycle_count=2, fault_count=1)))


@pytest.mark.parametrize(
    ("plant_bug", "promise"),
    [
        (planted_bugs.acknowledge_before_fsync, "durability"),
        (planted_bugs.omit_shrink_phase, "overload"),
        (planted_bugs.omit_bridge, "overload"),
        (planted_bugs.omit_bridge, "fallback"),
        (planted_bugs.omit_fencing, "durability"),
    ],
)
def test_verify_detects_a_planted_bug(monkeypatch, tmp_path, capsys, plant_bug, promise):
    plant_bug(monkeypatch)
    invariant, *kinds = planted_bugs.BROKEN_INVARIANTS[plant_bug]
    if (plant_bug, promise) == (planted_bugs.omit_bridge, "overload"):
        kinds = ["partial_rollout"]

    def is_promise_broken(seed):
        if promise == "overload":
            return has_observable_overload(seed, kinds)
        return find_broken_invariant(seed, kinds=kinds) == invariant

    seed = next(filter(is_promise_broken, COMPLETE_SEEDS))
    faulty_run = write_unchecked_run(seed, kinds, tmp_path / "faulty")
    monkeypatch.undo()
    correct_run = write_unchecked_run(seed, kinds, tmp_path / "correct")
    assert promise in list_violated_promises(faulty_run, capsys)
    assert set(list_violated_promises(correct_run, capsys)) <= {"throughput"}


@pytest.mark.parametrize("seed", range(4))
def test_dynamic_shares_keep_every_invariant(seed):
    DynamicShareSchedule(seed).run()


class ShareFaultSchedule(DynamicShareSchedule):
    """Only the share protocol's own faults, and no recovery."""

    def run(self):
        self.environment.is_healed, self._fault_cycle_count = True, 4
        for kind, start_fault in self._list_faults().items():
            if kind.startswith(("share_", "relay_")):
                self.schedule_fault(kind, start_fault)
        self.cluster.start_nodes()
        self.cluster.run_until(self.cluster.settings.get_cycle_start(5))


@pytest.mark.parametrize("seed", [4, 9, 11, 17, 25, 27, 48])
def test_a_restart_among_lost_share_messages_keeps_every_invariant(seed):
    """The search for planted bugs skips a schedule that violates only the ``floor`` invariant."""
    ShareFaultSchedule(seed).run()


@pytest.mark.parametrize("plant_bug", SHARE_BUGS)
def test_random_schedules_detect_a_bug_in_the_share_protocol(monkeypatch, plant_bug):
    plant_bug(monkeypatch)
    seeds = (
        s
        for s in range(FIRST_SEEDS.get(plant_bug, 0), 300)
        if find_broken_invariant(s, ShareFaultSchedule) in ("division", "capacity")
    )
    seed = next(seeds)
    monkeypatch.undo()
    assert find_broken_invariant(seed, ShareFaultSchedule) is None
