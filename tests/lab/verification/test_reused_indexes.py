"""Runs in which going back freed the index of a link or site, and a later deployment reused it."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.lab.evaluation.report import EvaluationOptions, check_run
from geltrun.model import events
from geltrun.model.codec import compute_digest
from geltrun.model.plan import NO_ALLOWANCE, NO_POLICIES, Routing
from geltrun.ops.history.numbering import find_largest_network, renumber_networks
from geltrun.ops.inspection.recording import NOT_DEPLOYED, Recording
from geltrun.ops.inspection.snapshot import Cluster
from geltrun.ops.inspection.timeline import list_timeline
from geltrun.storage.deployment import write_deployment
from tests.lab.verification.test_history import build_run
from tests.recorded_runs import LINKS, build_table
from tests.topologies import build_topology


def build_deployment(run, name, added_links, added_slice=None):
    topology = build_topology([*LINKS, *added_links])
    network, routings = replace(run.deployment.network, topology=topology), []
    if added_slice is not None:
        topology = replace(topology, site_names=(*topology.site_names[:-1], name))
        site_slice = np.append(network.router_slice, added_slice)
        network = replace(network, topology=topology, site_slice=site_slice)
        routings = [Routing(NO_POLICIES, NO_ALLOWANCE)]
    return replace(
        run.deployment,
        deployment_id=name,
        network=network,
        share=np.full((2, topology.arc_count), 0.5),
        safe_routings=(*run.deployment.safe_routings, *routings),
    )


def log_migration(run, time_s, deployment_id):
    for site in range(4):
        run.log_router(site, events.MigrationStepApplied(time_s, deployment_id))


def install_path(run, time_s, limit_gbps, sites, topology):
    table = build_table(limit_gbps, sites, topology=topology)
    run.install_plan(sites[0], time_s, table, paths_digest=compute_digest(table.paths))


def write_directory(run, *deployments):
    directory = run.write_directory()
    for each in deployments:
        write_deployment(each, directory.migration_directory / each.deployment_id)
    return directory


@pytest.mark.parametrize(("old_gbps", "expected_status"), [(100, "held"), (10, "violated")])
def test_plans_are_replayed_on_the_links_of_their_own_deployment(
    tmp_path, old_gbps, expected_status
):
    run = build_run(tmp_path)
    old = build_deployment(run, "old", [(1, 3, old_gbps, 1)])
    new = build_deployment(run, "new", [(0, 1, 60, 1)])
    log_migration(run, 100, "old")
    install_path(run, 101, 20, (1, 3), old.network.topology)
    run.log_router(1, events.IntentChanged(190, (5,), (), ()))
    install_path(run, 199, 20, (1, 2, 3), old.network.topology)
    run.log_router(1, events.IntentChanged(199.5, (), (), ()))
    log_migration(run, 200, "test")
    log_migration(run, 300, "new")
    install_path(run, 301, 20, (0, 1, 2, 3), new.network.topology)
    directory = write_directory(run, old, new)
    promises = check_run(directory, EvaluationOptions()).promises
    assert (promises["overload"].status, promises["durability"].status) == (expected_status, "held")
    recording = Recording(Cluster.from_directory(directory))
    for time_s, sites in (150, ("s1", "s3")), (350, ("s0", "s1")):
        snapshot = recording.read_snapshot(time_s)
        added_gbps = snapshot.slice_load_gbps.sum(axis=0)[8:]
        assert np.flatnonzero(added_gbps).tolist() == [snapshot.topology.find_arc(*sites) - 8]
    snapshot = recording.read_snapshot(195)
    [link] = snapshot.link_state.drained_links
    assert snapshot.topology.get_link_routers(link) == ("s1", "s3")


def test_a_site_index_may_pass_to_a_site_of_another_slice(tmp_path):
    run = build_run(tmp_path)
    deployments = [
        build_deployment(run, "old", [(0, 4, 10, 1)], added_slice=0),
        build_deployment(run, "linked", [(1, 3, 10, 1)]),
        build_deployment(run, "new", [(1, 4, 10, 1)], added_slice=1),
    ]
    run.install_plan(0, 1, 20)
    for time_s, name, slice_index in (100, "old", 0), (200, "linked", None), (300, "new", 1):
        log_migration(run, time_s - 1, "test")
        log_migration(run, time_s, name)
        if slice_index is not None:
            run.events["router-4"] += [
                events.RouterStarted(time_s + 1, False, 0, ""),
                events.MigrationStepApplied(time_s + 1, name),
                events.RecordSaved(time_s + 2),
                events.PlanAccepted(time_s + 2, slice_index, 1, 1, 1, 500, 500, ""),
            ]
    directory = write_directory(run, *deployments)
    assert check_run(directory, EvaluationOptions()).promises["durability"].status == "held"
    recording = Recording(Cluster.from_directory(directory))
    assert list_timeline(recording)
    snapshots = [recording.read_snapshot(time_s) for time_s in (150, 250, 350)]
    assert [snapshots[index].topology.site_names[4] for index in (0, 2)] == ["old", "new"]
    assert list(snapshots[1].node_errors.values()).count(NOT_DEPLOYED) == 1


@pytest.mark.parametrize("seed", range(20))
def test_every_arc_keeps_its_sites_and_capacity_in_the_runs_numbering(tmp_path, seed):
    generator, run = np.random.default_rng(seed), build_run(tmp_path)
    networks = {"test": run.deployment.network}
    for name in "abcd":
        ends = generator.integers(4, size=(generator.integers(1, 4), 2)).tolist()
        links = [(*each, int(generator.integers(1, 99)), 1) for each in ends]
        networks[name] = build_deployment(run, name, links).network
    renumbered, numbering = renumber_networks(networks)
    merged = find_largest_network(networks).topology
    assert renumbered["a"].topology.is_same_network(networks["a"].topology)
    for name, network in networks.items():
        topology = network.topology
        capacity_gbps = numbering.renumber_arcs(name, topology.compute_arc_capacity())
        expected_gbps = renumbered[name].topology.compute_arc_capacity()
        assert capacity_gbps.tolist() == expected_gbps[: len(capacity_gbps)].tolist()
        arcs = np.flatnonzero(capacity_gbps)
        for field in "arc_tail", "arc_head":
            sites = numbering.renumber_arcs(name, getattr(topology, field))
            assert sites[arcs].tolist() == getattr(merged, field)[arcs].tolist()
