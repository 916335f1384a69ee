import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from llvmlite.binding import get_host_cpu_features

from geltrun.cli.main import main
from geltrun.storage.deployment import read_manifest


def test_the_deployment_id_does_not_depend_on_vector_extensions(tmp_path):
    assert main(["generate", "small", str(tmp_path / "scenario")]) == 0
    features = np.show_config(mode="dicts")["SIMD Extensions"].get("found", [])
    for name, disabled in {"all": "", "baseline": " ".join(features)}.items():
        subprocess.run(
            [Path(sys.executable).with_name("geltrun"), "provision", "scenario", name],
            cwd=tmp_path,
            env=os.environ | {"NPY_DISABLE_CPU_FEATURES": disabled},
            check=True,
        )
    assert len({read_manifest(tmp_path / name).deployment_id for name in ("all", "baseline")}) == 1


def test_provision_imports_no_module_of_the_working_directory(tmp_path):
    assert main(["generate", "small", str(tmp_path / "scenario")]) == 0
    for name in "signal", "random", "joblib":
        (tmp_path / f"{name}.py").write_text("open('executed', 'w').close()\n")
    command = Path(sys.executable).with_name("geltrun"), "provision", "scenario", "deployment"
    subprocess.run([*command, "--training-samples=8"], cwd=tmp_path, check=True)
    assert not (tmp_path / "executed").exists()


@pytest.mark.parametrize(
    "code",
    [
        "from geltrun.te.parallel import *; create_parallel(2)([(abs, (1,), {})] * 2)",
        "from geltrun.te.provision.workers import *\n"
        "with start_workers(2, False) as workers: list(workers.map_tasks(abs, [1]))",
    ],
)
def test_parallel_workers_import_no_module_of_the_working_directory(tmp_path, code):
    (tmp_path / "signal.py").write_text("open('executed', 'w').close()\n")
    subprocess.run([sys.executable, "-P", "-c", code], cwd=tmp_path, check=True)
    assert not (tmp_path / "executed").exists()


@pytest.mark.skipif(not get_host_cpu_features().get("fma"), reason="the CPU lacks x86's FMA")
def test_the_deployment_id_does_not_depend_on_fused_multiply_add(tmp_path):
    command = Path(sys.executable).with_name("geltrun")
    subprocess.run([command, "generate", "small", "scenario"], cwd=tmp_path, check=True)
    generic = {"NUMBA_CPU_NAME": "generic", "NUMBA_CACHE_DIR": str(tmp_path / "cache")}
    for name, variables in {"host": {}, "generic": generic}.items():
        arguments = command, "provision", "scenario", name
        subprocess.run(arguments, cwd=tmp_path, env=os.environ | variables, check=True)
    assert len({read_manifest(tmp_path / name).deployment_id for name in ("host", "generic")}) == 1
