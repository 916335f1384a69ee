"""import --vary must keep the classes of --traffic, and write a scenario that can be read."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.oracles import run_plan
from harness.workspace import IS_CONTROL, run_checks


def check_classes(workspace, rows):
    links = [("A", "B", 100, 1), ("B", "C", 100, 1), ("C", "A", 100, 1)]
    workspace.write_csv("links.csv", "source,target,capacity_gbps,latency_ms", links)
    workspace.write_csv("traffic.csv", "source,target,class,rate_gbps", rows)
    options = [] if IS_CONTROL else ["--vary"]
    workspace.run_geltrun("import", "links.csv", "scenario", "--traffic", "traffic.csv", *options)
    plan, stderr = run_plan(workspace, "scenario")
    observed = sorted(plan["classes"]) if plan else stderr
    return observed == [
        "bulk",
        "interactive",
    ], f"expected ['bulk', 'interactive']; observed {observed!r}"


def check_two_classes_of_one_pair(workspace):
    return check_classes(workspace, [("A", "B", "interactive", 10), ("A", "B", "bulk", 30)])


def check_one_class_per_pair(workspace):
    return check_classes(workspace, [("A", "B", "interactive", 10), ("A", "C", "bulk", 30)])


run_checks(check_two_classes_of_one_pair, check_one_class_per_pair)
