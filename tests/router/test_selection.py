"""Which deployment a router runs, given its cached selection and its records."""

from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import pytest

from checking.contended_network import build_contended_network
from geltrun.model.codec import encode_value
from geltrun.model.events import MigrationStepApplied
from geltrun.model.intent import DEPLOYMENT_KEY, IntentRecord, Version
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.migration import LoadedDeployments
from geltrun.model.node import NodeId, Role
from geltrun.model.settings import ClusterSettings
from geltrun.protocols.rpc.forwarding_messages import decode_link_state, encode_link_state
from geltrun.router.core import Router, build_initial_record
from geltrun.router.intent import FLOODING_TIME_S, IntentReplica
from geltrun.router.lease import RouterRecord
from geltrun.router.migration import compute_usable_share
from geltrun.storage.deployment import write_deployment
from geltrun.storage.selection import DeploymentCatalog

pytestmark = pytest.mark.usefixtures("silence_logging")

OLD_ID, NEW_ID = "0" * 16, "1" * 16
OLD, NEW = LoadedDeployments(OLD_ID), LoadedDeployments(NEW_ID)
PREPARED = LoadedDeployments(OLD_ID, NEW_ID, is_prepared=True)
COMMITTED = LoadedDeployments(NEW_ID, OLD_ID)
DEPLOYMENT = build_contended_network(2, is_saturated=True)[1]
NODE = NodeId(Role.ROUTER, 2)  # of slice 0


@pytest.fixture
def catalog(tmp_path):
    write_deployment(replace(DEPLOYMENT, deployment_id=OLD_ID), tmp_path / "deployment")
    write_deployment(replace(DEPLOYMENT, deployment_id=NEW_ID), tmp_path / "migration" / NEW_ID)
    return DeploymentCatalog(tmp_path / "deployment")


@pytest.fixture
def load_config(catalog):
    return lambda selection: catalog.read_router_config(NODE.index, selection)


def start_router(load_config, cached_selection):
    config = load_config(cached_selection)
    record = build_initial_record(config)
    return Router(config, ClusterSettings(), record, [].append, 0.0, 1, True, load_config)


def test_cached_selection_without_a_record_is_replaced_by_the_first_deployment(load_config):
    router = start_router(load_config, NEW)
    router.advance(FLOODING_TIME_S)
    assert (router.config.deployment_id, router.is_caught_up) == (OLD_ID, True)


def test_copy_of_the_last_step_is_used_only_by_a_complete_mirror_of_its_cluster(catalog):
    earlier, record = (
        IntentRecord(DEPLOYMENT_KEY, Version(1, 2**61, step), False, (selection,) * 2)
        for step, selection in enumerate([COMMITTED, NEW])
    )
    for each in record, earlier:
        catalog.write_step("cluster", each)
    assert catalog.read_mirrored_step("cluster", NODE) == record
    assert catalog.read_mirrored_step("other", NODE) is None
    assert catalog.read_mirrored_step("cluster", NodeId(Role.CONTROLLER, 0)) is None
    (catalog.get_directory(NEW_ID) / "router-0.msgpack.zst").unlink()
    assert catalog.read_mirrored_step("cluster", NODE) is None


def test_starting_router_keeps_its_cached_topology_to_reach_its_neighbours(load_config):
    config, database = load_config(NEW), LinkStateDatabase(DEPLOYMENT.network.topology)
    replica = IntentReplica(config, database, RouterRecord(NODE.index), load_config, [].append)
    assert replica.follow_selection(config, 0.0, is_starting=True) is config
    assert not replica.is_current(0.0)
    assert replica.follow_selection(config, 1.0, is_starting=False).deployment_id == OLD_ID


def test_start_on_a_cached_selection_without_the_plans_deployment_is_logged(load_config):
    config, database = load_config(NEW), LinkStateDatabase(DEPLOYMENT.network.topology)
    record, logged = RouterRecord(NODE.index, plan=SimpleNamespace(deployment_id=OLD_ID)), []
    replica = IntentReplica(config, database, record, load_config, logged.append)
    for now_s in 1.0, 2.0:
        replica.follow_selection(config, now_s, is_starting=True)
    assert [(each.time_s, type(each)) for each in logged] == [(1.0, MigrationStepApplied)]


def test_stored_plan_of_an_unrecorded_migration_becomes_a_record(load_config):
    database = LinkStateDatabase(DEPLOYMENT.network.topology)
    record = RouterRecord(NODE.index, plan=SimpleNamespace(deployment_id=NEW_ID))
    IntentReplica(load_config(NEW), database, record, load_config, [].append)
    assert database.intent.selections == (NEW, NEW)


