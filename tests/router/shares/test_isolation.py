"""When a revocation of loans releases a router from the floor of its shares."""

from dataclasses import replace

import pytest

from checking.contended_network import build_adversarial_controller, build_contended_network
from checking.dynamic_shares import SHARE_SETTINGS, DynamicShareCluster
from checking.operator import MigratingDeployment
from geltrun.lab.simulation.environment import Environment
from geltrun.model.intent import SHARE_MODE_KEY, IntentRecord, Version
from geltrun.model.shares import ShareMode, decode_granted_share

pytestmark = pytest.mark.usefixtures("silence_logging")


@pytest.fixture
def cluster():
    scenario, first = build_contended_network(2, is_saturated=False)
    arguments = SHARE_SETTINGS, [0, 1], Environment(), build_adversarial_controller, True
    cluster = DynamicShareCluster(scenario, MigratingDeployment.from_deployment(first), *arguments)
    cluster.start_nodes()
    return cluster


def test_repeated_command_for_static_shares_puts_no_restarted_router_on_the_floor(cluster):
    record = IntentRecord(SHARE_MODE_KEY, Version(1), share_mode=ShareMode.STATIC)
    cluster.routers[2].originate_advertisements([record])
    cluster.run_until(10.0)
    cluster.stop_router(2)
    cluster.start_router(2)
    cluster.run_until(15.0)
    cluster.routers[2].originate_advertisements([replace(record, version=Version(2))])
    assert not cluster.routers[2].status.granted_units  # It has its provisioned shares.


def test_minority_leaves_the_floor_within_five_seconds_beside_single_stopped_routers(cluster):
    """The two hubs are no majority, so neither marks routers 2 and 3 as isolated."""
    cluster.run_until(29.0)
    for site in 0, 3:
        cluster.stop_router(site)
    cluster.start_router(0)
    cluster.run_until(29.5)
    for site in 1, 2:
        cluster.stop_router(site)
    cluster.run_until(33.0)
    cluster.start_router(1)
    cluster.run_until(38.0)
    for router in cluster.routers.values():
        share = decode_granted_share(
            router.status.granted_units, cluster.scenario.topology.arc_count
        )
        assert share[:2].all()
