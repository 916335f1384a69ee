"""Print where the nodes' main threads spent their CPU time, in a run with --profile.

    python -m experiments.fault_costs.profile OUTPUT_DIRECTORY START_S END_S [--nodes GROUP]

The times count from cycle 0, as in the run's timeline.
"""

import argparse
import json
from collections import Counter
from pathlib import Path

from experiments.fault_costs.schedule import read_epoch, read_json_lines


def select_nodes(group: str, schedule: dict, nodes: set[str]) -> set[str]:
    region = {f"router-{site}" for site in schedule["region"]}
    relays = {f"router-{site}" for site in schedule["relays"]}
    routers = {node for node in nodes if node.startswith("router")}
    groups = {"region": region, "relays": relays, "others": routers - region - relays}
    return groups.get(group) or {node for node in nodes if group in (node, node.split("-")[0])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("start_s", type=float)
    parser.add_argument("end_s", type=float)
    parser.add_argument(
        "--nodes", default="router", help="a role, a node's name, region, relays or others"
    )
    parser.add_argument("--under", default="", help="only the stacks with this text in a frame")
    parser.add_argument("--callers", default="", help="count the callers of frames with this text")
    parser.add_argument("--rows", type=int, default=60)
    options = parser.parse_args()
    directory = options.output_directory
    options.cluster_directory = directory / "cluster"
    epoch_s, schedule = read_epoch(options), json.loads((directory / "schedule.json").read_text())
    node_by_process = {
        process_id: node
        for record in read_json_lines(directory / "record.jsonl")
        for process_id, node in record.get("new_processes", {}).items()
    }
    nodes = select_nodes(options.nodes, schedule, set(node_by_process.values()))
    inclusive_s, own_s, callers_s = Counter(), Counter(), Counter()
    for path in (directory / "profile").iterdir():
        for line in (
            path.read_text().splitlines() if node_by_process.get(path.name) in nodes else ()
        ):
            if line.count("\t") != 2 or not line[0].isdigit():  # A power loss has torn it.
                continue
            time_s, cpu_s, stack = line.split("\t")
            if (
                options.start_s <= float(time_s) - epoch_s < options.end_s
                and options.under in stack
            ):
                frames = stack.split(";")
                own_s[frames[0]] += float(cpu_s)
                inclusive_s.update(dict.fromkeys(frames, float(cpu_s)))
                indexes = [index for index, name in enumerate(frames) if options.callers in name]
                if options.callers and indexes:
                    callers_s[" < ".join(frames[indexes[-1] :][:5])] += float(cpu_s)
    total_s = own_s.total()
    print(f"{total_s:.2f} CPU s in {len(nodes)} nodes\n   total      own")
    for name, cpu_s in callers_s.most_common(options.rows):
        print(f"{cpu_s:8.2f} {name}")
    rows = [row for row in inclusive_s.most_common() if row[1] < 0.999 * total_s]
    for name, cpu_s in [] if options.callers else rows[: options.rows]:
        print(f"{cpu_s:8.2f} {own_s[name]:8.2f} {name}")


if __name__ == "__main__":
    main()
