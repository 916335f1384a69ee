"""The causes of missed cycles in journal/bugs/combined-faults-lose-throughput.md, on a ring."""

from functools import partial
from statistics import fmean

import pytest

from geltrun.lab.evaluation.report import EvaluationOptions, check_run
from geltrun.lab.simulation.runner import simulate_scenario
from geltrun.model.intent import IntentKind
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import write_deployment
from geltrun.storage.run_directory import RunDirectory
from tests.intent_writes import build_write
from tests.router.shares.test_reactions import (
    LOAN_AT_S,
    TOPOLOGY,
    Ring,
    build_traffic,
    provision_ring,
    restart_router,
    start_loan,
)

pytestmark = pytest.mark.usefixtures("silence_logging")

CYCLE_COUNT = 4
RESTART = FaultKind.ROUTER_RESTART
CASES = {  # the rates of sites 1 and 2 to site 3, and the faults
    "two adjacent routers stop": ((100, 100), [Fault(RESTART, site, 3, 9) for site in (0, 1)]),
    "a router restarts as another stops": (
        (10, 80),
        [Fault(RESTART, 4, 3, 9), Fault(RESTART, 2, 3, offset_s=0.1)],
    ),
}


def expect_missed_cycle(reason):
    raises = pytest.RaisesExc(AssertionError, match="of central")
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


def check_ring(root, rates_gbps, faults, cycle_s, share_mode=ShareMode.DYNAMIC):
    traffic = build_traffic([rates_gbps] * CYCLE_COUNT, cycle_s)
    scenario = Scenario(TOPOLOGY, traffic, traffic, 2, faults=tuple(faults))
    settings = ClusterSettings(cycle_s=cycle_s, interval_s=cycle_s, share_mode=share_mode)
    directory = RunDirectory(root)
    write_scenario(scenario, directory.scenario_directory)
    write_deployment(provision_ring(), directory.deployment_directory)
    simulate_scenario(scenario, provision_ring(), settings, CYCLE_COUNT, directory, worker_count=1)
    for verdict in check_run(directory, EvaluationOptions(worker_count=1)).promises.values():
        assert verdict.status != "violated", verdict.detail


@pytest.mark.parametrize("cycle_s", [300.0, 20.0])
@pytest.mark.parametrize("name", CASES)
def test_a_cycle_with_faults_keeps_every_promise(tmp_path, name, cycle_s):
    check_ring(tmp_path, *CASES[name], cycle_s)


@expect_missed_cycle("without loans, a slice cannot use the shares that another leaves idle")
@pytest.mark.parametrize(
    ("share_mode", "faults"),
    [(ShareMode.STATIC, []), (ShareMode.DYNAMIC, [Fault(FaultKind.SHARE_OUTAGE, 0, 1)])],
    ids=["static shares", "share outage"],
)
def test_a_shift_without_loans_keeps_every_promise(tmp_path, share_mode, faults):
    check_ring(tmp_path, (10, 150), faults, 300.0, share_mode)


def freeze_slice(router):
    router.run_step(partial(router.core.receive_intent, build_write(IntentKind.FREEZE, 1)))


def overload_router(router):
    router.sequencer.is_overloaded = True


@pytest.mark.parametrize("apply_fault", [freeze_slice, overload_router])
def test_a_slice_lends_its_idle_shares(apply_fault):
    ring = Ring()
    ring.run_until(30)
    for site in 1, 3, 5:
        apply_fault(ring.cluster.routers[site])
    ring.run_until(200)
    ratio = (ring.get_admitted_gbps(1) + ring.get_admitted_gbps(2)) / 160
    assert ratio >= 0.95, f"{ratio:.1%} of central"


def test_a_frozen_slice_regains_its_shares_when_its_traffic_returns():
    ring = Ring(traffic=build_traffic([[60, 40]] * 2 + [[10, 150]] * 3 + [[60, 150]] * 5))
    ring.run_until(30)
    freeze_slice(ring.cluster.routers[1])
    for time_s, expected_gbps in (100, 10), (149, 10), (154, 60), (250, 60):
        ring.run_until(time_s)
        assert ring.get_admitted_gbps(1) == pytest.approx(expected_gbps), time_s


@pytest.mark.parametrize("is_overloaded", [False, True])
def test_the_20_seconds_after_a_heal_keep_the_throughput_promise(is_overloaded):
    ring, admitted_gbps = Ring(traffic=build_traffic([[80, 80]] * 10)), []
    for time_s, has_failed in (10, True), (70, False):
        ring.run_until(time_s)
        for link in 2, 5:
            ring.cluster.link_layer.set_link_failure(link, has_failed)
    for step in range(1, 201):
        for router in ring.cluster.routers.values():
            router.sequencer.is_overloaded = is_overloaded and step <= 100
        ring.run_until(70 + step / 10)
        admitted_gbps.append(ring.get_admitted_gbps(1) + ring.get_admitted_gbps(2))
    ratio = fmean(admitted_gbps) / 160
    assert ratio >= 0.95, f"{ratio:.1%} of central"


@pytest.mark.parametrize("overload_s", [2, 3, 10])
def test_loans_are_in_force_from_6_seconds_after_a_restart_under_overload(overload_s):
    ring, admitted_gbps = start_loan(), []
    restart_router(ring, 4)
    for elapsed_s in range(26):
        for router in ring.cluster.routers.values():
            router.sequencer.is_overloaded = elapsed_s < overload_s
        ring.run_until(LOAN_AT_S + elapsed_s + 1)
        admitted_gbps.append(ring.get_admitted_gbps(1) + ring.get_admitted_gbps(2))
    ratio = fmean(admitted_gbps[6:]) / 160
    assert ratio >= 0.95, f"{ratio:.1%} of central"


@pytest.mark.parametrize("links", [(0, 3), (1, 3)], ids=["a half", "a third"])
def test_slices_lend_inside_a_partition(links):
    ring = Ring(traffic=build_traffic([[10, 80]] * 10))
    for time_s, has_failed in (10, True), (150, False):
        ring.run_until(time_s)
        for link in links:
            ring.cluster.link_layer.set_link_failure(link, has_failed)
        ring.run_until(time_s + 100)
        ratio = ring.get_admitted_gbps(2) / 80
        assert ratio >= 0.95, f"{ratio:.1%} of central"
