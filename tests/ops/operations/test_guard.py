"""The guard on scripted states. Sites 0 to 2 are a triangle, and 3 and 4 have two links to it."""

from dataclasses import replace
from itertools import pairwise
from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.model.errors import InputError
from geltrun.model.intent import (
    DEPLOYMENT_KEY,
    IntentKey,
    IntentKind,
    IntentRecord,
    Version,
    compute_name_key,
)
from geltrun.model.messages import LinkAdvertisement
from geltrun.model.migration import LoadedDeployments
from geltrun.model.paths import PathSet
from geltrun.model.plan import Allowance, ForwardingKind, PolicyTable, Routing
from geltrun.model.settings import LEASE_CYCLES, ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.operations import circuits
from geltrun.ops.operations.commands import write_flags
from geltrun.ops.operations.guard import Change, Guard
from geltrun.ops.operations.impact import Reaction
from geltrun.ops.operations.snapshot import ControllerPlan, Snapshot
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.scripted_routers import ScriptedRouters
from tests.topologies import build_topology

TRIANGLE = [(0, 1, 800, 1), (1, 2, 800, 1), (2, 0, 800, 1)]
LINKS = [*TRIANGLE, (3, 0, 400, 1), (3, 1, 98.4, 1), (4, 0, 400, 1), (4, 2, 98.4, 1)]
TOPOLOGY = build_topology(LINKS)
SETTINGS = ClusterSettings()
# To site 0. A drain of link 3 or of link 5 loses 0.8% of it.
OFFERED_GBPS = {1: 0.1, 3: 100.0, 4: 100.0}


@pytest.fixture(scope="module")
def deployment():
    source, rate_gbps = np.array([*OFFERED_GBPS], np.int32), np.array([[*OFFERED_GBPS.values()]])
    history = TrafficSeries(source, 0 * source, rate_gbps, 0.0, 300.0)
    provisioned = provision_deployment(TOPOLOGY, history, ProvisionSettings(slice_count=1))
    return replace(provisioned, deployment_id="old")


class Cluster(ScriptedRouters):
    def __init__(self, deployment):
        super().__init__(5, "old")
        self.deployments, self.policies, self.link_advertisements = {"old": deployment}, {}, ()
        self.controlled_slices, self.settings = [0], SETTINGS
        self.offered_byte_count, self.expired_routings, self.controller_plans = 1, {}, {}

    def fail_links(self, *links):
        self.link_advertisements = tuple(LinkAdvertisement(site, 1, links) for site in range(5))

    def build_migration(self, topology):
        source = self.deployments["old"]
        target = replace(circuits.replace_topology(source, topology), deployment_id="new")
        return Change(migration=(source, target))

    def load_target(self, change, selection):
        self.deployments["new"] = change.migration[1]
        selections = (selection,) * change.migration[1].network.slice_count
        record = IntentRecord(DEPLOYMENT_KEY, Version(1), selections=selections)
        self.update_states(selection=selection, records=(record,))

    def write_flag(self, kind, target):
        self.run_command(write_flags(self.states, [IntentKey(kind, target)], True, Version(1)))

    def build_router_state(self, site):
        state = self.states[site]
        active = self.deployments[state.selection.active_id]
        status = SimpleNamespace(
            router=site,
            deployment_id=active.deployment_id,
            advertisements=state.records + self.link_advertisements,
            kind=ForwardingKind.SAFE if site in self.expired_routings else ForwardingKind.PLAN,
            safe_at_s=LEASE_CYCLES * SETTINGS.cycle_s,
            granted_units=b"",
            has_failed_write=False,
        )
        return SimpleNamespace(
            status=status,
            time_s=0.0,
            ungranted_arc_count=0,
            offered_gbps=OFFERED_GBPS.get(site, 0.0) * np.eye(5)[0],
            offered_byte_count=np.full(5, self.offered_byte_count),
            policies=self.policies.get(site, active.safe_routings[site].policies),
            allowance=Allowance.from_dense(active.share[0]),
            expired_routing=self.expired_routings.get(site),
        )

    def check_drain(self, link, start_states=None):
        self.check_change(Change(frozenset([link])), start_states)

    def build_snapshot(self, migration=()):
        routers = {site: self.build_router_state(site) for site in self.states}
        deployments = self.deployments | {each.deployment_id: each for each in migration}
        site_slice = max((each.network.router_slice for each in deployments.values()), key=len)
        served_routers = np.flatnonzero(np.isin(site_slice, self.controlled_slices)).tolist()
        plans = {site: ControllerPlan("old", e) for site, e in self.controller_plans.items()}
        return Snapshot(deployments, self.settings, routers, served_routers, plans)

    def check_change(self, change, start_states=None):
        snapshot = self.build_snapshot(change.migration or ())
        Guard(change, start_states or self.states, self.states, snapshot).check_change()


