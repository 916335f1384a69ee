"""A drained link leaves its bundle, whichever command makes it a drained member."""

import pytest

from checking.sequences.sequence import Sequence
from geltrun import api
from geltrun.ops.operations import drain

pytestmark = pytest.mark.usefixtures("silence_logging")


@pytest.fixture
def cluster(tmp_path):
    cluster = Sequence(0, tmp_path).cluster
    with cluster.connect_operator():
        yield cluster


def find_link(cluster, member_count):
    topology = cluster.scenario.topology
    return topology.bundle_link_count[topology.link_bundle].tolist().index(member_count)


def add_member(cluster, link, **options):
    ends = cluster.scenario.topology.get_link_routers(link)
    api.add_circuit(cluster.root, "added", *ends, capacity_gbps=100, latency_ms=3, **options)


def list_enforced_links(cluster):
    return {each.core.forwarding.get_enforced_links() for each in cluster.routers.values()}


def test_drain_is_enforced_once_its_bundle_gains_a_member(cluster):
    api.drain_equipment(cluster.root, links=[link := find_link(cluster, 1)], force=True)
    assert list_enforced_links(cluster) == {frozenset()}
    add_member(cluster, link)
    assert list_enforced_links(cluster) == {frozenset([link])}


def test_member_that_joins_a_drained_group_is_enforced(cluster):
    api.drain_equipment(cluster.root, groups=["group-0"], force=True)
    add_member(cluster, find_link(cluster, 1), groups=["group-0"])
    assert all(cluster.scenario.topology.link_count in e for e in list_enforced_links(cluster))


def test_last_command_of_an_upgrade_enforces_the_drain_of_a_member(cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(drain, "_list_members", lambda *_: [])  # as in version 0.6.0
        api.drain_equipment(cluster.root, links=[link := find_link(cluster, 2)], force=True)
    assert list_enforced_links(cluster) == {frozenset()}
    api.set_share_mode(cluster.root, "static")
    assert list_enforced_links(cluster) == {frozenset([link])}
