"""A controller crashes at import if neither the package nor a home directory is writable.

The script makes the package read-only in a private mount namespace. The control has a home.
"""

import os
import subprocess
import sys
from pathlib import Path

if "IN_MOUNT_NAMESPACE" not in os.environ:
    os.environ["IN_MOUNT_NAMESPACE"] = "1"
    options = ["--mount", "--propagation=private", *["--map-root-user"] * bool(os.geteuid())]
    os.execvp("unshare", ["unshare", *options, sys.executable, *sys.argv])

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import geltrun
from harness.installed_cluster import run_experiment
from harness.workspace import build_environment, wait_until


def check_controller_start(cluster, arguments):
    cluster.provision()
    cluster.configure(start_delay_s=1)
    home = cluster.root / "home"
    home.mkdir()
    for path in [Path(geltrun.__file__).parent, *[home] * (not arguments.control)]:
        subprocess.run(["mount", "--bind", "-o", "ro", path, path], check=True)
        cluster.workspace.cleanup_callbacks.append(
            lambda path=path: subprocess.run(["umount", "-l", path])
        )
    names = "NUMBA_CACHE_DIR", "XDG_CACHE_HOME"
    environment = {name: value for name, value in build_environment().items() if name not in names}
    process = cluster.start_node("controller-0", env=environment | {"HOME": str(home)})
    has_exited = wait_until(lambda: process.poll() is not None, 10)
    detail = cluster.read_last_lines("controller-0", 1)[:70] if has_exited else "it runs"
    return (
        has_exited,
        f"expected: the controller runs; observed: exit status {process.poll()}, {detail}",
    )


run_experiment(check_controller_start)
