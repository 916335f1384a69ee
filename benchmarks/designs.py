"""Selects what a benchmark simulates: this code with either kind of shares, or another release."""

import argparse
import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from msgspec import UNSET

from benchmarks.simulated_run import provision_scenario, simulate_in_directory
from geltrun.cli.exit_status import ExitStatus
from geltrun.model.scenario import Scenario
from geltrun.model.shares import ShareMode
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import read_deployment, write_deployment
from geltrun.storage.run_directory import RunDirectory


@dataclass(frozen=True)
class Design:
    share_mode: ShareMode
    release: Path | None  # another release's ``geltrun`` command
    worker_count: int

    @staticmethod
    def add_arguments(parser: argparse.ArgumentParser) -> None:
        add = parser.add_argument
        add("--shares", choices=["dynamic", "static"], default="dynamic")
        add("--release", type=Path, help="provision and simulate with this geltrun command")
        add("--deployments", type=Path, help="keep deployments in this directory, and reuse them")
        add("--jobs", type=int, default=1, help="concurrent simulations")
        add("--workers", type=int, default=1, help="processes per simulation")

    @classmethod
    def from_arguments(cls, arguments: argparse.Namespace) -> "Design":
        return cls(ShareMode(arguments.shares), arguments.release, arguments.workers)

    def provision_scenario(self, scenario: Scenario, deployment_directory: Path) -> None:
        if deployment_directory.exists():
            return
        deployment_directory.parent.mkdir(parents=True, exist_ok=True)
        if self.release:
            self._run_release("provision", scenario, deployment_directory)
        else:
            write_deployment(provision_scenario(scenario, self.worker_count), deployment_directory)

    @contextmanager
    def simulate_scenario(
        self, scenario: Scenario, deployment_directory: Path
    ) -> Iterator[RunDirectory]:
        if self.release:
            with tempfile.TemporaryDirectory(prefix="geltrun-benchmark-") as root:
                options = "--deployment", deployment_directory, "--output", root
                self._run_release("simulate", scenario, *options)
                yield RunDirectory(Path(root))
            return
        deployment = read_deployment(deployment_directory)
        with simulate_in_directory(
            scenario, deployment, self.worker_count, share_mode=self.share_mode
        ) as directory:
            yield directory

    def _run_release(self, command: str, scenario: Scenario, *arguments: object) -> None:
        with tempfile.TemporaryDirectory(prefix="geltrun-benchmark-") as root:
            # Release 0.2.0 has no shared-risk groups.
            topology = replace(scenario.topology, risk_groups=UNSET)
            write_scenario(replace(scenario, topology=topology), Path(root, "scenario"))
            result = subprocess.run(
                [self.release, command, Path(root, "scenario"), *map(str, arguments)],
                env=os.environ | {"LOKY_MAX_CPU_COUNT": str(self.worker_count)},
                capture_output=True,
                text=True,
                check=False,
            )
        if result.returncode not in (ExitStatus.SUCCESS, ExitStatus.PROMISE_VIOLATED):
            raise RuntimeError(f"{self.release} {command} failed: {result.stderr}")
