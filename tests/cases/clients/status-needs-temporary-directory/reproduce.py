"""``status`` and ``show`` answer on a machine whose temporary directories are on a full disk.

Only the commands see that disk, in a mount namespace of their own. With --control it has space.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import GELTRUN, IS_CONTROL, HarnessError, print_log, run_reproduction

# $1 is the workspace and $2 the mount point. The disk replaces /tmp, /var/tmp and the working
# directory, as on a machine with one file system.
MOUNT_SCRIPT = """
set -e
cd "$1"; mount -t tmpfs -o size=1m tmpfs "$2"; cp -a cluster "$2/cluster"; cd "$2"
{fill}
mount --bind "$2" /var/tmp; mount --bind "$2" /tmp; cd /tmp
shift 2; unset TMPDIR TEMP TMP; echo mounted; exec "$@"
""".format(fill="" if IS_CONTROL else "cat /dev/zero > filler 2> /dev/null || true")


def check_promise(workspace):
    cluster = MonitoredCluster(workspace, [("a", "b", 100), ("b", "c", 100)], [{("a", "c"): 10}])
    cluster.start_nodes()
    cluster.wait_for_plans()
    (mount_point := workspace.root / "disk").mkdir()
    prefix = "unshare", "--mount", "sh", "-c", MOUNT_SCRIPT, "-", workspace.root, mount_point
    failures = []
    for arguments in ("status", "cluster"), ("show", "cluster", "router", "a"):
        result = subprocess.run(
            [*prefix, GELTRUN, *arguments, "--live"],
            capture_output=True,
            text=True,
            timeout=60,
            check=False,
        )
        print_log(arguments, result.returncode, result.stdout[:400], result.stderr[-600:])
        if not result.stdout.startswith("mounted"):
            raise HarnessError(f"cannot mount the disk: {result.stderr}")
        if result.returncode and "temporary directory" not in result.stderr:
            raise HarnessError(f"{arguments} failed for another reason: {result.stderr}")
        if result.returncode:
            failures.append(arguments[0])
    return bool(failures), f"expected 2 answers; commands that failed: {failures}"


run_reproduction(check_promise)
