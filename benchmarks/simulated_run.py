"""Provision, simulate and evaluate a scenario in a temporary directory."""

import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from geltrun.lab.evaluation.report import EvaluationOptions, compute_report
from geltrun.lab.evaluation.schema import Report
from geltrun.lab.simulation.environment import Environment
from geltrun.lab.simulation.runner import simulate_scenario
from geltrun.model.deployment import Deployment
from geltrun.model.policy import NO_POLICY, OperatorPolicy
from geltrun.model.scenario import Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import write_deployment
from geltrun.storage.run_directory import RunDirectory
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment


def provision_scenario(
    scenario: Scenario,
    worker_count: int | None,
    policy: OperatorPolicy = NO_POLICY,
    max_paths_per_policy: int | None = None,
) -> Deployment:
    settings = ProvisionSettings(
        scenario.slice_count,
        scenario.paths_per_demand,
        worker_count=worker_count,
        latency_bound=scenario.latency_bound,
        operator_policy=policy,
        max_paths_per_policy=max_paths_per_policy,
    )
    return provision_deployment(scenario.topology, scenario.history, settings)


def simulate_and_evaluate(
    scenario: Scenario, deployment: Deployment, options: EvaluationOptions, *arguments, **keywords
) -> Report:
    """The other arguments are those of ``simulate_in_directory``."""
    with simulate_in_directory(
        scenario, deployment, options.worker_count, *arguments, **keywords
    ) as directory:
        return compute_report(directory, write_trace=False, options=options)


@contextmanager
def simulate_in_directory(
    scenario: Scenario,
    deployment: Deployment,
    worker_count: int | None,
    cycle_count: int | None = None,
    with_reference: bool = False,
    create_environment: Callable[[int], Environment] = lambda slice_index: Environment(),
    share_mode: ShareMode = ShareMode.DYNAMIC,
) -> Iterator[RunDirectory]:
    interval_s = scenario.cycle_s
    with tempfile.TemporaryDirectory(prefix="geltrun-benchmark-") as root:
        directory = RunDirectory(Path(root))
        write_scenario(scenario, directory.scenario_directory)
        write_deployment(deployment, directory.deployment_directory)
        simulate_scenario(
            scenario,
            deployment,
            ClusterSettings(share_mode=share_mode, cycle_s=interval_s, interval_s=interval_s),
            cycle_count or scenario.cycle_count,
            directory,
            with_reference=with_reference,
            worker_count=worker_count,
            create_environment=create_environment,
        )
        yield directory
