"""Promises of the manual of 0.5.0 that no other test covers."""

import numpy as np
import pytest

from geltrun.model.settings import Mode
from geltrun.te.planner import Planner
from tests.ops.operations import test_intent as intents
from tests.te.test_planner import LADDER, build_config, build_estimate

pytestmark = pytest.mark.usefixtures("silence_logging")


def test_freeze_outlasts_the_loss_of_every_store_of_its_slice():
    cluster = intents.start_cluster()
    assert not intents.run_flag_command(cluster, intents.FREEZE)
    intents.restart_routers(cluster, dict.fromkeys(intents.EDGE_SITES))
    intents.restart_controller(cluster)
    intents.run_cycles(cluster, 1)
    expected_allowances = intents.get_allowances(cluster)
    assert expected_allowances.any(axis=1).all()
    for _ in range(5):
        intents.run_cycles(cluster, 1)
        assert cluster.controllers[0][0].core.is_frozen
        assert np.array_equal(intents.get_allowances(cluster), expected_allowances)


def test_a_backup_path_gets_fifteen_percent_of_the_spare_budget():
    """Router 0 has a backup path over the arc that carries 5 of 10 Gbps for router 1."""
    estimate = build_estimate({(0, 3): 5, (1, 3): 5})
    planner = Planner(build_config(LADDER, estimate, path_count=2), Mode.BUDGETED)
    budget = LADDER.compute_arc_capacity(), np.ones(LADDER.arc_count)
    routing = planner.compute_routings(estimate, *budget, [0, 1]).routings[0]
    arc, policies = LADDER.find_arc("s1", "s3"), routing.policies
    assert policies.paths.compute_arc_load(policies.weight * 1.0, LADDER.arc_count)[arc] == 0
    assert routing.allowance.to_dense(LADDER.arc_count)[arc] >= 0.15 * 0.5
