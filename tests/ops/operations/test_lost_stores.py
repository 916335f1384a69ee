"""A confirmed migration outlasts the loss of every router's store."""

import shutil

from geltrun.model.events import PlanAccepted
from tests.commands import run_command, wait_until
from tests.ops.operations.test_routine_changes import REMOTE_ROUTER, SITE_COUNT, start_cluster


def test_migration_stays_in_force_after_every_router_has_lost_its_store(tmp_path):
    with start_cluster(tmp_path) as cluster:
        assert run_command("circuit", "resize", cluster.directory, 1, "--capacity-gbps", 300) == 0
        routers = [f"router-{site}" for site in range(SITE_COUNT)]
        for node in "controller-0", *routers:
            cluster.stop_node(node)
        for node in routers:
            shutil.rmtree(cluster.get_directory(node) / "nodes" / node)
        shutil.rmtree(cluster.get_directory(REMOTE_ROUTER) / "migration")
        plan_count = len(cluster.list_events(2, PlanAccepted))
        for node in "controller-0", *routers:
            cluster.start_node(node)
        wait_until(lambda: len(cluster.list_events(2, PlanAccepted)) > plan_count + 2, 120)
        # Link 1 can be down after the restart, and plans can precede its return.
        assert wait_until(lambda: cluster.get_reading(2).capacity_gbps[0], 25) == 300
