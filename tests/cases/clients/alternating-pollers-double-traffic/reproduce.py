"""Polls that two hosts take in turn are not summed.

With --control one host takes all polls.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import write_links
from harness.workspace import IS_CONTROL, print_log, run_reproduction

START_S, POLL_COUNT, RATE_GBPS = 1_767_600_000, 48, 80


def generate_rows():
    for poll in range(POLL_COUNT):
        host = 0 if IS_CONTROL else poll % 2
        yield f"{START_S + 300 * poll},a,b,poller-{host},{RATE_GBPS}"


def check_promise(workspace):
    write_links(workspace.root / "links.csv", [("a", "b", 100)])
    rows = ["time,source,target,host,rate_gbps", *generate_rows()]
    (workspace.root / "traffic.csv").write_text("\n".join(rows))
    result = workspace.run_geltrun(
        "plan", "links.csv", "--traffic", "traffic.csv", "--json", check=False
    )
    print_log(result.stderr)
    if result.returncode == 2 and " --" in result.stderr and not IS_CONTROL:
        return False, "the file is refused until an option says what it means"
    offered_gbps = json.loads(result.stdout)["summary"]["offered_gbps"]
    return (
        abs(offered_gbps / RATE_GBPS - 1) > 0.1,
        f"expected a peak of {RATE_GBPS} Gbps; observed {offered_gbps:g}",
    )


run_reproduction(check_promise)
