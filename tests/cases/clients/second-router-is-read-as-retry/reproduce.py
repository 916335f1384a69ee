"""Two routers of a site are summed if the second has rows only in the busiest hour.

It is polled 2 s after the first, or with --control at the same time. With --unnamed the file has
neither the column of routers nor that of packets.
"""

import json
import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import write_links
from harness.workspace import IS_CONTROL, print_log, run_reproduction

START_S, POLL_COUNT, BUSY_POLLS = 1_767_600_000, 288, range(200, 212)
RATES_GBPS = 80, 60


def generate_rows():
    generator, delay_s = np.random.default_rng(1), 0 if IS_CONTROL else 2
    yield "time", "source", "target", "rate_gbps", "router", "packets"
    for poll in range(POLL_COUNT):
        for router in range(2 if poll in BUSY_POLLS else 1):
            rate_gbps = round(RATES_GBPS[router] * generator.uniform(0.99, 1.01), 4)
            time_s = START_S + 300 * poll + delay_s * router
            yield time_s, "a", "b", rate_gbps, f"r{router}", int(rate_gbps * 37.5e6)


def check_promise(workspace):
    write_links(workspace.root / "links.csv", [("a", "b", 100)])
    column_count = 4 if "--unnamed" in sys.argv else 6
    rows = [",".join(map(str, row[:column_count])) for row in generate_rows()]
    (workspace.root / "traffic.csv").write_text("\n".join(rows))
    result = workspace.run_geltrun(
        "plan", "links.csv", "--traffic", "traffic.csv", "--json", check=False
    )
    print_log(result.stderr)
    if result.returncode == 2 and " --" in result.stderr and not IS_CONTROL:
        return False, "the file is refused until an option says what it means"
    offered_gbps = json.loads(result.stdout)["summary"]["offered_gbps"]
    return (
        abs(offered_gbps / sum(RATES_GBPS) - 1) > 0.1,
        f"expected a peak of {sum(RATES_GBPS)} Gbps; observed {offered_gbps:g}",
    )


run_reproduction(check_promise)
