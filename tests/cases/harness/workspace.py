"""The directory, ports and processes of one run of a case, and the case's exit status."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from contextlib import suppress
from pathlib import Path

import psutil

GELTRUN = str(Path(sys.executable).with_name("geltrun"))
CHECKOUT = Path(__file__).resolve().parents[3]
IS_CONTROL = "--control" in sys.argv
BYTES_PER_GIGABIT = 1.25e8
PORT_RANGE = range(20000, 21000)
# Without these, a program buffers its output and configures gRPC as it does for an operator.
REMOVED_VARIABLES = "GRPC_ENABLE_FORK_SUPPORT", "GRPC_VERBOSITY", "PYTHONUNBUFFERED"
_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class HarnessError(Exception):
    """The setup failed, so the run says nothing about the bug."""


def print_log(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


def wait_until(predicate, timeout_s, interval_s=0.1):
    """Return the first true result of ``predicate``, or its last result after ``timeout_s``."""
    deadline_s = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline_s:
        time.sleep(interval_s)
    return result


def measure_delay(predicate, timeout_s, interval_s=0.1):
    """Return the seconds until ``predicate()`` was true, or None after ``timeout_s``."""
    start_s = time.monotonic()
    return time.monotonic() - start_s if wait_until(predicate, timeout_s, interval_s) else None


def require_condition(predicate, timeout_s, description, interval_s=0.1):
    """Like ``wait_until``, but a timeout is a HarnessError.

    A server or file that ``predicate`` cannot read yet counts as a false result.
    """

    def evaluate_predicate():
        with suppress(OSError, KeyError, json.JSONDecodeError):
            return predicate()

    if result := wait_until(evaluate_predicate, timeout_s, interval_s):
        return result
    raise HarnessError(f"timeout after {timeout_s} s waiting for: {description}")


def fetch_text(url, timeout_s=5):
    with _OPENER.open(url, timeout=timeout_s) as response:
        return response.read().decode()


def build_environment(variables=None):
    """Return the environment of a child process, with the additional ``variables``."""
    inherited = {name: value for name, value in os.environ.items() if name not in REMOVED_VARIABLES}
    return inherited | (variables or {})


def run_program(*arguments, expected_statuses=(0,), **options):
    """Run a program to its end. If ``expected_statuses`` is None, any exit status is accepted."""
    command = list(map(str, arguments))
    result = subprocess.run(
        command, capture_output=True, text=True, **{"env": build_environment()} | options
    )
    if expected_statuses and result.returncode not in expected_statuses:
        raise HarnessError(f"{command} exited with {result.returncode}: {result.stderr[-900:]}")
    return result


def is_alive(process):
    with suppress(psutil.Error):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def list_process_tree(process):
    with suppress(psutil.Error):
        return [process, *process.children(recursive=True)]
    return []


def kill_processes(processes):
    for process in processes:
        with suppress(psutil.Error):
            process.kill()
    wait_until(lambda: not any(map(is_alive, processes)), 10)


def enter_private_namespaces():
    """Execute the script again in its own mount and network namespaces. This needs root."""
    if not os.environ.get("HAS_PRIVATE_NAMESPACES"):
        command = ["unshare", "--mount", "--net", sys.executable, *sys.argv]
        os.execvpe("unshare", command, os.environ | {"HAS_PRIVATE_NAMESPACES": "1"})
    run_program("ip", "link", "set", "lo", "up")


class Workspace:
    """A temporary directory, in which ``program`` runs. KEEP_DIRECTORY=1 keeps it afterwards."""

    def __init__(self, root=None):
        self.root = root or Path(tempfile.mkdtemp(prefix="g")).resolve()
        self.program = GELTRUN
        self.cleanup_callbacks = []
        self.known_processes = []  # that ``close`` must kill although their parent has exited
        self._port_locks = []

    def __enter__(self):
        return self

    def __exit__(self, error_type, *_):
        try:
            for path in sorted(self.root.glob("*.out")) if error_type else ():
                print(f"the end of {path.name}:", self.read_output(path.stem)[-600:], sep="\n")
        finally:
            self.close()

    def allocate_port(self):
        for port in random.sample(PORT_RANGE, len(PORT_RANGE)):
            lock = socket.socket(socket.AF_UNIX)
            try:
                lock.bind(f"\0geltrun-test-port-{port}")  # This excludes concurrent cases.
                with socket.socket() as probe:
                    probe.bind(("", port))
            except OSError:
                lock.close()
                continue
            self._port_locks.append(lock)
            return port
        raise HarnessError(f"no free port in {PORT_RANGE}")

    def write_file(self, name, text):
        path = self.root / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text, encoding="utf-8", newline="")
        return name

    def write_csv(self, name, header, rows, delimiter=","):
        lines = [header, *(delimiter.join(map(str, row)) for row in rows)]
        return self.write_file(name, "\n".join(lines) + "\n")

    def get_output_path(self, name):
        return self.root / f"{name}.out"

    def read_output(self, name):
        """Return the stdout and stderr of all processes that were started as ``name``."""
        return self.get_output_path(name).read_text(errors="replace")

    def start_process(self, name, command, environment=None, **options):
        """``environment`` has additional variables, and ``options`` are those of Popen."""
        defaults = {"cwd": self.root, "env": build_environment(environment)}
        if not options.get("start_new_session"):
            defaults["process_group"] = 0
        with self.get_output_path(name).open("ab") as output:
            streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
            return subprocess.Popen(list(map(str, command)), **defaults | streams | options)

    def run_geltrun(
        self, *arguments, check=True, expected_statuses=(0,), program=None, prefix=(), timeout_s=280
    ):
        return run_program(
            *prefix,
            program or self.program,
            *arguments,
            expected_statuses=expected_statuses if check else None,
            cwd=self.root,
            timeout=timeout_s,
        )

    def extract_release(self, commit, version):
        """Return an executable that runs the source of ``commit``, which released ``version``."""
        directory = self.root / f"release-{version}"
        metadata_path = f"{directory.name}/src/geltrun_te-{version}.dist-info/METADATA"
        self.write_file(metadata_path, f"Name: geltrun-te\nVersion: {version}\n")
        run_program("git", "-C", CHECKOUT, "archive", "-o", directory / "src.tar", commit, "src")
        run_program("tar", "-xf", "src.tar", cwd=directory)
        program = directory / "geltrun"
        variable = f"PYTHONPATH={directory}/src${{PYTHONPATH:+:$PYTHONPATH}}"
        program.write_text(f'#!/bin/sh\n{variable} exec {GELTRUN} "$@"\n')
        program.chmod(0o755)
        return str(program)

    def close(self):
        parents = [*psutil.Process().children(), *self.known_processes]
        kill_processes([process for parent in parents for process in list_process_tree(parent)])
        for callback in reversed(self.cleanup_callbacks):
            callback()
        if os.environ.get("KEEP_DIRECTORY"):
            print_log("kept", self.root)
        else:
            shutil.rmtree(self.root, ignore_errors=True)


def run_reproduction(reproduce_bug, cluster_class=None):
    """Exit with 1 if the bug shows, 0 if it does not, and 2 on an exception.

    ``reproduce_bug`` is given a workspace, or a ``cluster_class`` in one. It returns
    (has_bug, summary) or (has_bug, expected, observed).
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A child must not inherit SIG_IGN.
    try:
        with Workspace() as workspace:
            subject = cluster_class(workspace) if cluster_class else workspace
            has_bug, *texts = reproduce_bug(subject)
        summary = "expected: {}; observed: {}".format(*texts) if len(texts) > 1 else texts[0]
        exit_status = int(bool(has_bug))
    except Exception as error:  # noqa: BLE001 (status 1 would mean that the bug shows)
        traceback.print_exc()
        exit_status, summary = 2, f"harness failed: {error!r}"
    print(summary, flush=True)
    os._exit(exit_status)  # A case's threads may still be waiting for its nodes.


def run_checks(*checks):
    """Run each check in its own directory. Arguments of the script select checks by name.

    ``check(workspace)`` returns (is_correct, message).
    """
    names = [argument for argument in sys.argv[1:] if not argument.startswith("--")]
    checks = [check for check in checks if not names or check.__name__ in names]

    def find_failures(workspace):
        failure_count = 0
        for check in checks:
            (directory := workspace.root / check.__name__).mkdir()
            is_correct, message = check(Workspace(directory))
            failure_count += not is_correct
            print(f"{'ok  ' if is_correct else 'FAIL'} {check.__name__}: {message}", flush=True)
        return failure_count, "0 failing checks", f"{failure_count} of {len(checks)}"

    run_reproduction(find_failures)
