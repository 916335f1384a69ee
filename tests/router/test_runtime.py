import time
from contextlib import closing

import pytest

from geltrun.model.messages import LinkAdvertisement, LinkStateUpdate
from geltrun.model.settings import ClusterSettings
from geltrun.router.data_plane import DataPlane
from geltrun.router.runtime import RouterRuntime
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.store import SqliteStore
from tests.router.loopback_cluster import DEPLOYMENT

REMOTE_FAILURE = LinkStateUpdate((LinkAdvertisement(3, 1, down_links=(1,)),))


@pytest.fixture
def build_runtime(tmp_path):
    """Router 0. It starts synchronized only if ``epoch_s`` is in the future."""
    with (
        closing(SqliteStore(tmp_path / "store")) as store,
        closing(EventLogWriter(tmp_path / "events")) as log,
    ):
        config = DEPLOYMENT.build_router_config(0)
        yield lambda epoch_s: RouterRuntime(
            config, ClusterSettings(epoch_s=epoch_s), store, log, DataPlane(None, config)
        )


@pytest.mark.parametrize("is_synchronized", [False, True])
def test_replacement_continues_from_a_synchronized_runtime_only(build_runtime, is_synchronized):
    previous = build_runtime(time.time() + 3600 if is_synchronized else 0.0)
    previous.respond_to_synchronization(1, REMOTE_FAILURE)
    replacement = build_runtime(0.0)
    replacement.inherit_link_state(previous)
    response = replacement.respond_to_synchronization(2, LinkStateUpdate())
    assert response.is_synchronized == is_synchronized
    assert response.advertisements == (REMOTE_FAILURE.advertisements if is_synchronized else ())
