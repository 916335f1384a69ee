"""A rate in bytes must be read as bytes, or refused. Every file here describes 10 Gbps."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.oracles import run_plan
from harness.workspace import IS_CONTROL, run_checks


def check_rate(workspace, header, rows, *options):
    workspace.write_csv("links.csv", "source,target,capacity_gbps,latency_ms", [("A", "B", 100, 1)])
    workspace.write_csv("traffic.csv", header, rows)
    plan, stderr = run_plan(workspace, "links.csv", "--traffic", "traffic.csv", *options)
    observed = round(plan["summary"]["offered_gbps"], 3) if plan else "a refusal"
    return observed in (
        10,
        "a refusal",
    ), f"expected 10 Gbps or a refusal; observed {observed}, stderr {stderr!r}"


def check_header(workspace, header):
    return check_rate(
        workspace, f"source,target,{'Rate (MB/sec)' if IS_CONTROL else header}", [("A", "B", 1250)]
    )


def check_title_case_header(workspace):
    return check_header(workspace, "Rate (MB/Sec)")


def check_snake_case_header(workspace):
    return check_header(workspace, "rate_MB_per_s")


def check_header_in_words(workspace):
    return check_header(workspace, "Rate (MB per second)")


def check_title_case_cell(workspace):
    return check_rate(
        workspace,
        "source,target,rate",
        [("A", "B", "1.25 GB/sec" if IS_CONTROL else "1.25 GB/Sec")],
    )


def check_scaled_cell_under_bytes_header(workspace):
    return check_rate(
        workspace,
        "source,target,Rate (bytes/sec)",
        [("A", "B", "1.25e9" if IS_CONTROL else "1.25 G")],
    )


def check_scaled_cell_with_bytes_option(workspace):
    rows = [("A", "B", "1250e6" if IS_CONTROL else "1250M")]
    return check_rate(workspace, "source,target,rate", rows, "--traffic-unit", "bytes_per_s")


run_checks(
    check_title_case_header,
    check_snake_case_header,
    check_header_in_words,
    check_title_case_cell,
    check_scaled_cell_under_bytes_header,
    check_scaled_cell_with_bytes_option,
)
