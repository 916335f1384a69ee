"""The checks on the logs of the real protocol, under random faults and on the nodes' own clocks."""

from collections import defaultdict
from dataclasses import replace

import pytest

from checking.fuzzing import FaultSchedule
from checking.invariants import CheckedCluster
from geltrun.controller import rollout
from geltrun.lab.verification.durability import check_durability
from geltrun.lab.verification.fallback import check_fallback
from geltrun.model.plan import NO_POLICIES, ForwardingKind
from geltrun.router.core import Router
from geltrun.router.forwarding import Forwarding
from geltrun.router.lease import RouterRecord
from geltrun.storage.run_directory import RunManifest
from tests.lab.simulation.planted_bugs import start_safe_after_disk_loss
from tests.recorded_runs import build_history_from_events

pytestmark = pytest.mark.usefixtures("silence_logging")


def acknowledge_failed_write(monkeypatch):
    finish = Router.finish_request
    monkeypatch.setattr(
        Router, "finish_request", lambda router, write, _, now_s: finish(router, write, True, now_s)
    )


def end_lease_late(monkeypatch):
    get_lease_state = RouterRecord.get_lease_state

    def get_late_state(record, now_s):
        kind, end_s = get_lease_state(record, now_s - 1.25)
        return kind, end_s + 1.25

    monkeypatch.setattr(RouterRecord, "get_lease_state", get_late_state)


def grant_short_lease(monkeypatch):
    monkeypatch.setattr(rollout, "LEASE_CYCLES", 3)


def stay_empty_after_disk_loss(monkeypatch):
    get_lease_state = RouterRecord.get_lease_state

    def get_prolonged_state(record, now_s):
        return get_lease_state(replace(record, empty_until_s=record.empty_until_s and 1e6), now_s)

    monkeypatch.setattr(RouterRecord, "get_lease_state", get_prolonged_state)


def replace_policies(monkeypatch, kind, get_policies):
    select_routing = Forwarding._select_routing

    def select_wrong_routing(router):
        routing = select_routing(router)
        return replace(routing, policies=get_policies(router)) if router.kind is kind else routing

    monkeypatch.setattr(Forwarding, "_select_routing", select_wrong_routing)


def keep_previous_paths(monkeypatch):
    replace_policies(monkeypatch, ForwardingKind.PLAN, lambda router: router.policies)


def fall_back_to_no_policies(monkeypatch):
    replace_policies(monkeypatch, ForwardingKind.SAFE, lambda _: NO_POLICIES)


class ScheduleWithRightClocks(FaultSchedule):
    def _list_faults(self):
        faults, omitted_kinds = super()._list_faults(), ("wrong_clock", "clock_drift", "suspend")
        return {kind: faults[kind] for kind in faults if kind not in omitted_kinds}


def describe_violations(seed):
    schedule, events = ScheduleWithRightClocks(seed), defaultdict(list)
    schedule.run()
    cluster = schedule.cluster
    for _, writer, event in cluster.history:
        events[writer].append(event)
    manifest = RunManifest(cluster.settings, cluster.get_cycle(), is_simulated=True)
    history = build_history_from_events(cluster.deployment, manifest, events)
    verdicts = check_durability(history), check_fallback(history)
    return " ".join(verdict.detail for verdict in verdicts if verdict.status == "violated")


def test_the_correct_protocol_raises_no_alarm():
    assert {seed: text for seed in range(25) if (text := describe_violations(seed))} == {}


@pytest.mark.parametrize(
    ("plant_bug", "expected_text"),
    [
        (acknowledge_failed_write, "its store had not saved"),
        (start_safe_after_disk_loss, "within a lease of losing its store"),
        (end_lease_late, "1.25 s past its lease"),
        (grant_short_lease, "before its lease ended"),
        (stay_empty_after_disk_loss, "kept no policies"),
        (keep_previous_paths, "on paths other than version"),
        (fall_back_to_no_policies, "other than those of its safe plan"),
    ],
)
def test_a_planted_bug_is_detected(monkeypatch, plant_bug, expected_text):
    for method in "_check_invariant", "_check_state", "run_until_recovered":
        monkeypatch.setattr(CheckedCluster, method, lambda *_: None)
    plant_bug(monkeypatch)
    assert any(expected_text in describe_violations(seed) for seed in range(100))


def test_a_router_that_ignores_its_plans_weights_is_detected(monkeypatch):
    select_routing = Forwarding._select_routing

    def select_equal_weights(router):
        routing = select_routing(router)
        policies = replace(routing.policies, weight=routing.policies.weight * 0 + 1)
        return replace(routing, policies=policies)

    for method in "_check_invariant", "_check_state", "run_until_recovered":
        monkeypatch.setattr(CheckedCluster, method, lambda *_: None)
    monkeypatch.setattr(Forwarding, "_select_routing", select_equal_weights)
    assert "weights" in describe_violations(0)
