"""A mapped column named ``MBytes`` is read in megabytes or refused, and never read as bytes.

With --control the column is named ``Bytes`` and holds bytes.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import write_links
from harness.workspace import BYTES_PER_GIGABIT, IS_CONTROL, print_log, run_reproduction

RATE_GBPS, INTERVAL_S = 40, 300
BYTES_PER_UNIT = {"Bytes": 1} if IS_CONTROL else {"KBytes": 1e3, "MBytes": 1e6, "Gigabytes": 1e9}


def check_promise(workspace):
    write_links(workspace.root / "links.csv", [("a", "b", 10)])
    wrong_gbps = {}
    for header, factor in BYTES_PER_UNIT.items():
        volume = RATE_GBPS * BYTES_PER_GIGABIT * INTERVAL_S / factor
        rows = [f"{1_700_000_000 + INTERVAL_S * index},a,b,{volume:.0f}\n" for index in range(6)]
        (workspace.root / "flows.csv").write_text(f"time,source,target,{header}\n" + "".join(rows))
        options = "--traffic", "flows.csv", "--traffic-column", f"rate={header}", "--json"
        result = workspace.run_geltrun("plan", "links.csv", *options, check=False)
        print_log(f"{header}: status {result.returncode}, stderr {result.stderr!r}")
        if result.returncode == 2 and not IS_CONTROL:
            continue
        offered_gbps = json.loads(result.stdout)["summary"]["offered_gbps"]
        if abs(offered_gbps / RATE_GBPS - 1) > 0.1:
            wrong_gbps[header] = offered_gbps
    return bool(wrong_gbps), f"expected {RATE_GBPS} Gbps or a refusal; wrong rates: {wrong_gbps}"


run_reproduction(check_promise)