@pytest.fixture
def cluster(deployment):
    return Cluster(deployment)


def test_drain_is_checked_against_a_prepared_deployment(cluster):
    cluster.check_drain(4)
    change = cluster.build_migration(TOPOLOGY.fail_links([3]))
    cluster.load_target(change, LoadedDeployments("old", "new", is_prepared=True))
    with pytest.raises(InputError, match=r"in deployment new .* cut off site 's3'"):
        cluster.check_drain(4)


@pytest.mark.parametrize(
    ("link", "expected_text"), [(4, "cut off site 's3'"), (5, r"lose 1\.\d+%")]
)
def test_drain_includes_a_retirement_that_finished_after_its_start(cluster, link, expected_text):
    start_states = cluster.states
    cluster.load_target(cluster.build_migration(TOPOLOGY.fail_links([3])), LoadedDeployments("new"))
    with pytest.raises(InputError, match=expected_text):
        cluster.check_drain(link, start_states)


def test_drain_includes_a_resize_that_had_its_turn_first(cluster):
    start_states = cluster.states
    for capacity_gbps in 300, 10:
        change = cluster.build_migration(circuits.set_capacity(TOPOLOGY, "3", capacity_gbps))
        cluster.load_target(change, LoadedDeployments("new"))
        if capacity_gbps == 300:
            cluster.check_drain(4, start_states)
    with pytest.raises(InputError, match=r"lose 4\d"):
        cluster.check_drain(4, start_states)


def test_limit_applies_to_the_joint_loss_of_concurrent_drains(cluster):
    start_states = cluster.states
    cluster.write_flag(IntentKind.LINK_DRAIN, 3)
    with pytest.raises(InputError, match=r"^together with .* this would lose 1\.\d+%"):
        cluster.check_drain(5, start_states)
    cluster.check_drain(5)


def test_harmless_drain_is_accepted_after_concurrent_forced_ones(cluster):
    start_states = cluster.states
    for link in 3, 5:
        cluster.write_flag(IntentKind.LINK_DRAIN, link)
    cluster.check_drain(1, start_states)


def test_drain_that_starts_over_is_checked_although_its_record_is_in_force(cluster):
    start_states = cluster.states
    for link in 3, 4:
        cluster.write_flag(IntentKind.LINK_DRAIN, link)
    with pytest.raises(InputError, match="cut off site 's3'"):
        cluster.check_drain(4, start_states)


def test_path_above_the_segment_depth_connects_no_pair(cluster, deployment):
    cluster.check_drain(3)
    network = replace(deployment.network, max_segment_depth=2)
    cluster.deployments["old"] = replace(deployment, network=network)
    with pytest.raises(InputError, match="cut off site 's3' from 1 sites"):
        cluster.check_drain(3)


def test_unforced_drain_needs_a_majority_of_the_routers(cluster):
    del cluster.states[0], cluster.states[1]
    cluster.check_drain(4)
    del cluster.states[2]
    with pytest.raises(InputError, match="2 routers respond; expected at least 3"):
        cluster.check_drain(4)


