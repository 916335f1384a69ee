"""Plans keep the order of classes, the latency bound, and 95% of the maximum throughput."""

import pytest
from pytest import approx

from geltrun.model.classes import TrafficClass
from geltrun.model.scenario import Fault, FaultKind
from tests.test_classes import build_scenario, get_last_rates, run_scenario

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

INTERACTIVE, DEFAULT, BULK = TrafficClass


@pytest.mark.parametrize("are_controllers_down", [False, True])
def test_interactive_traffic_leaves_a_bundle_whose_live_member_exceeds_the_bound(
    tmp_path, are_controllers_down
):
    # With both members, the bundle from s0 to s3 has 25 ms. The detour has 28 ms.
    links = [(0, 3, 100, 5), (0, 3, 100, 45), (0, 1, 100, 14), (1, 3, 100, 14), (1, 2, 9, 1)]
    faults = [Fault(FaultKind.LINK_DOWN, 0, 1)]
    faults += [Fault(FaultKind.CONTROLLER_KILL, 0, 0)] * are_controllers_down
    scenario = build_scenario({(0, INTERACTIVE): 10}, links, slice_count=1, faults=tuple(faults))
    report = run_scenario(tmp_path, scenario)
    assert get_last_rates(report) == [approx(10)]
    assert get_last_rates(report, "above_bound_gbps") == [approx(0, abs=0.01)]
