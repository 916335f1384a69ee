"""Simulate a scenario slice by slice, in parallel, and write the nodes' event logs."""

import tempfile
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

import joblib

from geltrun.lab.emulator.readings import RouterReadings
from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.environment import Environment
from geltrun.lab.simulation.scenario_faults import ScenarioFaults
from geltrun.lab.simulation.share_timeline import ShareTimeline
from geltrun.lab.verification.isolation import needs_static_reference
from geltrun.model.deployment import Deployment
from geltrun.model.events import EventSink
from geltrun.model.node import Role
from geltrun.model.scenario import Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.router.native.loader import build_kernels
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.run_directory import RunDirectory, RunManifest
from geltrun.te.parallel import create_parallel
from geltrun.te.progress import ProgressBar


@dataclass(frozen=True, eq=False)
class _SliceJob:
    scenario: Scenario
    deployment: Deployment
    manifest: RunManifest
    run_directory: RunDirectory
    slice_index: int
    environment: Environment


def simulate_scenario(
    scenario: Scenario,
    deployment: Deployment,
    settings: ClusterSettings,
    cycle_count: int,
    run_directory: RunDirectory,
    *,
    with_reference: bool = True,
    worker_count: int | None = None,
    show_progress: bool = False,
    create_environment: Callable[[int], Environment] = lambda slice_index: Environment(),
) -> None:
    """Write the manifest and the logs. ``worker_count`` (default: all cores) changes no event.

    If the scenario has controller faults, ``with_reference`` also simulates it without them, into
    ``run_directory.reference``, for the check of isolation. If it has share faults or a
    flood, it is also simulated with static shares.
    """
    build_kernels()
    runs = [(scenario, settings, run_directory)]
    other_faults = tuple(f for f in scenario.faults if f.kind.role is not Role.CONTROLLER)
    if with_reference and other_faults != scenario.faults:
        runs.append((replace(scenario, faults=other_faults), settings, run_directory.reference))
    static = replace(settings, share_mode=ShareMode.STATIC)
    if with_reference and static != settings and needs_static_reference(scenario, deployment):
        runs.append((scenario, static, run_directory.static_reference))
    jobs = []
    for run_scenario, run_settings, directory in runs:
        manifest = RunManifest(run_settings, cycle_count, is_simulated=True)
        directory.root.mkdir(parents=True, exist_ok=True)
        directory.write_manifest(manifest)
        for index in range(deployment.network.slice_count):
            environment = create_environment(index)
            jobs.append(
                _SliceJob(run_scenario, deployment, manifest, directory, index, environment)
            )
    _run_jobs(jobs, min(worker_count or joblib.cpu_count(), len(jobs) + 1), show_progress)


def _run_jobs(jobs: Sequence[_SliceJob], worker_count: int, show_progress: bool) -> None:
    step_count = sum(job.manifest.cycle_count for job in jobs)
    with (
        _track_progress(step_count, show_progress) as progress_path,
        tempfile.TemporaryDirectory(prefix="geltrun-shares-") as directory,
    ):
        timeline = ShareTimeline(Path(directory))
        # The timeline is first, so it has a worker whenever a slice waits for it.
        tasks = [joblib.delayed(_simulate_shares)(jobs[0], timeline)]
        tasks += [joblib.delayed(_simulate_slice)(job, timeline, progress_path) for job in jobs]
        create_parallel(worker_count, batch_size=1)(tasks)


def _simulate_shares(job: _SliceJob, timeline: ShareTimeline) -> None:
    settings = job.manifest.settings
    cluster = SimulatedCluster(
        job.scenario,
        job.deployment,
        settings,
        slices=[],
        open_log=lambda writer: lambda event: None,
        has_share_agents=settings.share_mode is not ShareMode.STATIC,
    )
    ScenarioFaults(cluster).schedule_faults()
    cluster.start_nodes()
    changes = cluster.share_network.changes if cluster.share_network else []
    for cycle in range(job.manifest.cycle_count):
        cluster.scheduler.run_until(settings.get_cycle_start(cycle + 1))
        timeline.write_cycle(cycle, changes)
        changes.clear()


def _simulate_slice(job: _SliceJob, timeline: ShareTimeline, progress_path: Path) -> None:
    settings = job.manifest.settings
    with ExitStack() as stack, progress_path.open("ab", buffering=0) as progress_file:

        def open_log(writer: str) -> EventSink:
            path = job.run_directory.get_event_log_path(writer)
            return stack.enter_context(closing(EventLogWriter(path))).append

        cluster = SimulatedCluster(
            job.scenario, job.deployment, settings, [job.slice_index], open_log, job.environment
        )
        faults = ScenarioFaults(cluster)
        faults.schedule_faults()
        cluster.start_nodes()
        readings = RouterReadings(job.scenario, cluster.ingress.timeline)
        for cycle in range(job.manifest.cycle_count):
            cluster.schedule_short_readings(readings, cycle)
            if settings.share_mode is ShareMode.DYNAMIC:
                cluster.replay_shares(timeline.wait_for_cycle(cycle))
            cluster.scheduler.run_until(settings.get_cycle_start(cycle + 1))
            progress_file.write(b".")
        faults.sync_logs()


@contextmanager
def _track_progress(step_count: int, show_progress: bool) -> Iterator[Path]:
    """Yield a file to which any process appends one byte per finished step."""
    is_finished = threading.Event()

    def update_bar() -> None:
        bar_format = "Simulating {percentage:3.0f}% |{bar}| {elapsed}<{remaining}"
        with ProgressBar(
            total=step_count, bar_format=bar_format, delay=3, leave=False, disable=not show_progress
        ) as bar:
            while not is_finished.wait(1.0):
                bar.update(path.stat().st_size - bar.n)

    with tempfile.NamedTemporaryFile(prefix="geltrun-progress-") as file:
        path = Path(file.name)
        thread = threading.Thread(target=update_bar)
        thread.start()
        try:
            yield path
        finally:
            is_finished.set()
            thread.join()
