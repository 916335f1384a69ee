"""`simulate` crashes with the lowest dependency versions that pyproject.toml accepts. It needs uv.

The control installs the highest versions.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import geltrun
from harness.installed_cluster import run_experiment


def check_installation(cluster, arguments):
    cluster.provision(cycle_count=1)
    environment, checkout = cluster.root / "environment", Path(geltrun.__file__).parents[2]
    subprocess.run(["uv", "venv", "-q", "--python", sys.executable, environment], check=True)
    install = ["uv", "pip", "install", "-q", "--python", environment / "bin" / "python"]
    resolution = "highest" if arguments.control else "lowest-direct"
    subprocess.run(
        [*install, "--resolution", resolution, "-r", checkout / "pyproject.toml"], check=True
    )
    subprocess.run([*install, checkout], check=True)
    result = cluster.run_geltrun(
        "simulate",
        "scenario",
        "--deployment",
        "deployment",
        program=os.fspath(environment / "bin" / "geltrun"),
        check=False,
        timeout_s=280,
    )
    version = next(environment.glob("lib/*/site-packages/numba-*.dist-info")).stem
    print(
        "\n".join(
            line[:200] for line in result.stderr.splitlines() if "Error" in line or "No " in line
        )
    )
    return (
        result.returncode > 1,
        f"expected: exit status 0; observed: {result.returncode} with {version}",
    )


run_experiment(check_installation)
