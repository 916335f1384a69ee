"""The traffic of sites with several routers, through failures and drains."""

from dataclasses import replace

import numpy as np
import pytest
from pytest import approx

from geltrun import api
from geltrun.model import events
from geltrun.model.link_state import LinkState
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Fault, FaultKind
from geltrun.ops.inspection.offered_traffic import OfferedTraffic
from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.snapshot import Cluster
from geltrun.ops.inspection.status import describe_cluster
from geltrun.ops.web.live_history import LiveHistory
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.run_directory import RunDirectory
from tests.commands import read_view, run_command
from tests.four_site_network import (
    DUCT_LINKS,
    ROUTERS,
    SITES,
    SOURCE_GBPS,
    TOTAL_GBPS,
    write_four_site_scenario,
)

# By cycle: a2 is down, site B is down, D is cut off, c2 is drained, and d1 is drained.
LOST_GBPS = {0: 0, 1: 0, 3: 60 + 80, 5: 120 + 60, 7: 0, 9: 120}
A1, A2 = ROUTERS.index("a1"), ROUTERS.index("a2")


def simulate_faults(root, sites, routers):
    faults = [
        Fault(FaultKind.ROUTER_RESTART, routers.index("a2"), 1, 2),
        *(Fault(FaultKind.ROUTER_RESTART, routers.index(name), 3, 4) for name in ("b1", "b2")),
        *(Fault(FaultKind.LINK_DOWN, link, 5, 6) for link in DUCT_LINKS),
        Fault(FaultKind.ROUTER_DRAIN, routers.index("c2"), 7, 8),
        Fault(FaultKind.ROUTER_DRAIN, routers.index("d1"), 9, 10),
    ]
    scenario = write_four_site_scenario(root / "scenario", 11, faults, sites, routers)
    run_command("simulate", scenario, "--output", root / "run")
    return root / "run"


@pytest.fixture(
    scope="module", params=[(SITES, ROUTERS), ("CADB", ROUTERS), (SITES, tuple(sorted(ROUTERS)))]
)
def run_directory(request, tmp_path_factory):
    """The order of the rows of sites.csv and routers.csv must change no answer."""
    return simulate_faults(tmp_path_factory.mktemp("faults"), *request.param)


@pytest.mark.parametrize(("cycle", "lost_gbps"), LOST_GBPS.items())
def test_status_counts_each_sites_traffic_once(run_directory, capsys, cycle, lost_gbps):
    status = read_view(capsys, "status", run_directory, "--cycle", cycle)
    total_lost_gbps = sum(row["lost_gbps"] for row in status["slices"])
    assert (status["offered_gbps"], status["delivered_gbps"], total_lost_gbps) == approx(
        (TOTAL_GBPS, TOTAL_GBPS - lost_gbps, lost_gbps), abs=0.5
    )
    assert status["sites_out_of_service"] == {3: ["B"], 5: ["D"], 9: ["D"]}.get(cycle)


@pytest.mark.parametrize("cycle", LOST_GBPS)
def test_a_plan_of_the_cluster_has_every_sites_traffic(run_directory, cycle):
    state = api.read_cluster_state(run_directory, cycle=cycle)
    site_gbps = np.bincount(state.demands.source, state.demands.rate_gbps)
    expected_gbps = [3 * SOURCE_GBPS[name] for name in state.topology.site_names]
    assert (site_gbps.tolist(), state.forecast_sites) == (approx(expected_gbps), ())


@pytest.mark.parametrize(
    ("cycle", "source", "expected"),
    [
        (0, "a1", (5, 5, "none")),
        (1, "a1", (10, 10, "none")),
        (5, "d1", (40, 0, "out_of_service")),
        (7, "c2", (0, 0, "none")),
        (9, "d1", (40, 0, "out_of_service")),
    ],
)
def test_a_demand_has_its_routers_part(run_directory, capsys, cycle, source, expected):
    view = read_view(capsys, "show", run_directory, "demand", source, "B", "--cycle", cycle)
    actual = view["offered_gbps"], view["admitted_gbps"], view["limited_by"]
    assert actual == approx(expected, abs=0.1)


def test_the_kind_of_a_drain_in_an_older_log_follows_from_the_traffic(run_directory):
    directory = RunDirectory(run_directory)
    recording = Recording(Cluster.from_directory(directory))
    snapshot = recording.read_snapshot(recording.settings.get_cycle_start(9.5))
    state = replace(snapshot.link_state, withdrawn_routers=frozenset())
    completed = OfferedTraffic(directory).complete_snapshot(replace(snapshot, link_state=state))
    assert describe_cluster(completed, 5).sites_out_of_service == ["D"]
    assert completed.link_state == snapshot.link_state


