"""A cluster depends on no file in a directory that the system may empty or remount."""

import os
import signal
import subprocess
import sys

import pytest

from geltrun.model.events import PlanAccepted, RouterStarted
from tests.commands import list_events, read_process_ids, wait_until

# The mounts exist only for the processes of one test.
IN_MOUNT_NAMESPACE = "unshare", "--map-root-user", "--mount", "sh", "-ec"
MOUNT_SHM = "mount -t tmpfs none /dev/shm"
FAULT_COMMANDS = {
    "read-only shm": "mount -t tmpfs -o ro none /dev/shm",
    "missing shm": "mkdir dev; for name in null urandom; do touch dev/$name;"
    " mount --bind /dev/$name dev/$name; done; mount --rbind dev /dev",
    "emptied tmp": "find tmp -mindepth 1 -delete",
}


@pytest.mark.parametrize("fault", FAULT_COMMANDS)
def test_routers_save_plans_and_restart_without_a_volatile_directory(
    write_ring_scenario, tmp_path, fault
):
    def wait_for_plan():
        plan_count = len(list_events(output, "router-2", PlanAccepted))
        wait_until(lambda: run.poll() or list_events(output, "router-2", PlanAccepted)[plan_count:])
        assert run.poll() is None

    if subprocess.run([*IN_MOUNT_NAMESPACE, MOUNT_SHM], check=False).returncode:
        pytest.skip("this system has no unprivileged mount namespaces")
    output = tmp_path / "output"
    script = f"""{MOUNT_SHM}; mkdir tmp; mkfifo trigger
        (read line < trigger; {FAULT_COMMANDS[fault]}; touch injected) &
        TMPDIR=/proc/$$/cwd/tmp exec "$0" -m geltrun run "$1" --output output --cycle-seconds 2"""
    command = [*IN_MOUNT_NAMESPACE, script, sys.executable, write_ring_scenario(300)]
    with subprocess.Popen(command, cwd=tmp_path) as run:
        try:
            wait_for_plan()
            (tmp_path / "trigger").write_text("\n")
            wait_until((tmp_path / "injected").exists, timeout_s=30)
            wait_for_plan()
            os.kill(read_process_ids(output)["router-2"], signal.SIGKILL)
            wait_until(lambda: run.poll() or list_events(output, "router-2", RouterStarted)[1:])
            wait_for_plan()
        finally:
            run.kill()
    starts = [list_events(output, f"router-{site}", RouterStarted) for site in range(6)]
    assert list(map(len, starts)) == [1, 1, 2, 1, 1, 1]
    assert starts[2][1].version > 0
