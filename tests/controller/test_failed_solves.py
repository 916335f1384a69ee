"""A solve that fails leaves its cause pending."""

import pytest

from geltrun.model.intent import IntentKind
from geltrun.te.planner import Planner, PlanningError
from tests.controller.test_handover import start_cluster

pytestmark = pytest.mark.usefixtures("silence_logging")


def test_a_failed_solve_is_repeated_without_any_further_change(monkeypatch):
    def fail_planning(*_):
        raise PlanningError("planted")

    cluster = start_cluster(0, 80)
    with monkeypatch.context() as patch:
        patch.setattr(Planner, "compute_routings", fail_planning)
        cluster.write_flag(IntentKind.LINK_DRAIN, 1, duration_s=5)
    assert not cluster.routers[0].core.forwarding.get_avoided_links()
    cluster.run_seconds(8)
    assert cluster.routers[0].core.forwarding.get_avoided_links() == {1}
