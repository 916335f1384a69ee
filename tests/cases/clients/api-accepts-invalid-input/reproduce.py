"""Invalid input to the Python API raises InputError. --control passes the valid forms."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun import api
from harness.monitored_cluster import write_links
from harness.workspace import IS_CONTROL, run_reproduction


def check_promise(workspace):
    # Link 10 alone joins b and c. Links 0 and 1 are members of a bundle with spare capacity.
    write_links(workspace.root / "links.csv", [("a", "b", 100)] * 10 + [("b", "c", 100)])
    topology = api.import_topology(workspace.root / "links.csv")
    demands = api.build_demands(topology, {("a", "c"): 50.0})
    plan_traffic = partial(api.plan_traffic, topology, demands)
    calls = {
        "share_mode": partial(plan_traffic, share_mode="static" if IS_CONTROL else "fixed"),
        "worker_count": partial(
            api.sweep_failures, topology, demands, worker_count=int(IS_CONTROL)
        ),
        "down_links": partial(plan_traffic, down_links=["10"] if IS_CONTROL else "10"),
    }
    findings = []
    for name, call in calls.items():
        try:
            result = call()
        except api.InputError:
            continue
        except ValueError as error:
            findings.append(f"{name} raised {error!r}")
        else:
            if name == "down_links" and result.summary.carried_gbps > 0:
                findings.append(f"{result.summary.carried_gbps:g} Gbps carried without link 10")
    return findings, f"expected InputError or the right plan; observed {findings}"


run_reproduction(check_promise)
