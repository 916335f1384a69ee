"""Run the cases of this directory side by side. See README.md."""

import argparse
import os
import queue
import signal
import subprocess
import sys
import threading
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

VERDICTS = {0: "right", 1: "BUG"}
# A case in these namespaces can signal no other case's processes, and leaves none behind.
PROCESS_NAMESPACE = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child", "bash", "-c"]
PROCESS_NAMESPACE += ['mount --mkdir -t tmpfs tmpfs /run/netns || exit 2; "$@"; exit $?', "-"]
# Each case gets its own loopback interface, so that two cases cannot take the same port.
NETWORK_NAMESPACE = ["unshare", "--net", "sh", "-c", 'ip link set lo up || exit 2; exec "$@"', "-"]
INSTALLING_CASES = {"lifecycle/declared-minimum-numba-fails"}  # These need the package index.


OPEN_CASES = tomllib.loads(Path(__file__).with_name("open_cases.toml").read_text())
VARIANTS = tomllib.loads(Path(__file__).with_name("variants.toml").read_text())
ALLOCATION_LOCK = threading.Lock()  # Two cases that each held some of their cores could deadlock.


def get_case_name(script: Path) -> str:
    return f"{script.parent.parent.name}/{script.parent.name}"


def run_script(command: list, log_path: Path, timeout_s: float) -> str:
    with log_path.open("w") as log_file:
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, process_group=0
        )
    try:
        verdict = VERDICTS.get(process.wait(timeout_s), "NO VERDICT")
    except subprocess.TimeoutExpired:
        verdict = "NO VERDICT"
        os.killpg(process.pid, signal.SIGINT)  # The case then removes its files and mounts.
        with suppress(subprocess.TimeoutExpired):
            process.wait(30)
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    # Python also exits with 1 if an import fails, before the harness can catch the exception.
    return "NO VERDICT" if log_path.read_bytes().startswith(b"Traceback") else verdict


def run_case(
    script: Path, variant: str, free_cores: queue.Queue[int], arguments: argparse.Namespace
) -> tuple[str, bool]:
    """Return the verdict of `script`, and whether it is the expected one."""
    name = get_case_name(script)
    core_count, expected_verdicts = arguments.cores_per_case, {"right"}
    if arguments.open:
        entry = OPEN_CASES[name]
        core_count = entry.get("core_count", 1)
        expected_verdicts = {"BUG", "right"} if entry.get("is_timing_dependent") else {"BUG"}
    with ALLOCATION_LOCK:
        cores = [free_cores.get() for _ in range(min(core_count, free_cores.maxsize))]
    start_s = time.monotonic()
    options = ["--control"] * arguments.control + f"{variant} {arguments.options}".split()
    log_path = arguments.output / f"{name.replace('/', '.')}{''.join(options)}.log"
    namespaces = PROCESS_NAMESPACE + ([] if name in INSTALLING_CASES else NETWORK_NAMESPACE)
    command = ["taskset", "-c", ",".join(map(str, cores)), *namespaces, sys.executable, "-B"]
    try:
        verdict = run_script([*command, script, *options], log_path, arguments.timeout)
    finally:
        for core in cores:
            free_cores.put(core)
    is_expected = verdict in expected_verdicts
    label = verdict
    if arguments.open:
        label += " (expected)" if is_expected else " (UNEXPECTED)"
    last_line = (log_path.read_text(errors="replace").strip().splitlines() or [""])[-1]
    name = " ".join([name, *options])
    print(f"{label}\t{name}\t{time.monotonic() - start_s:.0f} s\t{last_line[:300]}", flush=True)
    return verdict, is_expected


def list_scripts(arguments: argparse.Namespace) -> list[Path]:
    directory = arguments.directory.resolve()
    if arguments.open:
        scripts = [directory / name / "reproduce.py" for name in OPEN_CASES]
    else:
        scripts = sorted(directory.glob("*/*/reproduce.py"))
    return [
        script
        for script in scripts
        if any(pattern in get_case_name(script) for pattern in arguments.patterns or [""])
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", help="run the cases whose AREA/NAME contains one")
    parser.add_argument("--control", action="store_true", help="leave each trigger out")
    parser.add_argument("--options", default="", help="for each script, as in --options=--pause")
    parser.add_argument("--variants", action="store_true", help="run the forms of variants.toml")
    parser.add_argument("--directory", type=Path, default=Path(__file__).parent)
    parser.add_argument("--cores-per-case", type=int, default=2)
    parser.add_argument("--timeout", type=float, default=900, help="seconds per case")
    parser.add_argument("--output", type=Path, default=Path("build/cases"), help="for the logs")
    parser.add_argument("--open", action="store_true", help="expect the bugs of open_cases.toml")
    arguments = parser.parse_args()
    runs = [
        (script, variant)
        for script in list_scripts(arguments)
        for variant in (VARIANTS.get(get_case_name(script), []) if arguments.variants else [""])
    ]
    if not runs:
        parser.error(f"no case matches {arguments.patterns}")
    arguments.output.mkdir(parents=True, exist_ok=True)
    # A shell's background job ignores SIGINT, and the cases would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    cores = sorted(os.sched_getaffinity(0))
    free_cores: queue.Queue[int] = queue.Queue(len(cores))
    for core in cores:
        free_cores.put(core)
    with ThreadPoolExecutor(len(cores)) as executor:
        results = list(executor.map(lambda each: run_case(*each, free_cores, arguments), runs))
    counts = Counter(verdict for verdict, _ in results)
    print(", ".join(f"{count} {verdict}" for verdict, count in sorted(counts.items())))
    sys.exit(not results or not all(is_expected for _, is_expected in results))


if __name__ == "__main__":
    main()