def test_unresponsive_router_counts_with_its_forecast(cluster):
    cluster.load_target(
        cluster.build_migration(circuits.set_capacity(TOPOLOGY, "4", 10)), LoadedDeployments("new")
    )
    del cluster.states[3]
    with pytest.raises(InputError, match="of all traffic"):
        cluster.check_drain(3)
    cluster.link_advertisements = LinkAdvertisement(0, 1, (3,)), LinkAdvertisement(1, 1, (4,))
    with pytest.raises(InputError, match=r"^once every router.* of all traffic"):
        cluster.check_drain(3)
    cluster.check_drain(4)


def test_last_link_of_a_restarting_router_is_not_drained(cluster):
    cluster.write_flag(IntentKind.LINK_DRAIN, 4)
    cluster.link_advertisements = LinkAdvertisement(0, 1, (3,)), LinkAdvertisement(1, 1, (4,))
    cluster.check_drain(3)  # The link has failed, since both of its routers respond.
    del cluster.states[3]
    with pytest.raises(InputError, match="cut off site 's3'"):
        cluster.check_drain(3)


def test_last_circuit_of_a_site_is_not_retired_while_its_router_is_down(cluster):
    change = cluster.build_migration(TOPOLOGY.fail_links([3, 4]))
    cluster.link_advertisements = LinkAdvertisement(0, 1, (3,)), LinkAdvertisement(1, 1, (4,))
    del cluster.states[3]
    with pytest.raises(InputError, match="cut off site 's3'"):
        cluster.check_change(change)
    cluster.write_flag(IntentKind.SITE_DRAIN, 3)
    with pytest.raises(InputError, match="cut off site 's3'"):
        cluster.check_change(change)
    topology = circuits.add_circuit(TOPOLOGY.fail_links([3, 4]), "X-1", ["s3", "s2"], 1, 400)
    cluster.check_change(cluster.build_migration(topology))


def test_link_that_joins_a_drained_group_is_checked_without_the_added_circuit(cluster):
    cluster.write_flag(IntentKind.LINK_DRAIN, 4)
    cluster.write_flag(*compute_name_key("Group", "duct"))
    topology = circuits.add_circuit(TOPOLOGY, "X-1", ["s3", "s2"], 1, 400)
    cluster.check_change(cluster.build_migration(replace(topology, risk_groups={"other": (3,)})))
    with pytest.raises(InputError, match=r"before the commit, .* cut off site 's3'"):
        cluster.check_change(cluster.build_migration(replace(topology, risk_groups={"duct": (3,)})))


def test_resize_of_a_failed_link_is_checked_for_its_heal(cluster):
    topology = circuits.set_capacity(TOPOLOGY, "4", 10)
    cluster.deployments["old"] = circuits.replace_topology(cluster.deployments["old"], topology)
    cluster.fail_links(3)
    cluster.check_change(cluster.build_migration(topology.fail_links([3])))
    with pytest.raises(InputError, match=r"^once every router.* of all traffic"):
        cluster.check_change(cluster.build_migration(circuits.set_capacity(topology, "3", 10)))


@pytest.mark.parametrize("other_links", [(), (6,)])
def test_drain_is_checked_for_the_return_of_one_of_two_routers(cluster, other_links):
    del cluster.states[3]
    cluster.fail_links(3, 4)
    cluster.check_drain(4)
    cluster.write_flag(IntentKind.LINK_DRAIN, 5)
    del cluster.states[0]
    cluster.fail_links(0, 2, 3, 4, 5, *other_links)
    cluster.controlled_slices = [] if other_links else [0]
    with pytest.raises(InputError, match=r"while router-0 is down, .* cut off site 's3'"):
        cluster.check_drain(4)


@pytest.mark.parametrize("other_links", [(), (7, 8)])
def test_site_drain_is_checked_for_the_heal_of_one_of_two_links(cluster, other_links):
    """Once link 4 alone has healed, site 3 needs the transit through site 1."""
    topology = TOPOLOGY
    for name, site_name in ("X-7", "s2"), ("X-8", "s2"), ("X-9", "s3"):
        topology = circuits.add_circuit(topology, name, [site_name, "s0"], 1, 10)
    cluster.deployments["old"] = circuits.replace_topology(cluster.deployments["old"], topology)
    change = Change(sites=frozenset([1]))
    cluster.fail_links(4, *other_links)
    cluster.check_change(change)
    cluster.fail_links(3, 4, *other_links)
    with pytest.raises(InputError, match=r"while link 3 is down, .* of all traffic"):
        cluster.check_change(change)


