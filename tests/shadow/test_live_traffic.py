"""The controllers estimate the traffic that the routers are offered."""

import numpy as np

from geltrun.controller.estimator import Estimator
from geltrun.model.settings import ClusterSettings
from geltrun.shadow.live_traffic import LiveTraffic
from tests.router.loopback_cluster import DEPLOYMENT

SETTINGS, POLL_S = ClusterSettings(epoch_s=0.0), 30.0


def estimate_traffic(polled_rates):
    """Each of ``polled_rates`` maps pairs to Gbps. Return the last estimate and the traffic."""
    traffic = LiveTraffic((4, 4), DEPLOYMENT.network.topology, SETTINGS, POLL_S)
    estimator = Estimator(DEPLOYMENT.build_controller_config(0), SETTINGS.interval_s)
    for index, rates in enumerate(polled_rates, 1):
        rate_gbps, cycle = np.full((4, 4), np.nan), SETTINGS.get_cycle(index * POLL_S)
        for pair, gbps in rates.items():
            rate_gbps[pair] = gbps
        traffic.add_poll(rate_gbps, np.zeros((4, 4)), index * POLL_S)
        estimator.update(traffic.list_reads(cycle)[-1])
    return estimator.compute_estimate(cycle).demands.to_dense(4), traffic


def test_a_held_pair_keeps_its_estimate_and_its_readings():
    estimate_gbps, traffic = estimate_traffic([{(0, 2): 5, (0, 3): 20}] * 5 + [{(0, 2): 5}] * 20)
    assert traffic.held_pair_count == 1
    np.testing.assert_allclose(estimate_gbps[0], [0, 0, 5, 20])
    np.testing.assert_allclose(traffic.build_conditions(0).readings[0].rate_gbps, [0, 0, 5, 20])


def test_a_site_without_series_loses_its_forecast():
    estimate_gbps, traffic = estimate_traffic([{(1, 2): 5}] * 10)
    np.testing.assert_allclose(estimate_gbps, traffic.offered_gbps)
