from dataclasses import replace

import numpy as np
import pytest

from checking import operator
from checking.containment import ContainmentChecker
from checking.contended_network import build_contended_network
from checking.invariants import InvariantError
from checking.liveness import LivenessChecker
from geltrun.model.deployment import Network
from geltrun.model.errors import InputError
from geltrun.model.events import MigrationStepApplied
from geltrun.model.intent import DEPLOYMENT_KEY, IntentRecord, Version
from geltrun.model.messages import Fence, Refusal
from geltrun.model.migration import (
    LoadedDeployments,
    Step,
    check_compatible,
    extend_slices,
    merge_topologies,
)
from geltrun.model.settings import ClusterSettings
from geltrun.ops.history.migrations import apply_capacity_changes, find_capacity_changes
from geltrun.ops.history.node_logs import NodeLog, NodeLogs
from geltrun.ops.operations import ballot, commands
from geltrun.ops.operations.circuits import add_circuit, set_capacity
from geltrun.router import migration
from geltrun.router.core import Router, build_initial_record
from tests.topologies import build_topology

LINKS = [(0, 1, 100, 1), (1, 2, 100, 1)]


pytestmark = pytest.mark.usefixtures("silence_logging")


def run_schedules(schedule_type=operator.OperatorSchedule):
    """Return each schedule's cycles to recovery, or raise ``InvariantError``."""
    return [schedule_type(seed).run() for seed in range(1, 30)]


def build_network(links, site_slice=(0, 1, 1)):
    return Network(build_topology(links), 2, np.array(site_slice), 8, 8)


def test_commands_in_any_permitted_order_are_safe_under_faults():
    assert np.median(run_schedules()) == 1


def test_many_migration_steps_complete_safely_under_short_faults():
    schedules = [operator.MigrationSchedule(seed) for seed in range(1, 16)]
    assert np.median([schedule.run() for schedule in schedules]) == 1
    logged = [event for schedule in schedules for *_, event in schedule.cluster.history]
    assert sum(isinstance(event, MigrationStepApplied) for event in logged) > 200


@pytest.mark.parametrize(
    ("module", "name", "replacement"),
    [
        (ballot, "check_step", lambda *_: None),
        (ballot, "find_bounding_id", lambda _: None),
        (migration, "compute_usable_share", lambda config: config.share),
        (migration, "compute_safe_allowance", lambda config: config.safe_routing.allowance),
    ],
)
def test_each_rule_of_a_migration_is_needed(monkeypatch, module, name, replacement):
    monkeypatch.setattr(module, name, replacement)
    for checker in ContainmentChecker, LivenessChecker:  # An outage can precede the overload.
        monkeypatch.setattr(checker, "check_state", lambda _: None)
    with pytest.raises(InvariantError, match=r"capacity|policer"):
        run_schedules(operator.MigrationSchedule)


def test_command_that_no_router_stores_is_found_lost(monkeypatch):
    def confirm_at_once(*_):
        yield from ()

    monkeypatch.setattr(commands, "write_flags", confirm_at_once)
    with pytest.raises(InvariantError, match="confirmed"):
        run_schedules()


@pytest.mark.parametrize(
    ("selection", "step"),
    [
        (LoadedDeployments("old"), Step.COMMIT),
        (LoadedDeployments("old", "new", is_prepared=True), Step.FINISH),
        (LoadedDeployments("old", "third", is_prepared=True), Step.PREPARE),
        (LoadedDeployments("old", "new"), Step.COMMIT),
    ],
)
def test_router_refuses_a_step_out_of_order(selection, step):
    with pytest.raises(InputError, match=f"cannot {step}"):
        selection.apply_step(step, "new")


def test_fence_is_refused_if_the_router_migrates_during_its_write():
    config = build_contended_network(2, is_saturated=True)[1].build_router_config(2)
    record, logged = build_initial_record(config), []
    new = replace(config, deployment_id="new", other=config)
    router = Router(config, ClusterSettings(), record, logged.append, 0.0, 1, True, lambda _: new)
    fence = Fence(
        config.deployment_id, 0, headend=2, election_id=7, previous_election_id=0, request_id=1
    )
    pending = router.begin_request(fence, 1.0)
    selections = (LoadedDeployments("new", config.deployment_id),)
    router.receive_advertisements([IntentRecord(DEPLOYMENT_KEY, Version(), False, selections)], 2.0)
    reply = router.finish_request(pending, True, 3.0)
    assert (reply.refusal, reply.routing) == (Refusal.FOREIGN, None)


def test_networks_must_agree_on_indexes_and_slices():
    network = build_network(LINKS)
    for target, message in (
        (build_network(LINKS[::-1]), "row 0 is link 0 between 's0' and 's1' in one"),
        (build_network(LINKS, (0, 0, 1)), "moves from slice 1 to 0"),
        (replace(network, slice_count=3), "slice_count is 3"),
    ):
        with pytest.raises(InputError, match=message):
            check_compatible(network, target)


def test_row_cannot_pass_to_another_circuit_between_the_same_sites():
    network = build_network(LINKS)
    first, second = (
        replace(network, topology=add_circuit(network.topology, name, ["s0", "s1"], 1, 100))
        for name in ("X-1", "X-2")
    )
    with pytest.raises(InputError, match=r"row 2 is circuit X-1 .* circuit X-2"):
        check_compatible(first, second)


def test_added_site_joins_the_slice_of_its_largest_bundle():
    topology = build_topology([*LINKS, (3, 2, 100, 1), (3, 0, 400, 1)])
    assert extend_slices(build_network(LINKS), topology) == (0, 1, 1, 0)


def test_evaluation_follows_the_capacity_of_a_resized_link():
    old = build_topology(LINKS)
    topologies = {"old": old, "new": set_capacity(set_capacity(old, "0", 400), "1", 10)}
    steps = [(1.0, "old", "new"), (2.0, "new", "old"), (3.0, "new")]
    logs = NodeLogs({"router-1": NodeLog([MigrationStepApplied(*step) for step in steps])})
    merged = merge_topologies(*topologies.values())
    changes = find_capacity_changes(topologies, merged, logs)
    assert [
        apply_capacity_changes(merged, changes, time_s).link_capacity_gbps.tolist()
        for time_s in (0.0, 1.0, 2.0, 3.0)
    ] == [[100, 100], [400, 100], [400, 100], [400, 10]]


def test_evaluation_follows_the_latency_of_a_rerouted_link():
    old = build_topology([(0, 1, 100, 2), (1, 2, 100, 9)])
    topologies = {"old": old, "new": replace(old, link_latency_ms=np.array([30.0, 4.0]))}
    steps = [(1.0, "old", "new"), (3.0, "new")]
    logs = NodeLogs({"router-1": NodeLog([MigrationStepApplied(*step) for step in steps])})
    merged = merge_topologies(*topologies.values())
    changes = find_capacity_changes(topologies, merged, logs)
    assert [
        apply_capacity_changes(merged, changes, time_s).link_latency_ms.tolist()
        for time_s in (0.0, 1.0, 3.0)
    ] == [[2, 9], [2, 4], [30, 4]]