def build_share_migration(cluster, old_shares, new_shares):
    """Select static shares. Both arguments have the slice's shares of links 3 and 4."""
    cluster.settings, deployments = replace(SETTINGS, share_mode=ShareMode.STATIC), []
    for deployment_id, link_shares in ("old", old_shares), ("new", new_shares):
        share = cluster.deployments["old"].share.copy()
        share[0, TOPOLOGY.link_arcs[3:5]] = np.array(link_shares)[:, None]
        deployments.append(
            replace(cluster.deployments["old"], deployment_id=deployment_id, share=share)
        )
    cluster.deployments["old"] = deployments[0]
    return Change(migration=tuple(deployments))


def test_prepare_is_checked_on_the_smaller_of_both_shares(cluster):
    cluster.check_change(build_share_migration(cluster, (1, 0.1), (0.5, 1)))
    change = build_share_migration(cluster, (1, 0.1), (0.1, 1))
    with pytest.raises(InputError, match=r"until the commit, this would lose 25\."):
        cluster.check_change(change)
    cluster.settings = replace(SETTINGS, share_mode=ShareMode.DYNAMIC)
    cluster.check_change(change)
    cluster.settings = replace(SETTINGS, share_mode=ShareMode.STATIC)
    cluster.load_target(change, LoadedDeployments("old", "new", is_prepared=True))
    cluster.check_change(change)  # The commit ends that loss.


def test_drain_is_checked_on_the_shares_of_a_prepared_slice(cluster):
    topology = circuits.add_circuit(TOPOLOGY, "X-7", ["s3", "s2"], 1, 400)
    cluster.deployments["old"] = circuits.replace_topology(cluster.deployments["old"], topology)
    change = build_share_migration(cluster, (1, 0.1), (0.1, 1))
    cluster.load_target(change, LoadedDeployments("new", "old"))
    cluster.check_drain(7)
    cluster.load_target(change, LoadedDeployments("old", "new", is_prepared=True))
    with pytest.raises(InputError, match=r"this would lose 25\."):
        cluster.check_drain(7)


def test_site_drain_is_checked_for_the_end_of_a_freeze(cluster):
    cluster.load_target(
        cluster.build_migration(circuits.set_capacity(TOPOLOGY, "3", 10)), LoadedDeployments("new")
    )
    cluster.policies = {
        site: each.policies
        for site, each in enumerate(
            circuits.recompute_safe_plans(cluster.deployments["new"]).safe_routings
        )
    }
    cluster.write_flag(IntentKind.FREEZE, 0)
    with pytest.raises(InputError, match=r"no slice is frozen, .* of all traffic"):
        cluster.check_change(Change(sites=frozenset([1])))


def test_drain_is_checked_for_the_return_of_a_controller(cluster):
    cluster.load_target(
        cluster.build_migration(circuits.set_capacity(TOPOLOGY, "4", 10)), LoadedDeployments("new")
    )
    deployment, cluster.controlled_slices = cluster.deployments["new"], []
    routings = [
        replace(each, allowance=Allowance.from_dense(deployment.share[0] / 1e4))
        for each in deployment.safe_routings
    ]
    cluster.deployments["new"] = replace(deployment, safe_routings=tuple(routings))
    with pytest.raises(InputError, match=r"controller works .* of all traffic"):
        cluster.check_drain(3)


def build_policies(arc):
    return PolicyTable.from_flows(np.zeros(1, np.int32), PathSet.from_lists([[[arc]]]), np.ones(1))


