"""O12: `undrain --group` returns a link that no other drain holds.

An earlier drain of another group was ended by the command of 0.6.0, as after going back.
With --control, this version ends it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import GELTRUN, IS_CONTROL, print_log, run_reproduction
from tools.group_scenario import write_group_scenario


def run_test(cluster):
    old_program = cluster.workspace.extract_release("76a24948", "0.6.0")
    write_group_scenario(cluster.root / "scenario", {"FRA-PAR": "duct;bridge"})
    cluster.start_cluster()
    cluster.require_success("drain", "cluster", "--group=duct")
    program = GELTRUN if IS_CONTROL else old_program
    print_log(cluster.run_geltrun("undrain", "cluster", "--group=duct", program=program).stdout)
    cluster.require_success("drain", "cluster", "--group=bridge")
    output = cluster.require_success("undrain", "cluster", "--group=bridge").stdout
    links = cluster.read_json("status", "cluster")["unusable_links"] or ()
    names = [link["name"] for link in links]
    return bool(names), "no drained link", f"drained links: {names}; the output is {output!r}"


run_reproduction(run_test, CircuitCluster)
