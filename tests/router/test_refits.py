"""When a router refits its policies."""

import numpy as np
import pytest

from geltrun.model.events import ForwardingChanged
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import RouterShares, quantize_shares
from geltrun.router.core import Router
from geltrun.router.forwarding import MAX_REFIT_DELAY_S
from tests.router.test_core import (
    CONFIG,
    FENCE,
    INITIAL_RECORD,
    LARGE_MEMBER_DOWN,
    PLAN,
    compute_hub_limit,
    send_request,
)


class LoggedRouter(Router):
    """It holds half of its provisioned shares at 10 s, and has metered ``offered_gbps``."""

    def __init__(self, offered_gbps):
        self.events = []
        super().__init__(
            CONFIG, ClusterSettings(), INITIAL_RECORD, self.events.append, 0.0, 1, True
        )
        send_request(self, FENCE)
        send_request(self, PLAN)
        self.set_offered(np.array([0.0, offered_gbps, 0.0, 0.0]), 0.0)
        self.grant_shares(0.5, 10.0)
        self.take_tables()

    def grant_shares(self, factor, now_s):
        units = quantize_shares(factor * CONFIG.share).tobytes()
        self.set_shares(RouterShares(units, CONFIG.policer_share), now_s)

    def take_tables(self):
        """End the step, and return the tables that were logged since the last call."""
        self.forwarding.refit_policies(self._now_s)
        tables = [each.policies for each in self.events if isinstance(each, ForwardingChanged)]
        self.events.clear()
        return tables


def test_the_changes_of_one_step_share_one_refit():
    router = LoggedRouter(1000.0)
    router.receive_advertisements([LARGE_MEMBER_DOWN], 11.0)
    router.grant_shares(0.1, 11.0)
    router.grant_shares(0.4, 11.0)
    assert router.take_tables() == [router.policies]
    assert compute_hub_limit(router) == pytest.approx(0.4 * CONFIG.share[0] * 30, rel=0.01)


@pytest.mark.parametrize("offered_gbps", [1.0, 1000.0])
def test_a_decrease_takes_effect_at_once(offered_gbps):
    router = LoggedRouter(offered_gbps)
    router.grant_shares(0.05, 11.0)
    (table,) = router.take_tables()
    capacity_gbps = CONFIG.network.topology.compute_arc_capacity()
    load_gbps = table.paths.compute_arc_load(
        table.compute_path_flow(np.full(4, np.inf)), len(capacity_gbps)
    )
    assert (load_gbps <= 0.05 * CONFIG.share * capacity_gbps).all()


def test_an_increase_takes_effect_at_once_if_it_admits_more_traffic():
    router = LoggedRouter(1000.0)
    limit_gbps = router.policies.rate_limit_gbps[1]
    router.grant_shares(0.6, 11.0)
    (table,) = router.take_tables()
    assert table.rate_limit_gbps[1] == pytest.approx(1.2 * limit_gbps, rel=0.01)


def test_increases_that_admit_no_more_share_one_refit_with_the_same_result():
    router, reference = LoggedRouter(1.0), LoggedRouter(1.0)
    for index, factor in enumerate([0.6, 0.7, 0.8]):
        router.grant_shares(factor, 11.0 + index / 10)
        assert not router.take_tables()
    assert router.forwarding.next_deadline_s == 11.0 + MAX_REFIT_DELAY_S
    router.advance(11.0 + MAX_REFIT_DELAY_S)
    (table,) = router.take_tables()
    reference.grant_shares(0.1, 11.0)
    reference.take_tables()
    reference.grant_shares(0.8, 11.0)
    reference.advance(11.0 + 2 * MAX_REFIT_DELAY_S)
    reference.take_tables()
    reference.advance(11.0 + 4 * MAX_REFIT_DELAY_S)
    assert table.digest == reference.policies.digest


def test_a_change_of_other_arcs_causes_no_table_and_no_timer():
    router = LoggedRouter(1000.0)
    policies, deadline_s = router.policies, router.forwarding.next_deadline_s
    is_used = np.isin(range(len(CONFIG.share)), policies.paths.arc)
    assert CONFIG.share[~is_used].any()
    router.grant_shares(np.where(is_used, 0.5, 0.1), 11.0)
    assert not router.take_tables()
    assert (router.policies, router.forwarding.next_deadline_s) == (policies, deadline_s)