@pytest.mark.parametrize(
    ("other_selection", "policed_id", "has_missed_step"),
    [(PREPARED, NEW_ID, False), (PREPARED, OLD_ID, True), (OLD, OLD_ID, True)],
)
def test_router_uses_the_smaller_share_after_missing_a_step_of_another_slice(
    tmp_path, load_config, other_selection, policed_id, has_missed_step
):
    """The switch of the policers is such a step."""
    deployment = replace(DEPLOYMENT, deployment_id=OLD_ID, share=DEPLOYMENT.share[::-1].copy())
    write_deployment(deployment, tmp_path / "deployment")
    router = start_router(load_config, OLD)
    prepared = PREPARED, other_selection
    steps = (prepared, OLD_ID), (prepared, policed_id), ((COMMITTED, PREPARED), NEW_ID)
    for index, step in enumerate(steps):
        record = IntentRecord.from_selections(Version(index), *step, is_forced=False)
        router.receive_advertisements([record], 10.0)
    old_share, new_share = load_config(OLD).share, load_config(NEW).share
    assert (new_share > old_share).any()
    first_share = new_share.clip(max=old_share) if has_missed_step else new_share
    for delay_s, expected_share in (
        (0.0, first_share),
        (FLOODING_TIME_S - 0.01, first_share),
        (FLOODING_TIME_S, new_share),
    ):
        router.advance(10.0 + delay_s)
        assert router.is_caught_up
        assert compute_usable_share(router.config) == pytest.approx(expected_share)


def test_returning_router_waits_with_the_neighbour_that_it_made_skip_a_step(catalog, load_config):
    record = IntentRecord(DEPLOYMENT_KEY, Version(1), selections=(COMMITTED, PREPARED))
    stored = encode_value(RouterRecord(NODE.index, intent=(record,)))
    router = Router(
        load_config(COMMITTED), ClusterSettings(), stored, [].append, 10.0, 1, False, load_config
    )
    router.set_down_links((), 10.0)
    for site in router.synchronizer.bundles:
        neighbour = start_router(partial(catalog.read_router_config, site), OLD)
        neighbour.receive_advertisements([record], 10.0)
        response = neighbour.synchronizer.build_update(NODE.index, 10.0)
        router.receive_response(site, decode_link_state(encode_link_state(response)), 0.0, 10.0)
    router.advance(9.9 + FLOODING_TIME_S)
    assert router.synchronizer.is_synchronized
    assert not router.is_caught_up
    router.advance(10.0 + FLOODING_TIME_S)
    assert router.is_caught_up


def test_selection_of_a_cluster_with_another_first_deployment_is_ignored(catalog, tmp_path):
    catalog.write_selection(NODE, NEW)
    write_deployment(replace(DEPLOYMENT, deployment_id="2" * 16), tmp_path / "deployment")
    assert DeploymentCatalog(tmp_path / "deployment").read_selection(NODE).active_id == "2" * 16


@pytest.mark.parametrize("name", ["manifest.json", "network.msgpack.zst", "share-1.msgpack.zst"])
def test_damaged_file_does_not_prevent_a_start_and_is_requested(catalog, load_config, name):
    catalog.write_selection(NODE, NEW)
    path = catalog.get_directory(NEW_ID) / name
    content = path.read_bytes()
    path.write_bytes(content[:5])
    assert catalog.read_start_config(NODE, load_config).deployment_id == OLD_ID
    assert catalog.store_file(NODE, NEW_ID, "", b"") == name
    assert catalog.store_file(NODE, NEW_ID, name, content) == ""
    assert catalog.read_start_config(NODE, load_config).deployment_id == NEW_ID


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a router that hears at once of the steps of two migrations admits nothing for 3 s",
)
def test_router_admits_traffic_after_missing_the_steps_of_two_migrations(tmp_path, load_config):
    third_id = "2" * 16
    write_deployment(replace(DEPLOYMENT, deployment_id=third_id), tmp_path / "migration" / third_id)
    router = start_router(load_config, OLD)
    selections = (LoadedDeployments(third_id, NEW_ID),) * 2
    record = IntentRecord(DEPLOYMENT_KEY, Version(1), selections=selections)
    router.receive_advertisements([record], 10.0)
    assert router.admits_traffic


REMOVED_BUNDLE_BUG = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a router that misses a whole migration that removes bundles loses its plan",
)


@pytest.mark.parametrize("has_chain", [False, pytest.param(True, marks=REMOVED_BUNDLE_BUG)])
def test_old_deployment_stays_usable_after_a_missed_migration(tmp_path, load_config, has_chain):
    deployment = build_contended_network(2, is_saturated=True, has_chain=has_chain)[1]
    write_deployment(replace(deployment, deployment_id=OLD_ID), tmp_path / "deployment")
    router = start_router(load_config, OLD)
    record = IntentRecord(DEPLOYMENT_KEY, Version(1), selections=(NEW, NEW))
    router.receive_advertisements([record], 10.0)
    router.advance(10.0 + FLOODING_TIME_S)
    assert router.config.superseded is not None
