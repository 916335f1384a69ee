"""The loss limits of migrations, on the cluster of ``test_routine_changes``."""

import asyncio
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from unittest.mock import AsyncMock, Mock

import pytest

from geltrun.model.errors import InputError, RunError
from geltrun.model.events import IntentChanged
from geltrun.model.migration import Step
from geltrun.ops.formats.scenario import read_scenario, write_scenario
from geltrun.ops.operations import client, drain
from geltrun.ops.operations.circuits import set_capacity
from geltrun.ops.operations.commands import Proposal
from geltrun.ops.operations.migrate import Migration
from geltrun.storage.deployment import read_deployment, write_deployment
from geltrun.storage.selection import DeploymentCatalog
from tests.commands import run_command
from tests.ops.operations import test_routine_changes

cluster, run_operation = test_routine_changes.cluster, test_routine_changes.run_operation


@pytest.fixture
def catalog(cluster):
    return DeploymentCatalog(cluster.directory / "deployment")


@pytest.fixture
def provision_target(cluster, catalog, tmp_path):
    def provision_capacity(link, capacity_gbps):
        topology = set_capacity(catalog.read_active_network().topology, link, capacity_gbps)
        scenario = replace(read_scenario(cluster.root / "scenario"), topology=topology)
        write_scenario(scenario, tmp_path / "export")
        options = tmp_path / "target", "--from", cluster.directory
        assert run_command("provision", tmp_path / "export", *options) == 0
        return tmp_path / "target"

    return provision_capacity


def test_change_of_shares_alone_is_limited(catalog, run_operation, tmp_path):
    run_operation("shares CLUSTER static")
    source = read_deployment(catalog.find_active_directory())
    target = replace(source, deployment_id="1" * 16, share=source.share / 1000)
    write_deployment(target, tmp_path / "target")
    command = f"migrate prepare CLUSTER --to {tmp_path / 'target'}"
    assert "of all traffic" in run_operation(command, expected_status=2)


def test_deployment_that_predates_a_resize_is_refused(provision_target, run_operation):
    target = provision_target("0", 500)
    run_operation("circuit resize CLUSTER 2 --capacity-gbps 100")
    output = run_operation(f"migrate prepare CLUSTER --to {target}", expected_status=2)
    assert "lacks the last change of link 2" in output


def test_commit_and_going_back_are_limited_unless_prepare_was_forced(
    cluster, catalog, provision_target, run_operation
):
    source, target = catalog.find_active_directory(), provision_target("5", 400)
    run_operation(f"migrate prepare CLUSTER --to {target}")
    run_operation(f"migrate commit CLUSTER --to {target}")
    run_operation("drain CLUSTER --link 4 --force")
    command = f"migrate prepare CLUSTER --to {source}"
    assert "would lose 20.0" in run_operation(command, expected_status=2)
    run_operation("undrain CLUSTER --link 4")
    run_operation(command)
    run_operation("drain CLUSTER --link 4 --force")
    output = run_operation(f"migrate commit CLUSTER --to {source}", expected_status=2)
    assert "would lose 20.0" in output
    run_operation(f"{command} --force")
    run_operation(f"migrate commit CLUSTER --to {source}")
    run_operation("undrain CLUSTER --link 4")
    cluster.wait_for_plans()
    run_operation(f"migrate finish CLUSTER --to {source}")


def test_retire_is_undone_if_an_undrain_has_hidden_it_from_a_drain(run_operation, monkeypatch):
    async def drain_and_acquire(migration, *arguments):
        monkeypatch.undo()
        with ThreadPoolExecutor(1) as executor:
            for command in "undrain CLUSTER --link 0", "drain CLUSTER --link 2":
                executor.submit(run_operation, command).result()
        return await migration._acquire_ballot(*arguments)

    monkeypatch.setattr(Migration, "_acquire_ballot", drain_and_acquire)
    output = run_operation("circuit retire CLUSTER 0", expected_status=2)
    assert "another command is removing link 2" in output
    assert "prepared" not in run_operation("migrate status CLUSTER")
    run_operation("undrain CLUSTER --link 2")


@pytest.mark.parametrize(
    ("earlier_method", "later_method", "capacity_gbps"),
    [
        (None, "_acquire_ballot", 401),
        ("_commit_slices", "_acquire_ballot", 402),
        ("_commit_slices", "_supply_nodes", 403),
        ("_end_commit", "_supply_nodes", 404),
    ],
)
def test_later_resize_takes_over_from_one_that_overtook_it(
    cluster, catalog, monkeypatch, earlier_method, later_method, capacity_gbps
):
    """While the later command is at its method, the earlier one runs up to its own, or ends."""

    def start_resize(gbps):
        command = "circuit", "resize", cluster.directory, "3", "--capacity-gbps", gbps
        return executor.submit(run_command, *command)

    def add_breakpoint(method_name):
        """Pause the method's next call. Return the events for reaching it and for resuming it."""

        async def pause_call(*arguments):
            monkeypatch.setattr(Migration, method_name, method)
            is_reached.set()
            assert await asyncio.to_thread(may_resume.wait, 300)
            return await method(*arguments)

        method = getattr(Migration, method_name)
        is_reached, may_resume = threading.Event(), threading.Event()
        monkeypatch.setattr(Migration, method_name, pause_call)
        stack.callback(may_resume.set)
        return is_reached, may_resume

    with ThreadPoolExecutor(2) as executor, ExitStack() as stack:
        has_earlier_started, may_earlier_resume = add_breakpoint("apply_all_steps")
        earlier = start_resize(800)
        assert has_earlier_started.wait(300)
        has_later_started, may_later_resume = add_breakpoint(later_method)
        later = start_resize(capacity_gbps)
        assert has_later_started.wait(300)
        wait_for_earlier = add_breakpoint(earlier_method)[0].wait if earlier_method else None
        may_earlier_resume.set()
        (wait_for_earlier or earlier.result)(300)
        may_later_resume.set()
        assert later.result() == 0
    assert earlier.result() == (3 if earlier_method else 0)
    assert catalog.read_active_network().topology.link_capacity_gbps[3] == capacity_gbps


