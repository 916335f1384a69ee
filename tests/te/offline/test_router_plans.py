"""Plans and sweeps for sites with several routers. 200 Gbps can leave site s0."""

import pytest

from geltrun import api
from geltrun.model.traffic import TrafficSeries
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.te.test_siblings import TOPOLOGY

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

DEMANDS = api.build_demands(TOPOLOGY, {("s0", "s1"): 120.0, ("s2", "s1"): 10.0, ("s1", "s1"): 5.0})


@pytest.fixture(scope="module", params=["central", "deployed"])
def options(request):
    if request.param == "central":
        return {}
    history = TrafficSeries(DEMANDS.source, DEMANDS.target, DEMANDS.rate_gbps[None], 0, 300)
    return {"deployment": provision_deployment(TOPOLOGY, history, ProvisionSettings(1))}


def test_traffic_enters_evenly_at_the_routers_that_are_in_service(options):
    down_links = api.find_links(TOPOLOGY, "r0")
    plan = api.plan_traffic(TOPOLOGY, DEMANDS, down_links=down_links, load=0.5, **options)
    assert {
        (each.source, each.target): each.carried_gbps for each in plan.demands
    } == pytest.approx({("r1", "s1"): 30, ("r2", "s1"): 30, ("r5", "s1"): 2.5, ("r6", "s1"): 2.5})
    assert {path.sites[-1] for each in plan.demands for path in each.paths} <= {"r3", "r4"}
    assert (plan.summary.offered_gbps, plan.summary.unreachable_gbps) == (65, 0)


def test_sweep_tells_a_router_from_its_site(options):
    impacts = api.sweep_failures(TOPOLOGY, DEMANDS, ["router", "site"], **options)
    lost_gbps = {each.name: (each.lost_gbps, each.unreachable_gbps) for each in impacts}
    expected_gbps = {"r0": 0, "r1": 0, "r2": 20, "r3": 30, "r4": 30, "r5": 20, "r6": 30}
    assert lost_gbps == {
        name: pytest.approx(gbps, abs=0.01)
        for name, gbps in (
            {name: (gbps, 0) for name, gbps in expected_gbps.items()}
            | {"s0": (120, 120), "s1": (130, 130), "s2": (30, 10)}
        ).items()
    }


def test_links_are_found_by_site_or_by_router():
    assert api.find_links(TOPOLOGY, "s0", "s1") == [5, 6]
    assert api.find_links(TOPOLOGY, "r4", "s2") == [9]
    with pytest.raises(api.InputError, match="no link joins 'r0' and 's2'"):
        api.find_links(TOPOLOGY, "r0", "s2")


def test_lowest_peak_utilization_moves_the_traffic_of_a_failed_router():
    down_links = api.find_links(TOPOLOGY, "r2")
    utilization = api.find_lowest_peak_utilization(TOPOLOGY, DEMANDS, down_links=down_links)
    assert utilization == pytest.approx(1.2, rel=1e-3)
