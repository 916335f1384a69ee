"""A sweep's loss includes interactive traffic that a failure drops, although bulk traffic gains.

With --control the bulk traffic fits before the failure, so it gains nothing.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import write_links
from harness.workspace import IS_CONTROL, run_reproduction


def check_promise(workspace):
    links = [("a", "b", 100), ("b", "c", 100), ("b", "d", 10), ("d", "c", 10)]
    write_links(workspace.root / "links.csv", links)
    bulk_gbps = 20 if IS_CONTROL else 100
    (workspace.root / "traffic.csv").write_text(
        f"source,target,rate_gbps,class\na,c,80,interactive\na,b,{bulk_gbps},bulk\n"
    )
    arguments = "plan", "links.csv", "--traffic", "traffic.csv", "--json"
    intact, failed = (
        json.loads(workspace.run_geltrun(*arguments, *options).stdout)
        for options in (["--sweep", "bundle"], ["--fail-bundle", "b", "c"])
    )
    intact_gbps, failed_gbps = (
        each["classes"]["interactive"]["carried_gbps"] for each in (intact, failed)
    )
    [lost_gbps] = (each["lost_gbps"] for each in intact["failures"] if each["name"] == "b - c")
    return lost_gbps < intact_gbps - failed_gbps - 1, (
        f"without b - c, interactive falls from {intact_gbps:.0f} to {failed_gbps:.0f} Gbps;"
        f" the sweep has a loss of {lost_gbps:.1f} Gbps"
    )


run_reproduction(check_promise)
