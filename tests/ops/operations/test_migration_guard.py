"""The loss limits of migrations, on the cluster of ``test_routine_changes``."""

import asyncio
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from unittest.mock import AsyncMock

import pytest

from geltrun.api import read_cluster_state
from geltrun.model.errors import InputError
from geltrun.model.migration import Step
from geltrun.ops.formats.scenario import read_scenario, write_scenario
from geltrun.ops.operations import client, turn
from geltrun.ops.operations.circuits import set_capacity
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.migrate import Migration
from geltrun.ops.operations.preview import Preview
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


def test_retire_is_undone_if_a_forced_drain_precedes_its_commit(run_operation, monkeypatch):
    async def drain_and_acquire(migration, *arguments):
        monkeypatch.undo()
        await asyncio.to_thread(run_operation, "drain CLUSTER --link 2 --force")
        return await migration._acquire_ballot(*arguments)

    monkeypatch.setattr(Migration, "_acquire_ballot", drain_and_acquire)
    assert "would lose 40.0" in run_operation("circuit retire CLUSTER 0", expected_status=2)
    assert "prepared" not in run_operation("migrate status CLUSTER")
    run_operation("undrain CLUSTER --link 2")


@pytest.fixture
def overlap_resizes(cluster, monkeypatch):
    def run_commands(owner, name, earlier, later):
        """Pause the earlier at that function until the later waits or ends. Return the statuses."""

        def start_resize(link, gbps):
            command = "circuit", "resize", cluster.directory, link, "--capacity-gbps", gbps
            return executor.submit(run_command, *command)

        async def pause_call(*arguments):
            monkeypatch.setattr(owner, name, function)
            is_reached.set()
            assert await asyncio.to_thread(may_resume.wait, 300)
            return await function(*arguments)

        def resume_if_waiting(_, message):
            if message.startswith("Waiting for another command"):
                may_resume.set()

        function = getattr(owner, name)
        is_reached, may_resume = threading.Event(), threading.Event()
        monkeypatch.setattr(owner, name, pause_call)
        monkeypatch.setattr(OperatorClient, "report_message", resume_if_waiting)
        with ThreadPoolExecutor(2) as executor:
            first = start_resize(*earlier)
            assert is_reached.wait(300)
            second = start_resize(*later)
            second.add_done_callback(lambda _: may_resume.set())
            return first.result(), second.result()

    return run_commands


@pytest.mark.parametrize(
    ("owner", "name", "capacity_gbps", "earlier_status"),
    [
        (turn, "_wait_for_release", 401, 3),
        (Preview, "check_change", 402, 0),
        (Migration, "_supply_nodes", 403, 0),
        (Migration, "_commit_slices", 404, 0),
    ],
)
def test_later_resize_of_a_circuit_stays_in_force(
    catalog, overlap_resizes, owner, name, capacity_gbps, earlier_status
):
    assert overlap_resizes(owner, name, (3, 800), (3, capacity_gbps)) == (earlier_status, 0)
    assert catalog.read_active_network().topology.link_capacity_gbps[3] == capacity_gbps


def test_resize_follows_that_of_another_circuit_which_started_later(catalog, overlap_resizes):
    assert overlap_resizes(turn, "_wait_for_release", (3, 405), (1, 406)) == (0, 0)
    assert catalog.read_active_network().topology.link_capacity_gbps[[3, 1]].tolist() == [405, 406]


def test_cancelled_deployment_does_not_count_as_going_back(
    catalog, provision_target, run_operation
):
    source, target = catalog.find_active_directory(), provision_target("1", 600)
    run_operation(f"migrate prepare CLUSTER --to {target}")
    run_operation(f"migrate finish CLUSTER --to {source}")
    run_operation("circuit add CLUSTER X-1 s2 s3 --capacity-gbps 50 --latency-ms 1")
    output = run_operation(f"migrate prepare CLUSTER --to {target}", expected_status=2)
    assert "lacks circuit X-1" in output


def test_directory_from_before_a_migration_can_drain(cluster, run_operation, tmp_path):
    run_operation("circuit add CLUSTER X-2 s0 s3 --capacity-gbps 50 --latency-ms 1")
    ignore = shutil.ignore_patterns("migration", "nodes", "logs")
    directory = shutil.copytree(cluster.directory, tmp_path / "restored", ignore=ignore)
    for command in "drain", "undrain":
        run_operation(f"{command} {directory} --link X-2")


@pytest.mark.parametrize("command", ["undrain {} --link 0", "migrate status {}"])
def test_second_directory_follows_a_migration_whose_files_it_has(
    cluster, catalog, run_operation, tmp_path, command
):
    ignore = shutil.ignore_patterns("nodes", "logs", ".staging-*")  # Routers still write there.
    directory = shutil.copytree(cluster.directory, tmp_path / "second", ignore=ignore)
    run_operation(f"circuit resize CLUSTER 2 --capacity-gbps {600 + len(command)}")
    name = catalog.find_active_directory().name
    shutil.copytree(catalog.find_active_directory(), directory / "migration" / name)
    run_operation(command.format(directory))
    assert DeploymentCatalog(directory / "deployment").find_active_directory().name == name


def test_second_directory_plans_from_a_deployment_that_it_lacks(
    cluster, catalog, run_operation, tmp_path
):
    ignore = shutil.ignore_patterns("nodes", "logs", ".staging-*")
    directory = shutil.copytree(cluster.directory, tmp_path / "second", ignore=ignore)
    run_operation("circuit resize CLUSTER 2 --capacity-gbps 555")
    deployment = read_cluster_state(directory).options["deployment"]
    assert deployment.deployment_id == catalog.find_active_directory().name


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
    monkeypatch.setattr(client, "download_deployment", AsyncMock(side_effect=InputError("refused")))
    assert "lacks the last change of link 1" in run_operation(command, expected_status=2)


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
