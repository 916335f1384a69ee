"""Lets a release write a run, and checks that this version opens all of it.

    python -m experiments.promises.stored_data write OLD_VIRTUAL_ENVIRONMENT DIRECTORY --seed 1401
    python -m experiments.promises.stored_data check DIRECTORY

The run has faults, a migration, a drain and a freeze. ``check`` works on a copy. It compares each
field that the release decodes, the report's figures, and the exit status of each reading command.
"""

import argparse
import json
import math
import pickle
import re
import shutil
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from experiments.promises.commands import GELTRUN
from geltrun.storage.deployment import read_network

VALUES_SCRIPT = Path(__file__).with_name("stored_values.py")
CYCLE_COUNT, CYCLE_S = 12, 6
REPORT_KEYS = "cycle_count", "throughput_vs_offered", "max_utilization", "latency_stretch"
# The first two became a write marker. The others described the store that controllers once had.
REMOVED_FIELDS = "is_verified", "abstains_until_s", "has_store", "has_ledger"
READING_COMMANDS = [
    "status copy",
    "status copy --json",
    "events copy",
    "show copy router {router}",
    "show copy demand {router} london",
    "show copy policy",
    "web copy --output page.html",
    "plan copy/scenario --deployment copy/deployment",
    "provision copy/scenario provisioned --from copy --workers 1",
    "simulate copy/scenario --deployment copy/deployment --cycles 2 --output simulated",
]


def write_run(environment, root, seed):
    def run_old(command, check=True):
        arguments = [environment / "bin/geltrun", *command.split()]
        return subprocess.run(arguments, cwd=root, check=check, capture_output=True, text=True)

    def repeat_command(command):
        while (result := run_old(command, check=False)).returncode:
            if process.poll() is not None:
                raise RuntimeError(f"the run ended before `{command}` succeeded: {result.stderr}")

    def select_option(command, option):
        return option if option in run_old(f"{command} --help").stdout else ""

    root.mkdir(parents=True)
    classes = select_option("generate", "--classes")
    force_drain, force_migration = (select_option(name, "--force") for name in ("drain", "migrate"))
    run_old(f"generate demo scenario --seed {seed} --cycles {CYCLE_COUNT} {classes}")
    run_old("provision scenario first")
    run_old("provision scenario second --from first --max-segment-depth 11")
    command = f"run scenario --deployment first --output run --cycle-seconds {CYCLE_S}"
    with subprocess.Popen([environment / "bin/geltrun", *command.split()], cwd=root) as process:
        repeat_command("status run")
        epoch_s = json.loads((root / "run/run.json").read_text())["settings"]["epoch_s"]
        time.sleep(max(epoch_s + 1 - time.time(), 0))
        for step in ("prepare", "commit", "finish"):
            repeat_command(f"migrate {step} run --to second {force_migration}")
        repeat_command(f"drain run --link 3 {force_drain}")
        repeat_command("freeze run --slice 2 " + select_option("freeze", "--force"))
    command = [environment / "bin/python", "-P", VALUES_SCRIPT, root / "run", root / "old.pickle"]
    subprocess.run(command, check=True)


def list_differences(old, new, path=""):
    """Yield the path of each value of ``old`` that ``new`` lacks. ``new`` may have more fields."""
    if isinstance(old, dict) and isinstance(new, dict):
        for key, value in old.items():
            if key in new:
                yield from list_differences(value, new[key], f"{path}.{key}")
            elif key not in REMOVED_FIELDS:
                yield f"{path}.{key} is absent"
    elif isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        for first, second in zip(old, new, strict=True):
            name = first.get("type", "") if isinstance(first, dict) else ""
            yield from list_differences(first, second, f"{path}[{name}]")
    elif old != new and repr(old) != repr(new):  # NaN is unequal to itself.
        yield f"{path} differs"


def move_old_drains(store):
    """Give a store of 0.2.0 or 0.3.0 the intent record that each of its own drains must become."""
    keys = [("link_drain", link) for link in store.pop("drained_links", ())]
    keys += [("site_drain", store["site"])] * store.pop("is_site_drained", False)
    records = [{"key": {"kind": kind, "target": target}, "is_set": True} for kind, target in keys]
    store["intent"] = store.get("intent", []) + records


def check_run(root):
    def run_new(command):
        result = subprocess.run([*GELTRUN, *command.split()], cwd=root, capture_output=True)
        print(
            f"{command}: status {result.returncode}",
            result.stderr.decode()[-300:] * bool(result.returncode),
        )
        return result.returncode

    for name in ("copy", "provisioned", "simulated"):
        shutil.rmtree(root / name, ignore_errors=True)
    shutil.copytree(root / "run", root / "copy", ignore=shutil.ignore_patterns("*.sock"))
    command = [sys.executable, "-P", VALUES_SCRIPT, root / "copy", root / "new.pickle"]
    subprocess.run(command, check=True)
    old, new = (pickle.loads((root / f"{name}.pickle").read_bytes()) for name in ("old", "new"))
    for name in old:
        if name.startswith("nodes"):
            move_old_drains(old[name])
    event_count = sum(len(value) for name, value in old.items() if name.startswith("logs"))
    print("Compared:", dict(Counter(name.split("/")[0] for name in old)), f"{event_count} events")
    differences = Counter(re.sub(r"-\d+", "-N", each) for each in list_differences(old, new))
    for difference, count in differences.items():
        print(f"{count} times: {difference}")
    topology = read_network(root / "copy/deployment").topology
    router_index = topology.find_site_routers(topology.get_site_index("frankfurt"))[0]
    commands = (
        each.format(router=topology.router_names[router_index]) for each in READING_COMMANDS
    )
    failure_count = len(differences) + sum(map(bool, map(run_new, commands)))
    failure_count += run_new("report copy --workers 1") > 1
    old, new = (json.loads((root / name / "report.json").read_text()) for name in ("run", "copy"))
    for key in REPORT_KEYS:
        print(f"{key}: {old[key]:.6g}, now {new[key]:.6g}")
        failure_count += not math.isclose(old[key], new[key], rel_tol=1e-3)
    for name, verdict in old["promises"].items():
        print(f"{name}: {verdict['status']}, now {new['promises'][name]['status']}")
        failure_count += verdict["status"] != new["promises"][name]["status"]
    return int(failure_count > 0)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    modes = parser.add_subparsers(dest="mode", required=True)
    write_parser = modes.add_parser("write")
    write_parser.add_argument("environment", type=Path)
    write_parser.add_argument("directory", type=Path)
    write_parser.add_argument("--seed", type=int, default=1401)
    modes.add_parser("check").add_argument("directory", type=Path)
    arguments = parser.parse_args()
    if arguments.mode == "check":
        return check_run(arguments.directory.resolve())
    return write_run(arguments.environment.resolve(), arguments.directory.resolve(), arguments.seed)


if __name__ == "__main__":
    sys.exit(main())
