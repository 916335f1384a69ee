"""A router that no neighbour can tell of a migration."""

from dataclasses import replace

from geltrun.model.codec import encode_value
from geltrun.model.intent import DEPLOYMENT_KEY, IntentRecord, Version
from geltrun.model.migration import LoadedDeployments
from geltrun.node.context import STORE_FILE_NAME
from geltrun.router.lease import RouterRecord
from geltrun.storage.deployment import write_deployment
from geltrun.storage.store import SqliteStore
from tests.router.loopback_cluster import DEPLOYMENT, LoopbackCluster, run_in_event_loop

NEW_ID = "1" * 16


@run_in_event_loop
async def test_router_without_live_links_learns_the_last_step_from_a_mirror(tmp_path):
    cluster = LoopbackCluster(tmp_path, ["router-0", "router-3"])  # opposite corners
    write_deployment(replace(DEPLOYMENT, deployment_id=NEW_ID), tmp_path / "migration" / NEW_ID)
    step = IntentRecord(DEPLOYMENT_KEY, Version(1, 1, 1), False, (LoadedDeployments(NEW_ID),) * 2)
    store = SqliteStore(tmp_path / "router-0" / STORE_FILE_NAME)
    store.save(encode_value(RouterRecord(0, intent=(step,))))
    store.close()
    async with cluster:
        state = await cluster.wait_for_state(
            "router-3", lambda state: state.status.deployment_id != DEPLOYMENT.deployment_id
        )
    assert state.status.deployment_id == NEW_ID
