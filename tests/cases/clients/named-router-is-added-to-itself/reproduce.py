"""Two rows of one named router in one poll are not the traffic of two routers.

A restarted poller repeats one poll 8 s later. With --overlap a second export repeats the rows of
one of two sites. With --control no row is repeated.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import write_links
from harness.workspace import IS_CONTROL, print_log, run_reproduction

START_S, POLL_COUNT, RATE_GBPS = 1_767_600_000, 48, 80


def generate_rows():
    times_s = [START_S + 300 * poll + 8 * (poll >= 20) for poll in range(POLL_COUNT)]
    pairs = ["a,b,a-r1", "b,a,b-r1"]
    if not IS_CONTROL:
        if "--overlap" in sys.argv:
            pairs.append(pairs[-1])
        else:
            times_s.insert(20, times_s[19] + 8)
    for pair in pairs:
        for time_s in times_s:
            yield f"{time_s},{pair},{RATE_GBPS / 2 - (time_s - START_S) / 1e5:.3f}"


def check_promise(workspace):
    write_links(workspace.root / "links.csv", [("a", "b", 100)])
    rows = ["time,source,target,router,rate_gbps", *generate_rows()]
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