def test_frozen_router_is_connected_only_by_its_own_paths(cluster):
    cluster.policies[1] = build_policies(TOPOLOGY.find_arc("s1", "s0"))
    cluster.check_drain(0)
    cluster.write_flag(IntentKind.FREEZE, 0)
    with pytest.raises(InputError, match="cut off site"):
        cluster.check_drain(0)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_drain_is_predicted_while_routers_use_an_added_bundle(cluster, is_frozen):
    topology = circuits.add_circuit(TOPOLOGY, "X-1", ["s1", "s4"], 1, 100)
    cluster.load_target(cluster.build_migration(topology), LoadedDeployments("new", "old"))
    arcs = [topology.find_arc(*ends) for ends in (("s1", "s4"), ("s4", "s0"), ("s1", "s0"))]
    paths = PathSet.from_lists([[arcs[:2], arcs[2:]]])
    cluster.policies[1] = PolicyTable.from_flows(np.zeros(1, np.int32), paths, np.ones(2))
    if is_frozen:
        cluster.write_flag(IntentKind.FREEZE, 0)
    cluster.check_drain(1)
    cluster.check_drain(7)


def test_return_to_a_smaller_topology_is_checked_with_the_drains_in_force(cluster):
    change = cluster.build_migration(circuits.add_circuit(TOPOLOGY, "X-1", ["s3", "s2"], 1, 400))
    cluster.load_target(change, LoadedDeployments("new"))
    reversal, states = Change(migration=change.migration[::-1]), cluster.states
    cluster.write_flag(IntentKind.LINK_DRAIN, 7)
    cluster.check_change(reversal)
    cluster.states = states
    for link in 3, 4:
        cluster.write_flag(IntentKind.LINK_DRAIN, link)
    with pytest.raises(InputError, match="cut off site 's3'"):
        cluster.check_change(reversal)


def test_migration_that_only_lowers_shares_includes_a_concurrent_drain(cluster, deployment):
    share = deployment.share.copy()
    share[:, TOPOLOGY.link_arcs[4]] = 0.5
    change = Change(migration=(deployment, replace(deployment, deployment_id="new", share=share)))
    cluster.check_change(change)
    start_states = cluster.states
    cluster.write_flag(IntentKind.LINK_DRAIN, 3)
    with pytest.raises(InputError, match="this would lose"):
        cluster.check_change(change, start_states)


def test_going_back_counts_only_the_loss_of_routers_that_have_committed(cluster):
    migration = cluster.build_migration(circuits.set_capacity(TOPOLOGY.fail_links([3]), "4", 10))
    cluster.check_change(replace(migration, migrated_routers=frozenset([3])))
    with pytest.raises(InputError, match="of all traffic"):
        cluster.check_change(replace(migration, migrated_routers=frozenset([4])))


def test_earlier_drain_of_an_added_circuit_is_not_concurrent(cluster):
    topology = circuits.add_circuit(TOPOLOGY, "X-1", ["s3", "s0"], 1, 400)
    source = cluster.deployments["old"]
    cluster.deployments["old"] = replace(
        circuits.replace_topology(source, topology), deployment_id="old"
    )
    smaller = replace(source, deployment_id="new")  # Its ID sorts first.
    cluster.load_target(Change(migration=(source, smaller)), LoadedDeployments("old", "new"))
    cluster.write_flag(IntentKind.LINK_DRAIN, 5)
    cluster.write_flag(IntentKind.LINK_DRAIN, 7)
    cluster.check_drain(3)  # It loses 0.8%, as the drain of link 5 does.


def test_drain_is_predicted_without_loans_from_a_frozen_slice(cluster, deployment):
    topology, site_slice = circuits.set_capacity(TOPOLOGY, "4", 150), np.int32([0, 0, 0, 0, 1])
    network = replace(deployment.network, topology=topology, slice_count=2, site_slice=site_slice)
    share = np.full((2, topology.arc_count), 0.5)
    cluster.deployments["old"] = replace(deployment, network=network, share=share)
    cluster.settings = replace(SETTINGS, share_mode=ShareMode.DYNAMIC)
    cluster.controlled_slices = [0, 1]
    cluster.check_drain(3)
    cluster.write_flag(IntentKind.FREEZE, 1)
    with pytest.raises(InputError, match=r"^this would lose 12\."):
        cluster.check_drain(3)


