"""Run the cases of this directory side by side. See README.md."""

import argparse
import os
import select
import signal
import subprocess
import sys
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

VERDICTS = {0: "right", 1: "BUG"}
# A case in these namespaces can signal no other case's processes, and leaves none behind.
PROCESS_NAMESPACE = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child", "bash", "-c"]
PROCESS_NAMESPACE += ['mount --mkdir -t tmpfs tmpfs /run/netns || exit 2; "$@"; exit $?', "-"]
# Each case gets its own loopback interface, so that two cases cannot take the same port.
NETWORK_NAMESPACE = ["unshare", "--net", "sh", "-c", 'ip link set lo up || exit 2; exec "$@"', "-"]
# A case needs most CPU time while its nodes start, so cases on shared cores start at intervals.
START_CPU_S = 12.0
LOG_TAIL_LENGTH = 1500  # characters
INSTALLING_CASES = {"lifecycle/declared-minimum-numba-fails"}  # These need the package index.


OPEN_CASES = tomllib.loads(Path(__file__).with_name("open_cases.toml").read_text())
SCHEDULE = tomllib.loads(Path(__file__).with_name("schedule.toml").read_text())
VARIANTS = tomllib.loads(Path(__file__).with_name("variants.toml").read_text())


class CorePool:
    """Lends the least used of this process's cores, each to at most `cases_per_core` cases."""

    def __init__(self, cases_per_core: int) -> None:
        self._cases_per_core = cases_per_core
        self._case_counts = dict.fromkeys(sorted(os.sched_getaffinity(0)), 0)
        self._changed = threading.Condition()
        self._queue_lock = threading.Lock()  # Small requests would otherwise starve a large one.
        self._next_start_s = 0.0
        self.capacity = cases_per_core * len(self._case_counts)

    @contextmanager
    def borrow_cores(self, core_count: int, is_dedicated: bool) -> Iterator[list[int]]:
        counts, weight = self._case_counts, self._cases_per_core if is_dedicated else 1
        with self._queue_lock, self._changed:
            while (delay_s := self._next_start_s - time.monotonic()) > 0:
                self._changed.wait(delay_s)
            while True:
                cores = sorted(counts, key=counts.get)[:core_count]
                if counts[cores[-1]] + weight <= self._cases_per_core:
                    break
                self._changed.wait()
            for core in cores:
                counts[core] += weight
            if weight < self._cases_per_core:
                self._next_start_s = time.monotonic() + START_CPU_S / len(counts)
        try:
            yield cores
        finally:
            with self._changed:
                for core in cores:
                    counts[core] -= weight
                self._changed.notify()


def get_case_name(script: Path) -> str:
    return f"{script.parent.parent.name}/{script.parent.name}"


def count_dedicated_cores(script: Path) -> int:
    """Return 0 for a case that may share its cores."""
    name = get_case_name(script)
    if name in OPEN_CASES:
        return OPEN_CASES[name].get("core_count", 1)
    return SCHEDULE["dedicated_cores"].get(name, 0)


def run_script(command: list, log_path: Path, timeout_s: float) -> tuple[str, float]:
    """Return the verdict, and the CPU seconds of all processes that the case has waited for."""
    with log_path.open("w") as log_file:
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, process_group=0
        )
    process_descriptor = os.pidfd_open(process.pid)
    has_ended = bool(select.select([process_descriptor], [], [], timeout_s)[0])
    if not has_ended:
        os.killpg(process.pid, signal.SIGINT)  # The case then removes its files and mounts.
        select.select([process_descriptor], [], [], 30)
    os.close(process_descriptor)
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    _, wait_status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(wait_status)
    # Python also exits with 1 if an import fails, before the harness can catch the exception.
    has_verdict = has_ended and not log_path.read_bytes().startswith(b"Traceback")
    verdict = VERDICTS.get(process.returncode) if has_verdict else None
    return verdict or "NO VERDICT", usage.ru_utime + usage.ru_stime


