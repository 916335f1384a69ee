"""The upgrades of a what-if include a circuit beside the only one of a bundle, which has failed.

With --control the bundle keeps a member of 1 Gbps.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import write_links
from harness.workspace import IS_CONTROL, run_reproduction


def check_promise(workspace):
    links = [("a", "b", 100), ("b", "c", 100), *[("a", "b", 1)] * IS_CONTROL]
    write_links(workspace.root / "links.csv", links)
    (workspace.root / "traffic.csv").write_text("source,target,rate_gbps\na,c,50\n")
    options = "--traffic", "traffic.csv", "--fail-link", "c0", "--upgrades", 100, "--json"
    upgrades = json.loads(workspace.run_geltrun("plan", "links.csv", *options).stdout)["upgrades"]
    gained_gbps = max((each["gained_gbps"] for each in upgrades), default=0)
    return gained_gbps < 48, f"expected a circuit that gains about 50 Gbps; observed {upgrades}"


run_reproduction(check_promise)
