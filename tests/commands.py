"""Running the geltrun command as a user does."""

import json
import subprocess
import sys
import time
from contextlib import contextmanager, suppress

import psutil

from geltrun.cli.main import main
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory


@contextmanager
def start_command(*arguments):
    command = [sys.executable, "-m", "geltrun", *map(str, arguments)]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        try:
            yield process
        finally:
            if process.poll() is None:
                kill_process_tree(process.pid)


def kill_process_tree(process_id):
    """The nodes of ``geltrun start`` survive their supervisor's SIGKILL."""
    with suppress(psutil.NoSuchProcess):
        root = psutil.Process(process_id)
        root.suspend()
        for process in [*root.children(recursive=True), root]:
            with suppress(psutil.NoSuchProcess):
                process.kill()


def wait_until(condition, timeout_s=240):
    """Return the first truthy result of ``condition``."""
    deadline_s = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline_s, f"the condition was false for {timeout_s} s"
        time.sleep(0.05)
    return result


def list_events(output_directory, writer, event_type):
    path = RunDirectory(output_directory).get_event_log_path(writer)
    events = read_events(path, [event_type])
    return [event for event in events if isinstance(event, event_type)]


def read_process_ids(output_directory):
    path = output_directory / "processes.json"
    processes = json.loads(path.read_text()) if path.exists() else []
    return {process["node"]: process["pid"] for process in processes}


def run_command(*arguments):
    return main(list(map(str, arguments)))


def read_checked_report(output_directory, exit_status, excused_promises=("throughput",)):
    """Only ``excused_promises`` may be violated. Throughput depends on this machine's speed."""
    report = json.loads((output_directory / "report.json").read_text())
    verdicts = report["promises"] | report["operations"]
    violations = {name: each for name, each in verdicts.items() if each["status"] == "violated"}
    assert violations.keys() <= set(excused_promises), violations
    assert exit_status == int(bool(violations)), violations
    return report


def read_view(capsys, *arguments):
    """Return the JSON output of status or show."""
    capsys.readouterr()
    run_command(*arguments, "--json")
    return json.loads(capsys.readouterr().out)