def test_router_that_has_counted_no_traffic_yet_counts_with_its_forecast(cluster, monkeypatch):
    topology = circuits.set_capacity(TOPOLOGY, "4", 10)
    cluster.deployments["old"] = circuits.replace_topology(cluster.deployments["old"], topology)
    monkeypatch.setitem(OFFERED_GBPS, 3, 0.0)
    cluster.check_drain(3)
    cluster.offered_byte_count = 0
    with pytest.raises(InputError, match="of all traffic"):
        cluster.check_drain(3)


def build_site_migration(cluster, retired_links):
    """Add site 5 between sites 3 and 0. Its router has not started."""
    source = cluster.deployments["old"]
    topology = build_topology([*LINKS, (5, 3, 400, 1), (5, 0, 400, 1)]).fail_links(retired_links)
    network = replace(source.network, site_slice=np.zeros(6, np.int32))
    target = circuits.replace_topology(replace(source, network=network), topology)
    return Change(migration=(source, replace(target, deployment_id="new")))


def test_migration_is_checked_for_the_time_before_an_added_router_starts(cluster):
    cluster.policies[4] = build_policies(TOPOLOGY.find_arc("s4", "s0"))
    cluster.check_change(build_site_migration(cluster, ()))
    cluster.check_change(build_site_migration(cluster, (5,)))
    with pytest.raises(InputError, match=r"^until the start of router-5, .* cut off site 's3'"):
        cluster.check_change(build_site_migration(cluster, (3, 4)))
    cluster.controlled_slices = []  # These safe plans do not need the added site.
    cluster.check_change(build_site_migration(cluster, ()))


def test_freeze_is_checked_before_a_prepared_router_has_started(cluster):
    change = build_site_migration(cluster, ())
    cluster.load_target(change, LoadedDeployments("old", "new", is_prepared=True))
    cluster.fail_links(*range(TOPOLOGY.link_count, change.migration[1].network.topology.link_count))
    assert cluster.build_snapshot().stopped_routers == {5}
    cluster.check_change(Change(frozen_slice=0))


def test_commit_is_checked_on_the_smaller_safe_allowances_until_the_finish(cluster):
    def set_safe_path(deployment, *sites):
        topology, routings = deployment.network.topology, list(deployment.safe_routings)
        arcs = [topology.find_arc(*hop) for hop in pairwise(sites)]
        policies = PolicyTable.from_flows(np.int32([0]), PathSet.from_lists([[arcs]]), np.ones(1))
        fraction = np.isin(range(topology.arc_count), arcs) * deployment.share[0]
        routings[3] = Routing(policies, Allowance.from_dense(fraction))
        return replace(deployment, safe_routings=tuple(routings))

    topology = circuits.set_capacity(TOPOLOGY, "4", 400)
    source = circuits.replace_topology(cluster.deployments["old"], topology)
    source = cluster.deployments["old"] = set_safe_path(source, "s3", "s0")
    cluster.controlled_slices = []
    topology = circuits.add_circuit(topology, "X-7", ["s3", "s4"], 1, 400)
    target = cluster.build_migration(topology).migration[1]
    with pytest.raises(InputError, match=r"until the finish, this would lose 4\d"):
        cluster.check_change(Change(migration=(source, set_safe_path(target, "s3", "s1", "s0"))))
    # No controller of the old deployment has an allowance on an added bundle to give away.
    routings = list(source.safe_routings)
    arc = topology.find_arc("s4", "s0")
    allowance = Allowance.from_dense(routings[3].allowance.to_dense(14) + 0.5 * np.eye(14)[arc])
    routings[3] = Routing(routings[3].policies, allowance)
    source = cluster.deployments["old"] = replace(source, safe_routings=tuple(routings))
    cluster.check_change(Change(migration=(source, set_safe_path(target, "s3", "s4", "s0"))))


