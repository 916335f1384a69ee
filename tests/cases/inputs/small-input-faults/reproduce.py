"""Small faults of the importers, of scenario files and of the API. Arguments select cases by
name.
"""

import json
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from harness.oracles import run_plan
from harness.workspace import IS_CONTROL, run_checks

LINK_HEADER = "source,target,capacity_gbps,latency_ms"
LINKS = [("A", "B", 100, 1), ("B", "C", 100, 1), ("C", "A", 100, 1)]
START_TIME_S = 1767600000


def write_defaults(workspace):
    workspace.write_csv("links.csv", LINK_HEADER, LINKS)
    workspace.write_csv("traffic.csv", "source,target,rate_gbps", [("A", "B", 10)])


def write_scenario(workspace):
    write_defaults(workspace)
    workspace.run_geltrun(
        "import", "links.csv", "scenario", "--traffic", "traffic.csv", "--slices", 2
    )


def check_carried(workspace, *options, network="links.csv", may_refuse=False):
    plan, stderr = run_plan(workspace, network, "--traffic", "traffic.csv", *options)
    expected = "10 Gbps carried" + " or a refusal" * may_refuse
    if plan is None:
        return may_refuse, f"expected {expected}; observed {stderr.splitlines()[-1]!r}"
    summary = plan["summary"]
    return abs(summary["carried_gbps"] - 10) < 0.01, (
        f"expected {expected}; observed {summary['carried_gbps']:g} of "
        f"{summary['offered_gbps']:g}, stderr {stderr!r}"
    )


def run_api(workspace, expression):
    """Return the printed value of ``expression``, or the name of its exception."""
    program = (
        "from geltrun import api\nfrom pathlib import Path\n"
        "topology = api.import_topology('links.csv')\n"
        "demands = api.build_demands(topology, {('A', 'B'): 10.0})\n"
        f"try: print({expression})\nexcept Exception as error: print(type(error).__name__)"
    )
    command = [sys.executable, "-c", program]
    return subprocess.run(
        command, cwd=workspace.root, capture_output=True, text=True, check=True
    ).stdout.strip()


def check_no_directed_option(workspace):
    edge = {"source": "B", "target": "A", "capacity_gbps": 100, "latency_ms": 1}
    write_defaults(workspace)
    document = {"directed": not IS_CONTROL, "nodes": [{"id": "A"}, {"id": "B"}], "links": [edge]}
    return check_carried(
        workspace,
        "--no-directed",
        network=workspace.write_file("network.json", json.dumps(document)),
    )


def check_cumulative_octets(workspace):
    """The header ends in "Octets". If the unit is requested, the user passes the one that fits."""
    header = "out_octets" if IS_CONTROL else "ifHCOutOctets"
    rows = [
        (START_TIME_S + 300 * poll, "A", "B", 375 * 10**9 * (1000 + poll)) for poll in range(24)
    ]
    write_defaults(workspace)
    workspace.write_csv("traffic.csv", f"time,source,target,{header}", rows)
    options = ["--traffic-column", f"rate={header}"]
    if (
        "does not state its unit"
        in run_plan(workspace, "links.csv", "--traffic", "traffic.csv", *options)[1]
    ):
        options += ["--traffic-unit", "bytes"]
    return check_carried(workspace, *options, may_refuse=True)


def check_bins_of_two_lengths(workspace):
    """An hour of 5-minute bins, and then two hours of 1-minute bins, all of 10 Gbps."""
    first_s = 60 if IS_CONTROL else 300
    bins = [(time_s, first_s) for time_s in range(0, 3600, first_s)] + [
        (time_s, 60) for time_s in range(3600, 10800, 60)
    ]
    write_defaults(workspace)
    rows = [
        (START_TIME_S + time_s, "A", "B", 1_250_000_000 * length_s) for time_s, length_s in bins
    ]
    workspace.write_csv("traffic.csv", "time,source,target,bytes", rows)
    return check_carried(workspace, "--traffic-column", "rate=bytes", may_refuse=True)


def check_blank_rate_of_one_router(workspace):
    """Two routers of one site each report 5 Gbps. One report is blank."""
    rows = [
        (
            START_TIME_S + 300 * poll,
            "A",
            "B",
            "" if (poll, router) == (3, 1) and not IS_CONTROL else 5,
        )
        for poll in range(8)
        for router in range(2)
    ]
    write_defaults(workspace)
    workspace.write_csv("traffic.csv", "time,source,target,rate_gbps", rows)
    return check_carried(workspace, "--cycle", 3, "--repeated-rows", "sum")


def check_numbered_groups_with_semicolons(workspace):
    write_defaults(workspace)
    row = ("A", "B", 100, 1.5, "101|102" if IS_CONTROL else "101,102")
    workspace.write_csv("links.csv", f"{LINK_HEADER},srlg".replace(",", ";"), [row], ";")
    return check_carried(workspace)


def check_decimal_comma_with_unit(workspace):
    write_defaults(workspace)
    workspace.write_csv(
        "links.csv",
        "source;target;capacity;latency",
        [("A", "B", "100G", "2 ms" if IS_CONTROL else "2,5 ms")],
        ";",
    )
    return check_carried(workspace)


def check_line_break_in_header(workspace):
    write_defaults(workspace)
    separator = " " if IS_CONTROL else "\n"
    workspace.write_csv(
        "links.csv", f'Source,Target,"Capacity{separator}(Gbps)","Latency{separator}(ms)"', LINKS
    )
    return check_carried(workspace)


