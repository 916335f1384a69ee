"""O4, O6: an unforced drain predicts no loss, although its detour needs loans that cannot be made.

Site a sends 80 Gbps of interactive traffic over its direct link. The detour through the hub is
mostly provisioned for site b, which is now nearly idle. The slice of site a gets no share messages.
--control leaves that outage out.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.named_cluster import NamedCluster, NamedScenario
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

LINKS = [("a", "z", 100, 5), ("a", "hub", 400, 5), ("b", "hub", 400, 5), ("hub", "z", 100, 5)]
RATES_GBPS = {("a", "z", "interactive"): 80, ("b", "z", "default"): 5}
SCENARIO = NamedScenario(LINKS, RATES_GBPS, RATES_GBPS | {("b", "z", "default"): 85})
OUTAGE = '[[events]]\nkind = "share_outage"\nslice = {}\nstart_cycle = 0\noffset_s = 2\n'
DRAIN_OFFSET_S = 62  # Every router has reported the lapsed grants by then.


def reproduce_bug(workspace):
    with NamedCluster(workspace, SCENARIO) as cluster:
        if (index := cluster.get_slice_index("a")) == cluster.get_slice_index("b"):
            raise HarnessError("sites a and b are in one slice")
        SCENARIO.write_settings(
            workspace.root / "scenario", OUTAGE.format(index) * (not IS_CONTROL)
        )
        cluster.start_cluster()
        cluster.sleep_until(DRAIN_OFFSET_S)
        before_gbps = cluster.measure_admitted_gbps(1, "before the drain:")
        ungranted_count = cluster.read_named_states()["a"].ungranted_arc_count
        status = cluster.send_command("drain", "--link", "a-z").returncode
        time.sleep(10)
        after_gbps = cluster.measure_admitted_gbps(10, "10 to 20 s after the drain:")
    if status not in (0, 2) or before_gbps < 84:
        raise HarnessError(f"exit status {status}; {before_gbps:.1f} Gbps before the drain")
    return (
        after_gbps < 0.98 * before_gbps,
        f"a refusal, or {before_gbps:.1f} Gbps after the drain",
        f"exit status {status} beside {ungranted_count} ungranted arcs, and {after_gbps:.1f} Gbps",
    )


run_reproduction(reproduce_bug)
