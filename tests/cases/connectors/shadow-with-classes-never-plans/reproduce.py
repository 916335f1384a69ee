"""K28, K38: `geltrun shadow --class-label` plans for live traffic in which pairs have several
classes.

With --control the same series are read without --class-label.
With --traffic-file the deployment is provisioned from a CSV file instead of from Prometheus.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import itertools

from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("c", "d", 100), ("d", "a", 100)]
DEMANDS = [
    (*pair, name)
    for pair in itertools.permutations("abcd", 2)
    for name in ("interactive", "default", "bulk")
]


def check_promise(workspace):
    surge_at_s = float("inf")

    def list_series(time_s):
        for source, target, name in DEMANDS:
            surge_s = (
                max(time_s - surge_at_s, 0)
                if (source, target, name) == ("a", "b", "default")
                else 0
            )
            yield {"source": source, "target": target, "queue": name}, 5 * time_s + 100 * surge_s

    options = [] if IS_CONTROL else ["--class-label", "queue"]
    if "--traffic-file" in sys.argv:
        rows = "".join(f"{','.join(demand)},5\n" for demand in DEMANDS)
        (workspace.root / "traffic.csv").write_text("source,target,class,rate_gbps\n" + rows)
        options += ["--traffic", "traffic.csv"]
    exporter = Exporter(workspace, list_series)
    prometheus = Prometheus.scrape_exporter(workspace, exporter)
    try:
        shadow = Shadow(workspace, LINKS, prometheus, 5, options)
    except HarnessError as error:
        if "shadow exited" not in str(error):
            raise
        print_log(error)
        return (
            True,
            f"expected 4 routers on a plan; observed exit with {str(error).splitlines()[-1]!r}",
        )
    surge_at_s = exporter.read_time()
    time.sleep(30)
    kinds = [shadow.fetch_state(f"router-{index}").status.kind.value for index in range(4)]
    print_log((shadow.directory / "nodes/controller-0/node.log").read_text().splitlines()[-1][:300])
    last_line = (workspace.root / "shadow.out").read_text().splitlines()[-1]
    return set(kinds) != {
        "plan"
    }, f"expected 4 routers on a plan after 6 cycles; observed {kinds}, and {last_line!r}"


run_reproduction(check_promise)