def test_added_link_counts_as_up_until_every_router_has_loaded_it(cluster):
    topology = circuits.add_circuit(TOPOLOGY.fail_links([3, 4]), "X-7", ["s3", "s2"], 1, 400)
    change = cluster.build_migration(topology)
    cluster.load_target(change, LoadedDeployments("old", "new", is_prepared=True))
    cluster.fail_links(7)
    with pytest.raises(InputError, match="cut off site 's3'"):
        cluster.check_change(change)
    cluster.update_states([3], selection=LoadedDeployments("old"))
    cluster.check_change(change)


def test_drain_is_checked_for_the_return_of_a_frozen_slices_controller(cluster):
    cluster.policies[3] = build_policies(TOPOLOGY.find_arc("s3", "s0"))
    cluster.controlled_slices = []
    deployment = cluster.deployments["old"]
    target = circuits.recompute_safe_plans(
        cluster.build_migration(TOPOLOGY.fail_links([3])).migration[1]
    )
    cluster.deployments["old"] = replace(deployment, safe_routings=target.safe_routings)
    cluster.check_drain(3)
    cluster.write_flag(IntentKind.FREEZE, 0)
    with pytest.raises(InputError, match=r"is frozen and gets no new plans, .* cut off site"):
        cluster.check_drain(3)


@pytest.mark.parametrize("share_mode", list(ShareMode))
def test_commit_of_one_slice_is_not_offset_by_the_gain_of_another(cluster, deployment, share_mode):
    """The migration takes 50 Gbps from site 3 of slice 0, and gives as much to site 4."""

    def resize_links(first_gbps, second_gbps):
        topology = circuits.set_capacity(TOPOLOGY.fail_links([4, 6]), "3", first_gbps)
        return circuits.set_capacity(topology, "5", second_gbps)

    topology, site_slice = resize_links(400, 50), np.int32([0, 0, 0, 0, 1])
    network = replace(deployment.network, topology=topology, slice_count=2, site_slice=site_slice)
    share = np.full((2, topology.arc_count), 0.5)
    cluster.deployments["old"] = replace(deployment, network=network, share=share)
    cluster.settings, cluster.controlled_slices = replace(SETTINGS, share_mode=share_mode), [0, 1]
    change = cluster.build_migration(resize_links(50, 400))
    cluster.load_target(change, LoadedDeployments("old", "new", is_prepared=True))
    cluster.check_change(change)
    cluster.check_change(replace(change, deferred_slices=frozenset([0])))
    with pytest.raises(InputError, match=r"^until the other slices commit, .* of all traffic"):
        cluster.check_change(replace(change, deferred_slices=frozenset([1])))


@pytest.mark.parametrize("stopped_node", ["controller", "router"])
def test_drain_is_checked_for_the_renewal_of_an_expired_plan(cluster, stopped_node):
    def set_expired_paths(*site_lists):
        arcs = [[topology.find_arc(*hop) for hop in pairwise(sites)] for sites in site_lists]
        flow_gbps = np.full(len(arcs), OFFERED_GBPS[3] / len(arcs))
        policies = PolicyTable.from_flows(np.int32([0]), PathSet.from_lists([arcs]), flow_gbps)
        routing = Routing(policies, Allowance.from_dense(deployment.share[0]))
        if stopped_node == "controller":
            cluster.expired_routings[3] = routing
        else:
            cluster.controller_plans[3] = routing

    topology = circuits.set_capacity(TOPOLOGY, "4", 50)
    topology = circuits.add_circuit(topology, "X-7", ["s3", "s2"], 1, 400)
    deployment = circuits.replace_topology(cluster.deployments["old"], topology)
    without_link = circuits.replace_topology(deployment, topology.fail_links([3]))
    safe_routings = circuits.recompute_safe_plans(without_link).safe_routings
    cluster.deployments["old"] = replace(deployment, safe_routings=safe_routings)
    if stopped_node == "controller":
        cluster.controlled_slices = []
    else:
        del cluster.states[3]
        cluster.fail_links(3, 4, 7)
    cluster.write_flag(IntentKind.FREEZE, 0)
    set_expired_paths(["s3", "s0"])
    cluster.check_drain(3)  # The controller would replace that plan.
    set_expired_paths(["s3", "s0"], ["s3", "s1", "s0"])
    with pytest.raises(InputError, match=r"no new plans, this would lose 2\d\."):
        cluster.check_drain(3)


