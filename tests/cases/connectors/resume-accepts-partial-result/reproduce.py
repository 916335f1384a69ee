"""K36, K28: a partial result with fewer series than the last usable one fails, also after a resume.

A second Prometheus, read by remote_read, gains a series after the first start and is then stopped.
With --control, shadow is not restarted.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import signal

from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]


def check_promise(workspace):
    remote_labels = []
    remote_exporter = Exporter(workspace, lambda time_s: [(x, 90 * time_s) for x in remote_labels])
    remote = Prometheus.scrape_exporter(workspace, remote_exporter, name="remote")
    exporter = Exporter(workspace, lambda time_s: [({"source": "b", "target": "c"}, 10 * time_s)])
    remote_read = [{"url": f"{remote.url}/api/v1/read", "read_recent": True}]
    prometheus = Prometheus.scrape_exporter(workspace, exporter, remote_read=remote_read)
    shadow = Shadow(workspace, LINKS, prometheus)

    def read_last_line():
        return (workspace.root / "shadow.out").read_text().splitlines()[-1]

    remote_labels.append({"source": "a", "target": "b"})
    require_condition(lambda: shadow.fetch_offered_gbps(0, 1) > 80, 30, "the remote series")
    remote.process.kill()
    require_condition(lambda: "no sample" in read_last_line(), 30, "a failed poll")
    print_log(read_last_line()[:150])
    if not IS_CONTROL:
        shadow.process.send_signal(signal.SIGTERM)
        shadow.process.wait(30)
        shadow.process = workspace.start_process("shadow", shadow.arguments)
    time.sleep(30)
    return "Gbps offered" in read_last_line(), (
        f"expected no sample while the store with 90 of 100 Gbps is down; observed "
        f"{read_last_line()[:70]!r}"
    )


run_reproduction(check_promise)
