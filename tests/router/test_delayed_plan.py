"""A plan of a rollout's first phase that arrives after the router's fallback."""

from dataclasses import replace

import pytest

from geltrun.model.plan import Allowance, Routing
from tests.router.test_core import PLAN, send_request, start_planned_router


def test_delayed_plan_without_an_allowance_does_not_stop_a_router_on_its_safe_plan():
    router, allowance, now_s = start_planned_router(), PLAN.routing.allowance, PLAN.safe_at_s + 3
    routing = Routing(PLAN.routing.policies, Allowance(allowance.arc, 0 * allowance.fraction))
    router.advance(now_s)
    if not router.allowance.fraction.any():
        pytest.fail("the safe plan has no allowance")
    lease = {"cycle": PLAN.cycle + 2, "safe_at_s": PLAN.safe_at_s + 600}
    send_request(router, replace(PLAN, version=PLAN.version + 1, routing=routing, **lease), now_s)
    assert router.allowance.fraction.any()
