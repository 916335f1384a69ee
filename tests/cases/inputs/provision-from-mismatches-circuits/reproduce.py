"""provision --from must match circuits in a bundle in which one link has no circuit ID."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun import api
from harness.workspace import IS_CONTROL, run_checks

UNNAMED = ("A", "B", 10, 1, "CKT-9" if IS_CONTROL else "")


def provision_twice(workspace, old_links, new_links):
    """Return the printed changes, and the (circuit ID, capacity) of each new row."""
    others = [("B", "C", 100, 1, "CKT-5"), ("C", "A", 100, 1, "CKT-6")]
    workspace.write_csv("traffic.csv", "source,target,rate_gbps", [("A", "B", 5), ("B", "C", 5)])
    for name, links in ("old", old_links), ("new", new_links):
        workspace.write_csv(
            f"{name}.csv", "source,target,capacity_gbps,latency_ms,circuit_id", others + links
        )
        workspace.run_geltrun(
            "import", f"{name}.csv", name, "--traffic", "traffic.csv", "--slices", 2
        )
    workspace.run_geltrun("provision", "old", "first")
    stdout = workspace.run_geltrun("provision", "new", "second", "--from", "first").stdout
    changes = [
        line.split(" between")[0]
        for line in stdout.splitlines()
        if line.startswith(("Added", "Retired"))
    ]
    topology = api.read_deployment(workspace.root / "second").network.topology
    rows = [
        (topology.circuit_ids.get(row, ""), int(topology.link_capacity_gbps[row]))
        for row in range(topology.link_count)
    ]
    return sorted(changes), rows[len(others) :]


def check_replaced_circuit(workspace):
    observed = provision_twice(
        workspace, [("A", "B", 100, 1, "CKT-1"), UNNAMED], [("A", "B", 400, 1, "CKT-2"), UNNAMED]
    )
    expected = (
        ["Added circuit CKT-2", "Retired circuit CKT-1"],
        [("CKT-1", 0), (UNNAMED[4], 10), ("CKT-2", 400)],
    )
    return observed == expected, f"expected {expected}; observed {observed}"


def check_added_circuit_listed_first(workspace):
    observed = provision_twice(workspace, [UNNAMED], [("A", "B", 400, 1, "CKT-2"), UNNAMED])
    expected = ["Added circuit CKT-2"], [(UNNAMED[4], 10), ("CKT-2", 400)]
    return observed == expected, f"expected {expected}; observed {observed}"


run_checks(check_replaced_circuit, check_added_circuit_listed_first)
