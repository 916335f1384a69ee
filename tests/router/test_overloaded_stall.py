"""A router can be revoked during a stall, whether that was a pause or a wait for a CPU."""

import pytest

from tests.controller.scripted_cluster import run_seconds, start_cluster


@pytest.mark.usefixtures("silence_logging")
@pytest.mark.parametrize("is_overloaded", [False, True])
def test_router_that_was_revoked_during_a_stall_resumes_without_an_allowance(is_overloaded):
    cluster, fractions = start_cluster(), []
    router = cluster.routers[4]
    router.sequencer.is_overloaded = is_overloaded
    cluster.set_process_paused(router, True)
    router.run_step(lambda _: fractions.append(router.core.allowance.fraction))
    run_seconds(cluster, 17)
    if 4 not in cluster.revoked_sites:
        pytest.fail("router 4 was not revoked")
    cluster.set_process_paused(router, False)
    run_seconds(cluster, 1)
    assert not fractions[0].any()