@pytest.fixture(scope="module")
def intact_poll(tmp_path_factory):
    root = tmp_path_factory.mktemp("intact")
    run_command(
        "simulate", write_four_site_scenario(root / "scenario", 1), "--output", root / "run"
    )
    recording = Recording(Cluster.from_directory(RunDirectory(root / "run")))
    return replace(recording.read_snapshot(recording.last_time_s), is_live=True)


def stop_routers(snapshot, stopped_routers, has_live_links=False):
    """If a1 runs and the links are down, it has the traffic of a2."""
    routers = {index: e for index, e in snapshot.routers.items() if index not in stopped_routers}
    links = [link for each in stopped_routers for link in snapshot.topology.find_router_links(each)]
    if A1 in routers and not has_live_links:
        routers[A1] = replace(routers[A1], offered_gbps=2 * routers[A1].offered_gbps)
    return replace(
        snapshot,
        routers=routers,
        link_state=LinkState(frozenset([] if has_live_links else links)),
        node_errors={NodeId(Role.ROUTER, router): "refused" for router in stopped_routers},
    )


@pytest.mark.parametrize(
    ("stopped_routers", "has_live_links", "unreachable_gbps"),
    [([A2], False, 0), ([A2], True, 15), ([A1, A2], False, 30)],
)
def test_the_page_counts_only_the_polled_traffic_that_no_sibling_has(
    intact_poll, stopped_routers, has_live_links, unreachable_gbps
):
    history = LiveHistory(intact_poll.cluster)
    history.add_snapshot(intact_poll, None)
    snapshot = stop_routers(intact_poll, stopped_routers, has_live_links)
    status = history.add_snapshot(snapshot, None).overview.status
    assert (status.offered_gbps, status.unreachable_gbps) == approx((TOTAL_GBPS, unreachable_gbps))


@pytest.mark.parametrize(
    ("stopped_routers", "a1_readings", "unreachable_gbps"),
    [
        ([A2], [(0, 5), (12, 10)], 0),
        ([A1, A2], [(0, 5), (10.5, 5)], 30),
        ([A1, A2], [(0, 5), (13, 10)], 30),
    ],
)
def test_a_drivers_logged_traffic_counts_once(
    intact_poll, tmp_path, stopped_routers, a1_readings, unreachable_gbps
):
    directory = RunDirectory(tmp_path)
    write_four_site_scenario(directory.scenario_directory, 1)
    directory.deployment_directory.symlink_to(intact_poll.cluster.deployment_directory)
    for router, readings in (A1, a1_readings), (A2, [(0, 5), (10, 5)]):
        writer = EventLogWriter(directory.get_event_log_path(f"router-{router}"))
        for time_s, rate_gbps in readings:
            writer.append(events.OfferedRatesChanged(time_s, np.float32([0, 1, 1, 1]) * rate_gbps))
    snapshot = OfferedTraffic(directory).complete_snapshot(
        stop_routers(intact_poll, stopped_routers)
    )
    status = describe_cluster(snapshot, 5)
    assert (status.offered_gbps, status.unreachable_gbps) == approx((TOTAL_GBPS, unreachable_gbps))


def test_traffic_that_a_stopped_replayer_has_not_moved_is_lost(intact_poll):
    snapshot = stop_routers(intact_poll, [A2])
    replayer = NodeId(Role.REPLAYER, int(snapshot.network.router_slice[A2]))
    snapshot = replace(
        snapshot,
        routers=snapshot.routers | {A1: intact_poll.routers[A1]},
        node_errors=snapshot.node_errors | {replayer: "refused"},
    )
    status = describe_cluster(
        OfferedTraffic(snapshot.cluster.directory).complete_snapshot(snapshot), 5
    )
    assert (status.offered_gbps, status.unreachable_gbps) == approx((TOTAL_GBPS, 15))


def test_a_site_without_circuits_is_not_listed_as_out_of_service(intact_poll):
    network = replace(intact_poll.network, topology=intact_poll.topology.fail_links(DUCT_LINKS))
    snapshot = replace(intact_poll, cluster=replace(intact_poll.cluster, network=network))
    assert describe_cluster(snapshot, 5).sites_out_of_service is None


def test_status_names_the_traffic_that_ends_at_a_drained_router(intact_poll):
    """Nothing has moved yet, so all of the 90 Gbps to A end at one of its routers."""

    def get_rate(router):
        routers = frozenset([router])
        state = LinkState(drained_sites=routers, withdrawn_routers=routers)
        snapshot = replace(intact_poll, link_state=state, routers=sources)
        return describe_cluster(snapshot, 5).drained_router_gbps[ROUTERS[router]]

    def keep_target(router):
        return replace(router, offered_gbps=router.offered_gbps * [1, 0, 0, 0])

    sources = {index: keep_target(router) for index, router in intact_poll.routers.items()}
    assert get_rate(A1) + get_rate(A2) == approx(90)
    assert describe_cluster(intact_poll, 5).drained_router_gbps is None
