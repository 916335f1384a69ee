"""Records and prints the CPU time of a command's processes, by role, thread and function.

    python -m experiments.process_profile record PROFILE -- geltrun run SCENARIO --output RUN
    python -m experiments.process_profile show PROFILE RUN
    python -m experiments.process_profile show PROFILE RUN --role router --period 15:30

Times are in seconds since the start of cycle 0. A process's last polling interval is not counted.
"""

import argparse
import json
import os
import pickle
import re
import subprocess
import sys
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil
from tabulate import tabulate

POLL_INTERVAL_S = 0.5
THREADS_FILE_NAME = "threads.pickle"
NODE_PATTERN = re.compile(r"/(router|controller|replayer)-[\w.-]+/node\.lock$")
# The innermost frame that matches a pattern determines the category of a sample.
CATEGORIES = {
    "imports": ("importlib._bootstrap",),
    "logging": ("storage/event_log", "log_codec", "background_log", "event_metrics"),
    "store": ("storage/",),
    "refit": ("router/headend", "router/forwarding.py"),
    "data plane": ("lab/dataplane/", "flow_update"),
    "shares": ("/shares/", "share_streams", "share_messages"),
    "plans and status": ("router/validation", "control_messages", "_request", "_status"),
    "link state": ("synchronization", "adjacency", "link_state", "flooding.py", "witnesses"),
    "liveness": ("liveness", "peer_process", "_poll_neighbours"),
    "core": ("router/core",),
    "timers and publishing": ("router/runtime", "router/sequencer", "node/timer"),
    "transport": ("protocols/rpc/", "/grpc/", "geltrun/node/c", "geltrun/node/auth"),
    "event loop": ("/asyncio/", "/uvloop/"),
}


def find_role(process: psutil.Process, parent_role: str) -> str:
    """A child of a node has that node's role and the suffix `` child``."""
    if parent_role.split()[0] in ("router", "controller", "replayer"):
        return f"{parent_role.split()[0]} child"
    for link in Path(f"/proc/{process.pid}/fd").iterdir():
        with suppress(OSError):
            if match := NODE_PATTERN.search(str(link.readlink())):
                return match[1] if parent_role == "fork server" else "command"
    command = " ".join(process.cmdline())
    if "solver_server" in command:
        return "solver"
    return "fork server" if "fork_server" in command else "command"


def record_profile(directory: Path, command: list[str], has_stacks: bool) -> int:
    directory.mkdir()
    environment = os.environ | {
        "PYTHONPATH": str(Path(__file__).parent / "hook"),
        "GELTRUN_PROFILE_DIRECTORY": str(directory.resolve()),
        "GELTRUN_PROFILE_STACKS": "1" * has_stacks,
    }
    roles: dict[int, str] = {}
    series = defaultdict(list)  # (process ID, thread's name or "all") to (time_s, cpu_s)
    thread_names: dict[str, str] = {}
    start_s, root = time.time(), psutil.Popen(command, env=environment)
    while root.poll() is None:
        now_s, thread_cpu_s = time.time(), Counter()
        with suppress(psutil.Error):
            for process in (root, *root.children(recursive=True)):
                with suppress(OSError, psutil.Error, IndexError):
                    if roles.get(pid := process.pid, "command") in ("command", "fork server"):
                        roles[pid] = find_role(process, roles.get(process.ppid(), "command"))
                    thread_cpu_s[pid, "all"] = time.clock_gettime(~pid << 3 | 2)
                    for thread_id in os.listdir(tasks := f"/proc/{pid}/task") * has_stacks:  # noqa: PTH208
                        if thread_id not in thread_names:
                            name = re.sub(
                                r"[-_\d\n]+$", "", _read_text(f"{tasks}/{thread_id}/comm")
                            )
                            thread_names[thread_id] = "main" if int(thread_id) == pid else name
                        cpu_ns = int(_read_text(f"{tasks}/{thread_id}/schedstat").split()[0])
                        thread_cpu_s[pid, thread_names[thread_id]] += cpu_ns / 1e9
        for key, cpu_s in thread_cpu_s.items():
            series[key].append((now_s, cpu_s))
        with suppress(subprocess.TimeoutExpired, psutil.TimeoutExpired):
            root.wait(POLL_INTERVAL_S)
    (directory / THREADS_FILE_NAME).write_bytes(pickle.dumps((start_s, roles, dict(series))))
    return root.returncode


def _read_text(path: str) -> str:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return os.read(descriptor, 128).decode()
    finally:
        os.close(descriptor)


