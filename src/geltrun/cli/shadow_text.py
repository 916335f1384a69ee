"""The progress lines and the report of a shadow cluster."""

import argparse
from contextlib import suppress

from tabulate import tabulate

from geltrun.cli import inspection_options
from geltrun.cli.exit_status import ExitStatus
from geltrun.model.errors import InputError
from geltrun.model.formatting import format_number
from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.snapshot import Cluster
from geltrun.shadow.archive import ArchiveRow, read_comparisons
from geltrun.shadow.prometheus.source import TrafficSource
from geltrun.shadow.report import PeriodFigures, RoutingFigures, summarize_rows
from geltrun.storage.run_directory import RunDirectory, read_json, write_json


class SamplePrinter:
    """Prints the first sample of each cycle, and each change between success and failure."""

    def __init__(self) -> None:
        self._last_state: tuple[int, bool] | None = None

    def print_sample(self, cycle: int, sample: PeriodFigures | str) -> None:
        if (state := (cycle, isinstance(sample, str))) == self._last_state:
            return
        self._last_state = state
        if isinstance(sample, str):
            text = f"no sample: {sample}"
        else:
            text = f"{format_number(sample.offered_gbps)} Gbps offered" + "".join(
                f"; {name} delivers {each.throughput_vs_offered:.1%},"
                f" busiest link {each.max_utilization:.0%}"
                for name, each in _name_routings(sample).items()
            )
        with suppress(OSError):  # A closed or full output must not stop the nodes.
            print(f"cycle {cycle}: {text}", flush=True)


def print_shadow_report(directory: RunDirectory, arguments: argparse.Namespace) -> int:
    """Without a period, also write the report as JSON."""
    if arguments.trace or arguments.reference:
        raise InputError(f"{directory.root} is a shadow cluster, which has no trace or reference")
    read_json(directory.traffic_source_path, TrafficSource).check_results(directory.root)
    settings, rows = directory.read_manifest().settings, read_comparisons(directory.comparison_path)
    if has_period := inspection_options.has_period(arguments):
        rows = _select_period(rows, directory, arguments)
    if not rows:
        raise InputError(
            f"{directory.root} has no sample {'in that period' if has_period else 'yet'}"
        )
    total = summarize_rows(rows, settings)
    unknown_fraction = total.unknown_s / (total.unknown_s + total.sampled_s)
    print(
        f"Cycles {total.first_cycle} to {total.last_cycle}, from {total.since} to {total.until}\n"
        f"Samples cover {1 - unknown_fraction:.0%} of that time,"
        f" with a mean of {format_number(total.offered_gbps)} Gbps offered.\n"
        f"The traffic of the other {unknown_fraction:.0%} is unknown, and no figure includes it.\n"
    )
    columns = {name: _format_figures(each) for name, each in _name_routings(total).items()}
    table = [[key, *(column[key] for column in columns.values())] for key in columns["geltrun"]]
    print(tabulate(table, ["", *columns], disable_numparse=True))
    if not has_period:
        cycles = [summarize_rows([row], settings) for row in rows]
        report = {"format_version": 1, **vars(total), "cycles": cycles}
        write_json(report, directory.shadow_report_path)
        print(f"\nWrote {directory.shadow_report_path}")
    return ExitStatus.SUCCESS


def _select_period(
    rows: list[ArchiveRow], directory: RunDirectory, arguments: argparse.Namespace
) -> list[ArchiveRow]:
    recording = Recording(Cluster.from_directory(directory))
    since_s, until_s = inspection_options.choose_period(recording, arguments)
    get_start = recording.settings.get_cycle_start
    return [
        row
        for row in rows
        if get_start(row.first_cycle) < until_s and since_s < get_start(row.last_cycle + 1)
    ]


def _name_routings(figures: PeriodFigures) -> dict[str, RoutingFigures]:
    return {"geltrun": figures.geltrun, "shortest path": figures.shortest_path}


def _format_figures(figures: RoutingFigures) -> dict[str, str]:
    class_ratios = figures.class_throughput_vs_offered
    return {
        "delivered Gbps": format_number(figures.delivered_gbps),
        "delivered of offered": f"{figures.throughput_vs_offered:.2%}",
        **{f"delivered of {name}": f"{ratio:.2%}" for name, ratio in class_ratios.items()},
        "latency stretch": f"{figures.latency_stretch:.3f}",
        "time with an overloaded link": f"{figures.overloaded_time_fraction:.1%}",
        "peak utilization": f"{figures.max_utilization:.1%}",
        "link of the peak": " > ".join(figures.busiest_link),
        "time of the peak": figures.busiest_time,
    }