def test_link_drain_needs_the_frozen_plan_of_a_stopped_router(cluster):
    cluster.write_flag(IntentKind.FREEZE, 0)
    del cluster.states[3]
    cluster.fail_links(3, 4)
    with pytest.raises(InputError, match="the frozen plan of router-3 is unknown"):
        cluster.check_drain(4)
    cluster.check_change(Change(sites=frozenset([3])))
    cluster.check_change(cluster.build_migration(circuits.set_capacity(TOPOLOGY, "4", 400)))
    cluster.write_flag(IntentKind.LINK_DRAIN, 4)
    cluster.check_drain(4)


def test_lower_segment_depth_removes_the_long_paths_of_a_frozen_plan(cluster, deployment):
    topology = circuits.set_capacity(TOPOLOGY, "3", 50)
    source = cluster.deployments["old"] = circuits.replace_topology(deployment, topology)
    arcs = [
        topology.find_arc(*ends)
        for ends in (("s3", "s0"), ("s3", "s1"), ("s1", "s2"), ("s2", "s0"))
    ]
    paths = PathSet.from_lists([[arcs[:1], arcs[1:]]])
    cluster.policies[3] = PolicyTable.from_flows(np.int32([0]), paths, np.full(2, 50.0))
    network = replace(source.network, max_segment_depth=2)
    change = Change(migration=(source, replace(source, deployment_id="new", network=network)))
    cluster.check_change(change)
    cluster.write_flag(IntentKind.FREEZE, 0)
    with pytest.raises(InputError, match=r"^this would lose 2\d\."):
        cluster.check_change(change)


@pytest.mark.parametrize("frozen_sites", [[2, 3], [3]])
def test_drain_is_checked_for_the_return_of_a_whole_frozen_slice(cluster, frozen_sites):
    topology = circuits.set_capacity(TOPOLOGY, "4", 50)
    topology = circuits.add_circuit(topology, "X-7", ["s3", "s2"], 1, 400)
    deployment = circuits.replace_topology(cluster.deployments["old"], topology)
    site_slice = np.int32(np.isin(range(5), frozen_sites))
    network = replace(deployment.network, slice_count=2, site_slice=site_slice)
    deployment = replace(deployment, network=network, share=np.full((2, topology.arc_count), 0.5))
    cluster.deployments["old"], cluster.controlled_slices = deployment, [0, 1]
    site_lists = ["s3", "s0"], ["s3", "s1", "s0"]
    arcs = [[topology.find_arc(*hop) for hop in pairwise(sites)] for sites in site_lists]
    policies = PolicyTable.from_flows(np.int32([0]), PathSet.from_lists([arcs]), np.full(2, 50.0))
    routing = Routing(policies, Allowance.from_dense(deployment.share[1]))
    cluster.controller_plans[3] = routing
    del cluster.states[3]
    cluster.fail_links(3, 4, 7)
    cluster.check_drain(3)
    cluster.write_flag(IntentKind.FREEZE, 1)
    with pytest.raises(InputError, match="no new plans, this would lose"):
        cluster.check_drain(3)


@pytest.mark.parametrize(
    ("cycle_s", "age_s", "expected_reaction"),
    [(1, 2, Reaction.NEW_PLAN), (2, 6, Reaction.SAFE_PLAN), (300, 451, Reaction.SAFE_PLAN)],
)
def test_a_rollout_of_one_second_is_no_missed_cycle(cluster, cycle_s, age_s, expected_reaction):
    state = cluster.build_router_state(3)
    state.status.safe_at_s = LEASE_CYCLES * cycle_s - age_s
    settings = replace(SETTINGS, cycle_s=cycle_s)
    snapshot = Snapshot(cluster.deployments, settings, {3: state}, [3], {})
    assert snapshot.find_reaction(3, snapshot.faults) is expected_reaction
