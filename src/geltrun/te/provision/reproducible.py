"""Provision in a process whose arithmetic does not depend on the CPU's vector extensions.

numpy and OpenBLAS select their kernels by instruction set when they are loaded, and the kernels
round differently. Training amplifies the difference, and a deployment's ID hashes the result.
"""

import os
from collections.abc import Callable
from typing import TypeVar

from joblib.externals.loky import ProcessPoolExecutor

from geltrun.model.deployment import Deployment
from geltrun.model.topology import Topology
from geltrun.model.traffic import TrafficSeries
from geltrun.te.operator_policy import report_similar_tags
from geltrun.te.parallel import exit_with_parent, hide_working_directory
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment

Result = TypeVar("Result")

# The baseline of x86-64. numpy ignores the names that its version or platform lacks.
BASELINE_ENVIRONMENT = {
    "NPY_DISABLE_CPU_FEATURES": (
        "X86_V3 X86_V4 AVX F16C FMA3 AVX2 AVX512F AVX512CD AVX512_KNL AVX512_KNM "
        "AVX512_SKX AVX512_CLX AVX512_CNL AVX512_ICL AVX512_SPR"
    ),
    "NPY_ENABLE_CPU_FEATURES": "",
    "OPENBLAS_CORETYPE": "Nehalem",
}


def provision_reproducibly(
    topology: Topology, history: TrafficSeries, settings: ProvisionSettings
) -> Deployment:
    report_similar_tags(settings.operator_policy, topology)
    return call_reproducibly(provision_deployment, topology, history, settings)


@hide_working_directory()
def call_reproducibly(function: Callable[..., Result], *arguments: object) -> Result:
    executor = ProcessPoolExecutor(
        1, initializer=exit_with_parent, initargs=(os.getpid(),), env=BASELINE_ENVIRONMENT
    )
    future = executor.submit(function, *arguments)
    try:
        result: Result = future.result()
        return result
    finally:
        executor.shutdown(kill_workers=not future.done())