def print_threads(directory: Path, epoch_s: float, cycle_s: float, cycle_count: int) -> None:
    start_s, roles, series = pickle.loads((directory / THREADS_FILE_NAME).read_bytes())
    end_s = max(points[-1][0] for points in series.values())
    bounds_s = [start_s - 1, *(epoch_s + cycle_s * np.arange(cycle_count + 1)), end_s + 1]
    rows = defaultdict(lambda: np.zeros(len(bounds_s) - 1))
    for (process_id, thread_name), points in series.items():
        times_s, cpu_s = np.transpose(points)
        used_s = np.diff(np.interp(bounds_s, times_s, np.maximum.accumulate(cpu_s), left=0))
        rows[roles[process_id], thread_name] += used_s
        rows["total", "all"] += used_s * (thread_name == "all")
    print(f"{epoch_s - start_s:.1f} s before cycle 0, {end_s - bounds_s[-2]:.1f} s after the last")
    table = [[*key, *row, row.sum()] for key, row in sorted(rows.items()) if row.sum() > 0.2]
    cycles = [f"cycle {cycle}" for cycle in range(cycle_count)]
    print(tabulate(table, ["role", "thread", "start", *cycles, "end", "CPU s"], floatfmt=".1f"))
    print(f"total CPU time: {rows['total', 'all'].sum():.1f} s")


def classify_stack(stack: list[str]) -> str:
    for frame in stack:
        for category, patterns in CATEGORIES.items():
            if any(pattern in frame for pattern in patterns):
                return category
    return "other"


def print_functions(directory: Path, epoch_s: float, arguments: argparse.Namespace) -> None:
    _, roles, _ = pickle.loads((directory / THREADS_FILE_NAME).read_bytes())
    start_s, end_s = (epoch_s + float(each) for each in arguments.period.split(":"))
    process_ids = [process_id for process_id, role in roles.items() if role == arguments.role]
    stack_cpu_s = Counter()
    for process_id in process_ids:
        stacks, previous_s = {}, 0.0
        with suppress(FileNotFoundError):
            for line in (directory / f"{process_id}.samples").read_text().splitlines():
                first, second, rest = line.split(" ", 2)
                if first == "S":
                    stacks[second] = rest
                    continue
                if start_s <= float(first) < end_s and arguments.under in stacks.get(rest, ""):
                    stack_cpu_s[stacks.get(rest, "?")] += max(float(second) - previous_s, 0)
                previous_s = float(second)
    categories, inclusive, exclusive = Counter(), Counter(), Counter()
    for text, cpu_s in stack_cpu_s.items():
        names = ["/".join(frame.split("/")[-2:]) for frame in text.split()]
        categories[classify_stack(text.split())] += cpu_s
        exclusive[names[0]] += cpu_s
        inclusive.update(dict.fromkeys(names, cpu_s))
    print(f"ms per main thread of {len(process_ids)} processes of role {arguments.role}:")
    for title, counter in {"category": categories, "self": exclusive, "total": inclusive}.items():
        print(f"\n{title}")
        for name, cpu_s in counter.most_common(arguments.rows // (1 if title == "total" else 3)):
            print(f"{1e3 * cpu_s / len(process_ids):9.1f} {name}")


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    commands = parser.add_subparsers(dest="action", required=True)
    record, show = commands.add_parser("record"), commands.add_parser("show")
    record.add_argument("--totals-only", action="store_true", help="no threads and no stacks")
    record.add_argument("profile", type=Path)
    record.add_argument("command", nargs="+")
    show.add_argument("profile", type=Path)
    show.add_argument("run", type=Path)
    show.add_argument("--role", help="print the functions of this role's main threads")
    show.add_argument("--period", default="-inf:inf", metavar="START:END")
    show.add_argument("--under", default="", help="only the stacks that contain this text")
    show.add_argument("--rows", type=int, default=120)
    arguments = parser.parse_args()
    if arguments.action == "record":
        return record_profile(arguments.profile, arguments.command, not arguments.totals_only)
    manifest = json.loads((arguments.run / "run.json").read_text())
    epoch_s, cycle_s = manifest["settings"]["epoch_s"], manifest["settings"]["cycle_s"]
    if arguments.role:
        print_functions(arguments.profile, epoch_s, arguments)
    else:
        print_threads(arguments.profile, epoch_s, cycle_s, manifest["cycle_count"])
    return 0


if __name__ == "__main__":
    sys.exit(main())
