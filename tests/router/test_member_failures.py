"""The hubs 0 and 1 are joined by link 0 of 30 Gbps and link 1 of 70 Gbps."""

import pytest

from tests.controller.scripted_cluster import run_seconds, start_cluster
from tests.controller.test_revocation import set_links_failed

HUBS = (0, 1)

pytestmark = pytest.mark.usefixtures("silence_logging")


def get_down_links(cluster):
    return cluster.routers[2].synchronizer.database.link_state.down_links


def restart_without_signal(cluster, sites):
    """Return a function that makes one of ``sites`` read its interfaces."""

    def report_signal(site):
        speaker = cluster.link_layer.speakers[site]
        del speaker.set_down_links
        speaker.synchronizer.set_signal_unknown(False)
        cluster.link_layer._report_down_links(site)

    for site in sites:
        cluster.stop_router(site)
    for site in sites:
        speaker = cluster._create_speaker(site)
        speaker.synchronizer.set_signal_unknown(True)
        speaker.set_down_links = lambda _: None
        cluster.link_layer.attach_speakers({site: speaker})
    return report_signal


@pytest.mark.parametrize("failed_link", [0, 1])
def test_bundle_fits_either_member_until_one_end_knows_the_signal(failed_link):
    cluster = start_cluster()
    set_links_failed(cluster, [failed_link], True)
    run_seconds(cluster, 2)
    report_signal = restart_without_signal(cluster, HUBS)
    cluster.extra_checks.append(lambda: get_down_links(cluster) or pytest.fail("both are up"))
    run_seconds(cluster, 5)
    assert get_down_links(cluster) == {1}
    report_signal(0)
    run_seconds(cluster, 1)
    assert get_down_links(cluster) == {failed_link}


def test_bundle_keeps_its_capacity_if_one_end_knows_the_signal():
    cluster = start_cluster()
    restart_without_signal(cluster, [0])
    run_seconds(cluster, 5)
    assert not get_down_links(cluster)
