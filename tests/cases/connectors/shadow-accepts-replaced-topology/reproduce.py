"""K25: a resumed shadow cluster emulates the topology of its command, or the command is refused.

A link is resized for a trial, and the cluster is then resumed with the original circuit list.
With --control, it is not resized.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import signal

from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]


def check_promise(workspace):
    def list_series(time_s):
        yield {"source": "a", "target": "b"}, 70 * time_s

    prometheus = Prometheus.scrape_exporter(workspace, Exporter(workspace, list_series))
    shadow = Shadow(workspace, LINKS, prometheus)
    if not IS_CONTROL:
        workspace.run_geltrun("circuit", "resize", "shadow", "c0", "--capacity-gbps=400")
    shadow.process.send_signal(signal.SIGINT)
    shadow.process.wait(60)
    expected = "a refusal, a warning, or the 100 Gbps of links.csv from a to b"
    try:
        shadow.start()
    except HarnessError:
        if shadow.process.poll() != 2:
            raise
        return False, expected, "a refusal"
    time.sleep(2)
    print_log(output := workspace.read_output("shadow"))
    capacity_gbps = shadow.fetch_state("router-0").capacity_gbps[0]
    has_warning = "links.csv" in output
    return (
        capacity_gbps != 100 and not has_warning,
        expected,
        f"{capacity_gbps:.0f} Gbps, {'with' if has_warning else 'without'} a warning",
    )


run_reproduction(check_promise)
