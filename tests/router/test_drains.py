"""Plans that were computed after an undrain, and arrive around the next drain."""

from dataclasses import replace

import pytest

from geltrun.model.intent import IntentKey, IntentKind, IntentRecord, Version
from geltrun.model.messages import Refusal
from tests.intent_writes import build_write
from tests.router.test_core import (
    FENCE,
    PLAN,
    repeat_first_path,
    send_request,
    start_planned_router,
)

UNDRAINED_PLAN = replace(PLAN, version=12)


@pytest.fixture
def router():
    """Its plan avoids link 2, and has no transit site."""
    router = start_planned_router()
    plan = replace(PLAN, version=11, drained_links=(2,), **repeat_first_path(1))
    assert send_request(router, plan).refusal is None
    return router


@pytest.mark.parametrize("key", [(IntentKind.LINK_DRAIN, 2), (IntentKind.SITE_DRAIN, 0)])
def test_plan_that_would_undo_a_drain_is_refused_until_the_undrain(router, key):
    router.receive_intent(build_write(*key), 0.0)
    policies = router.policies
    assert send_request(router, UNDRAINED_PLAN).refusal is Refusal.STALE
    assert router.policies is policies
    router.receive_intent(build_write(*key, is_set=False, sequence=2), 0.0)
    assert send_request(router, UNDRAINED_PLAN).refusal is None


def test_later_plan_is_accepted_once_a_fence_has_reported_the_drain(router):
    router.receive_intent(build_write(IntentKind.LINK_DRAIN, 2), 0.0)
    for version in 12, 13:
        assert send_request(router, replace(PLAN, version=version)).refusal is Refusal.STALE
    assert send_request(router, FENCE).refusal is None
    assert send_request(router, replace(PLAN, version=13)).refusal is Refusal.STALE
    assert send_request(router, replace(PLAN, version=14)).refusal is None


def test_command_on_another_subject_does_not_repeat_the_refusal(router):
    router.receive_intent(build_write(IntentKind.LINK_DRAIN, 2), 0.0)
    assert send_request(router, UNDRAINED_PLAN).refusal is Refusal.STALE
    assert send_request(router, FENCE).refusal is None
    router.receive_intent(build_write(IntentKind.FREEZE, 1), 0.0)
    assert send_request(router, replace(PLAN, version=13)).refusal is None


def test_plan_that_does_not_yet_follow_a_drain_is_renewed():
    router = start_planned_router()
    router.receive_intent(build_write(IntentKind.LINK_DRAIN, 2), 0.0)
    router.receive_intent(build_write(IntentKind.SITE_DRAIN, 0), 0.0)
    assert send_request(router, UNDRAINED_PLAN).refusal is None


def test_router_reports_no_drain_that_a_pending_write_will_undo(router):
    assert router.get_operational_state().avoided_links == {2}
    pending = router.begin_request(UNDRAINED_PLAN, 0.0)
    router.receive_intent(build_write(IntentKind.LINK_DRAIN, 2), 0.0)
    state = router.get_operational_state()
    assert not state.avoided_links
    assert 0 in state.transit_sites
    router.finish_request(pending, False, 0.0)
    assert router.get_operational_state().avoided_links == {2}


def test_router_reports_that_its_plan_has_expired(router):
    assert not router.get_operational_state().lacks_plan
    router.advance(PLAN.safe_at_s)
    assert router.get_operational_state().lacks_plan


@pytest.mark.parametrize("key", [(IntentKind.LINK_DRAIN, 2), (IntentKind.SITE_DRAIN, 0)])
def test_enforced_drain_applies_to_a_plan_that_predates_it(key):
    def is_drained():
        state = router.get_operational_state()
        return 2 in state.avoided_links or 0 not in state.transit_sites

    router = start_planned_router()
    record, weights = IntentRecord(IntentKey(*key), Version(1, 0, 7), True), router.policies.weight
    router.receive_advertisements([record], 0.0)
    assert not is_drained()
    router.receive_advertisements([replace(record, version=Version(1, 1, -7))], 0.0)
    assert is_drained()
    assert router.policies.weight.tolist() != weights.tolist()