def run_case(
    script: Path, variant: str, core_pool: CorePool, arguments: argparse.Namespace
) -> tuple[str, Path | None]:
    """Return the verdict of `script`, and its log's path if that is not the expected one."""
    name = get_case_name(script)
    dedicated_count = count_dedicated_cores(script)
    entry = None if arguments.control else OPEN_CASES.get(name)
    core_count = max(dedicated_count, arguments.cores_per_case)
    options = ["--control"] * arguments.control + f"{variant} {arguments.options}".split()
    log_path = arguments.output / f"{name.replace('/', '.')}{''.join(options)}.log"
    namespaces = PROCESS_NAMESPACE + ([] if name in INSTALLING_CASES else NETWORK_NAMESPACE)
    with core_pool.borrow_cores(core_count, bool(dedicated_count)) as cores:
        start_s = time.monotonic()
        interpreter = ["sh"] if script.suffix == ".sh" else [sys.executable, "-B"]
        command = ["taskset", "-c", ",".join(map(str, cores)), *namespaces, *interpreter]
        verdict, cpu_s = run_script([*command, script, *options], log_path, arguments.timeout)
    is_expected = verdict == ("BUG" if entry else "right")
    label = verdict
    if entry:
        label += " (expected)" if is_expected else " (UNEXPECTED)"
    last_line = (log_path.read_text(errors="replace").strip().splitlines() or [""])[-1]
    name = " ".join([name, *options])
    times = f"{time.monotonic() - start_s:.0f} s\t{cpu_s:.0f} CPU s"
    print(f"{label}\t{name}\t{times}\t{last_line[:300]}", flush=True)
    return verdict, None if is_expected else log_path


def list_scripts(arguments: argparse.Namespace) -> list[Path]:
    directory = arguments.directory.resolve()
    scripts = sorted([*directory.glob("*/*/reproduce.py"), *directory.glob("*/*/check.sh")])
    if arguments.open or arguments.ci:
        scripts_by_name = {get_case_name(script): script for script in scripts}
        scripts = [scripts_by_name[name] for name in [*OPEN_CASES, *SCHEDULE["ci"] * arguments.ci]]
    else:
        # Later, each would have to wait until other cases had left its cores.
        scripts.sort(key=lambda script: not count_dedicated_cores(script))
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
    parser.add_argument("--cases-per-core", type=int, default=1, help="that may share one core")
    parser.add_argument("--timeout", type=float, default=900, help="seconds per case")
    parser.add_argument("--output", type=Path, default=Path("build/cases"), help="for the logs")
    parser.add_argument("--open", action="store_true", help="only those of open_cases.toml")
    parser.add_argument("--ci", action="store_true", help="those, and schedule.toml's `ci`")
    arguments = parser.parse_args()
    runs = [
        (script, variant)
        for script in list_scripts(arguments)
        for variant in (VARIANTS.get(get_case_name(script), []) if arguments.variants else [""])
    ]
    if not runs:
        parser.error(f"no case matches {arguments.patterns}")
    arguments.output.mkdir(parents=True, exist_ok=True)
    # A `check.sh` runs the `geltrun` of this environment.
    os.environ["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    # A shell's background job ignores SIGINT, and the cases would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    core_pool = CorePool(arguments.cases_per_core)
    with ThreadPoolExecutor(core_pool.capacity) as executor:
        results = list(executor.map(lambda run: run_case(*run, core_pool, arguments), runs))
    counts = Counter(verdict for verdict, _ in results)
    print(", ".join(f"{count} {verdict}" for verdict, count in sorted(counts.items())))
    unexpected_logs = [log_path for _, log_path in results if log_path]
    for log_path in unexpected_logs:
        print(f"\nUNEXPECTED RESULT in {log_path}, which ends with:")
        print(log_path.read_text(errors="replace")[-LOG_TAIL_LENGTH:])
    sys.exit(bool(unexpected_logs))


if __name__ == "__main__":
    main()
