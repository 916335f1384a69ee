from types import SimpleNamespace

import numpy as np
import pytest

from checking.siblings import build_sibling_network
from geltrun.model.ingress import IngressState
from geltrun.model.intent import IntentKey, IntentKind, IntentRecord, Version
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import LinkAdvertisement
from geltrun.model.plan import NO_POLICIES, Allowance, Routing
from geltrun.router.ingress import IngressAnnouncement


def test_a_returning_router_attracts_no_traffic_until_it_is_granted_an_allowance():
    def compute_state(fraction, is_empty=False):
        routing = Routing(NO_POLICIES, Allowance.from_dense(np.array([fraction])))
        return announcement.compute_state(
            True, is_empty, SimpleNamespace(routing=routing, version=1, slice_index=0)
        )

    announcement = IngressAnnouncement(0, LinkStateDatabase(build_sibling_network(1)[0].topology))
    assert compute_state(0.0) is IngressState.UNREADY
    assert compute_state(0.1) is IngressState.READY
    assert compute_state(0.0) is IngressState.READY  # A rollout's first phase moves no traffic.
    assert compute_state(0.1, is_empty=True) is IngressState.UNREADY
    assert compute_state(0.0) is IngressState.UNREADY


def test_a_router_whose_only_exit_is_a_drained_sibling_attracts_no_traffic():
    topology = build_sibling_network(1)[0].topology
    [(sibling, sibling_links)] = topology.find_sibling_links(0).items()
    down_links = tuple(sorted(set(topology.find_router_links(0)) - sibling_links))
    drain = IntentRecord(IntentKey(IntentKind.ROUTER_DRAIN, sibling), Version(1), is_set=True)
    database = LinkStateDatabase(topology)
    database.merge_advertisements([LinkAdvertisement(0, 1, down_links), drain])
    assert IngressAnnouncement(0, database).compute_state(True, False, None) is IngressState.UNREADY


@pytest.mark.parametrize(
    ("drained_version", "is_frozen", "expected_state"),
    [
        (2, False, IngressState.UNREADY),
        (1, False, IngressState.READY),
        (2, True, IngressState.READY),
    ],
)
def test_an_undrained_router_waits_for_a_plan_if_its_last_one_was_for_the_drain(
    drained_version, is_frozen, expected_state
):
    def compute_state(version):
        routing = Routing(NO_POLICIES, Allowance.from_dense(np.array([0.1])))
        plan = SimpleNamespace(routing=routing, version=version, slice_index=0)
        return announcement.compute_state(True, False, plan)

    def set_flag(kind, time_ms, is_set):
        database.merge_advertisements([IntentRecord(IntentKey(kind, 0), Version(time_ms), is_set)])

    database = LinkStateDatabase(build_sibling_network(1)[0].topology)
    announcement = IngressAnnouncement(0, database)
    set_flag(IntentKind.FREEZE, 1, is_frozen)
    assert compute_state(1) is IngressState.READY
    set_flag(IntentKind.ROUTER_DRAIN, 1, True)
    assert compute_state(drained_version) is IngressState.DRAINED
    set_flag(IntentKind.ROUTER_DRAIN, 2, False)
    assert compute_state(drained_version) is expected_state
    assert compute_state(3) is IngressState.READY