def check_signed_nan_rate(workspace):
    write_defaults(workspace)
    rates = [10, "nan" if IS_CONTROL else "-nan", 10]
    rows = [(START_TIME_S + 300 * poll, "A", "B", rate) for poll, rate in enumerate(rates)]
    workspace.write_csv("traffic.csv", "time,source,target,rate_gbps", rows)
    return check_carried(workspace)


def check_repeated_header_row(workspace):
    write_defaults(workspace)
    header = "time,source,target,rate_gbps"
    rows = [
        (START_TIME_S, "A", "B", 10),
        () if IS_CONTROL else (header,),
        (START_TIME_S + 300, "A", "B", 10),
    ]
    workspace.write_csv("traffic.csv", header, rows)
    return check_carried(workspace)


def check_omitted_circuit_is_named(workspace):
    write_defaults(workspace)
    rows = [
        ("A", "B", 100, 1, "CKT-1", "active"),
        ("A", "B", 100, 1, "CKT-2", "active" if IS_CONTROL else "down"),
    ]
    workspace.write_csv("links.csv", f"{LINK_HEADER},circuit_id,status", rows)
    plan, stderr = run_plan(workspace, "links.csv", "--traffic", "traffic.csv")
    is_correct = plan["links"][0]["capacity_gbps"] == 200 or "CKT-2" in stderr or "row 3" in stderr
    return is_correct, f"expected CKT-2 to be kept or named; observed {stderr!r}"


def check_estimated_latency_is_counted(workspace):
    write_defaults(workspace)
    workspace.write_csv("links.csv", LINK_HEADER, [("A", "B", 100, ""), ("B", "C", 100, 1)])
    sites = [
        (site, "", "") if IS_CONTROL else (site, 50, 10 * index) for index, site in enumerate("ABC")
    ]
    workspace.write_csv("sites.csv", "site,latitude,longitude", sites)
    _, stderr = run_plan(workspace, "links.csv", "--traffic", "traffic.csv", "--sites", "sites.csv")
    return (
        "latenc" in stderr,
        f"expected a warning that counts 1 filled latency; observed {stderr!r}",
    )


def check_unknown_array_in_scenario(workspace):
    write_scenario(workspace)
    path = workspace.root / "scenario/traffic.npz"
    np.savez(
        path,
        **dict(np.load(path)),
        **{"traffic_class" if IS_CONTROL else "class": np.array(["bulk"])},
    )
    plan, stderr = run_plan(workspace, "scenario")
    observed = list(plan["classes"]) if plan else "a refusal"
    return observed != [
        "default"
    ], f"expected ['bulk'] or a refusal; observed {observed}, stderr {stderr!r}"


def check_api_string_of_down_links(workspace):
    workspace.write_csv(
        "links.csv",
        LINK_HEADER,
        [("B", "C", 100, 1), ("A", "B", 5, 1), ("A", "B", 5, 1), *[("B", "C", 100, 1)] * 10],
    )
    down_links = ["12"] if IS_CONTROL else "12"
    observed = run_api(
        workspace,
        f"round(api.plan_traffic(topology, demands, "
        f"down_links={down_links!r}).summary.carried_gbps)",
    )
    return observed in (
        "10",
        "InputError",
        "TypeError",
    ), f"expected 10 Gbps carried or an error; observed {observed}"


def check_api_error_types(workspace):
    write_defaults(workspace)
    workspace.write_csv("small.csv", LINK_HEADER, LINKS[:1])
    expressions = (
        ["api.plan_traffic(topology, demands, load=-1)"]
        if IS_CONTROL
        else [
            "api.plan_traffic(topology, demands, share_mode='Static')",
            "api.build_demands(topology, {('A', 'B'): 'n/a'})",
            "api.import_traffic('traffic.csv', topology).get_demands(5)",
            "api.plan_traffic(api.import_topology('small.csv'), api.build_demands(topology, "
            "{('C', 'A'): 1}))",
        ]
    )
    observed = [run_api(workspace, each) for each in expressions]
    return set(observed) == {"InputError"}, f"expected InputError each time; observed {observed}"


def check_api_deployment_of_reordered_export(workspace):
    write_scenario(workspace)
    workspace.run_geltrun("provision", "scenario", "deployment")
    workspace.write_csv("links.csv", LINK_HEADER, LINKS if IS_CONTROL else LINKS[::-1])
    workspace.run_geltrun(
        "plan", "links.csv", "--traffic", "traffic.csv", "--deployment", "deployment"
    )
    expression = (
        "round(api.plan_traffic(topology, demands, "
        "deployment=api.read_deployment('deployment')).summary.carried_gbps)"
    )
    observed = run_api(workspace, expression)
    return observed == "10", f"expected 10 Gbps carried, as by the command; observed {observed}"


run_checks(
    check_no_directed_option,
    check_cumulative_octets,
    check_bins_of_two_lengths,
    check_blank_rate_of_one_router,
    check_numbered_groups_with_semicolons,
    check_decimal_comma_with_unit,
    check_line_break_in_header,
    check_signed_nan_rate,
    check_repeated_header_row,
    check_omitted_circuit_is_named,
    check_estimated_latency_is_counted,
    check_unknown_array_in_scenario,
    check_api_string_of_down_links,
    check_api_error_types,
    check_api_deployment_of_reordered_export,
)