def test_cancelled_deployment_does_not_count_as_going_back(
    catalog, provision_target, run_operation
):
    source, target = catalog.find_active_directory(), provision_target("1", 600)
    run_operation(f"migrate prepare CLUSTER --to {target}")
    run_operation(f"migrate finish CLUSTER --to {source}")
    run_operation("circuit add CLUSTER X-1 s2 s3 --capacity-gbps 50 --latency-ms 1")
    output = run_operation(f"migrate prepare CLUSTER --to {target}", expected_status=2)
    assert "lacks circuit X-1" in output


def test_repeat_of_a_killed_prepare_withdraws_its_proposals(
    catalog, provision_target, run_operation, monkeypatch
):
    source, target = catalog.find_active_directory(), provision_target("0", 0)
    with monkeypatch.context() as patch:
        patch.setattr(Proposal, "withdraw_records", Mock(side_effect=RunError("killed")))
        run_operation(f"migrate prepare CLUSTER --to {target}")
    run_operation(f"migrate prepare CLUSTER --to {target}")
    run_operation(f"migrate finish CLUSTER --to {source}")
    run_operation("drain CLUSTER --link 2 --dry-run")


def test_directory_from_before_a_migration_can_drain(cluster, run_operation, tmp_path):
    run_operation("circuit add CLUSTER X-2 s0 s3 --capacity-gbps 50 --latency-ms 1")
    ignore = shutil.ignore_patterns("migration", "nodes", "logs")
    directory = shutil.copytree(cluster.directory, tmp_path / "restored", ignore=ignore)
    for command in "drain", "undrain":
        run_operation(f"{command} {directory} --link X-2")


def test_restored_directory_refuses_a_deployment_that_predates_a_resize(
    cluster, provision_target, run_operation, tmp_path, monkeypatch
):
    run_operation("circuit resize CLUSTER 1 --capacity-gbps 700")
    target = provision_target("1", 800)
    run_operation("circuit resize CLUSTER 3 --capacity-gbps 300")
    ignore = shutil.ignore_patterns("migration", "nodes", "logs")
    directory = shutil.copytree(cluster.directory, tmp_path / "restored", ignore=ignore)
    command = f"migrate prepare {directory} --to {target}"
    assert "lacks the last change of link 3" in run_operation(command, expected_status=2)
    # As with mirrors of version 0.4.0, which refuse the operator.
    monkeypatch.setattr(client, "download_deployment", AsyncMock(side_effect=InputError("refused")))
    assert "lacks the last change of link 1" in run_operation(command, expected_status=2)


def test_drain_of_release_4_stays_with_a_circuit_that_is_added_again(
    cluster, catalog, run_operation, monkeypatch
):
    def add_circuit(name):
        """Return the IDs of the drained circuits."""
        run_operation(f"circuit add CLUSTER {name} s0 s1 --capacity-gbps 50 --latency-ms 1")
        links = cluster.list_events(0, IntentChanged)[-1].drained_links
        return [catalog.read_active_network().topology.get_link_name(link) for link in links]

    source = catalog.find_active_directory()
    add_circuit("X-3")
    with monkeypatch.context() as patch:
        patch.setattr(drain, "_compute_name_checksum", lambda *_: 0)
        run_operation("drain CLUSTER --link X-3")
    for step in "prepare", "commit", "finish":
        run_operation(f"migrate {step} CLUSTER --to {source}")
        cluster.wait_for_plans()
    assert add_circuit("X-4") == []
    assert add_circuit("X-3") == ["X-3"]


@pytest.mark.parametrize("has_base", [True, False])
def test_second_attempt_that_predates_a_resize_is_refused(
    cluster, catalog, provision_target, run_operation, has_base
):
    source, target = catalog.find_active_directory(), provision_target("0", 900 + has_base)
    if not has_base:
        write_deployment(read_deployment(target), target)
    for step, directory in ("prepare", target), ("commit", target), *((e, source) for e in Step):
        if step is Step.FINISH:
            cluster.wait_for_plans()
        run_operation(f"migrate {step} CLUSTER --to {directory}")
    run_operation(f"circuit resize CLUSTER 3 --capacity-gbps {200 + has_base}")
    output = run_operation(f"migrate prepare CLUSTER --to {target}", expected_status=2)
    assert "lacks the last change of link 3" in output
