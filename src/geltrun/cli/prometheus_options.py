"""The options that select byte counters in Prometheus, and map their labels to pairs."""

import argparse
import re
from os.path import abspath
from pathlib import Path

from geltrun.cli.argument_types import parse_cache_seconds, parse_positive_number
from geltrun.cli.import_options import build_mapping
from geltrun.cli.parser import REPEATABLE, Options
from geltrun.model.classes import TrafficClass
from geltrun.model.errors import InputError
from geltrun.model.segments import POLICY_COLORS
from geltrun.model.topology import Topology
from geltrun.ops.formats.table import read_table
from geltrun.ops.formats.topology_csv import index_names
from geltrun.ops.formats.traffic_samples import index_class_labels
from geltrun.shadow.prometheus.client import CounterQuery
from geltrun.shadow.prometheus.labels import LabelMapping
from geltrun.shadow.prometheus.source import TrafficSource
from geltrun.shadow.site_limits import compute_site_limits
from geltrun.storage.identifiers import IdentifierTables

DEFAULT_POLL_S = 30.0
# A controller discards a read that follows another within a hundredth of a cycle.
MAX_POLLS_PER_CYCLE = 60
MAX_CACHE_POLL_COUNT = 40  # so that the first poll's samples show whether a counter is idle


def add_prometheus_options(parser: argparse.ArgumentParser) -> None:
    add = Options(parser.add_argument_group("live traffic")).add
    add("--prometheus URL", str, "such as http://localhost:9090", required=True)
    add("--query SELECTOR", str, "selects cumulative byte counters", required=True)
    add("--source-label LABEL", default="source")
    add("--target-label LABEL", default="target")
    add("--class-label LABEL", str, "default: the traffic has no classes")
    add("--sum-label LABEL", str, "series that differ in it add up", **REPEATABLE)
    add("--replica-label LABEL", str, "series that differ in it count once", **REPEATABLE)
    add("--site-labels FILE", Path, "CSV with label,site for other names")
    add("--authorization-file FILE", abspath, "holds, e.g., 'Bearer TOKEN'")
    add("--header HEADER", _parse_header, "of each query, as in 'X-Scope-OrgID: a'", **REPEATABLE)
    add("--ca-file FILE", abspath, "PEM certificates that verify the server")
    add(
        "--poll-seconds S",
        parse_positive_number,
        f"at least the scrape interval (default: {DEFAULT_POLL_S:g}, at most a cycle)",
    )
    add(
        "--counter-cache-seconds S",
        parse_cache_seconds,
        "the greatest age of a sample's value; a counter that is unchanged for longer is idle",
    )


def build_traffic_source(
    arguments: argparse.Namespace,
    topology: Topology,
    identifiers: IdentifierTables | None,
    cycle_s: float,
) -> TrafficSource:
    poll_s = arguments.poll_seconds or min(DEFAULT_POLL_S, cycle_s)
    if not (min_poll_s := cycle_s / MAX_POLLS_PER_CYCLE) <= poll_s <= cycle_s:
        raise InputError(f"--poll-seconds is {poll_s:g}; expected {min_poll_s:g} to {cycle_s:g}")
    if (cache_s := arguments.counter_cache_seconds) and cache_s > MAX_CACHE_POLL_COUNT * poll_s:
        raise InputError(
            f"--counter-cache-seconds is {cache_s:g}; expected at most"
            f" {MAX_CACHE_POLL_COUNT} times --poll-seconds, which is {poll_s:g}"
        )
    labels = arguments.source_label, arguments.target_label, arguments.class_label
    if len({"", *labels}) <= len(labels):
        raise InputError(
            f"the source, target and class labels are {labels}; expected distinct names"
        )
    sum_labels, replica_labels = set(arguments.sum_label), set(arguments.replica_label)
    if conflicts := sorted(replica_labels & {*labels, *sum_labels}):
        raise InputError(f"--replica-label {conflicts[0]} names a label whose series add up")
    site_index = {
        name: int(topology.router_site[router])
        for names in (identifiers.router_addresses if identifiers else (), topology.router_names)
        for name, router in index_names(names).items()
    }
    site_index |= index_names(identifiers.addresses if identifiers else ())
    site_index |= index_names(topology.site_names)
    if arguments.site_labels:
        site_index |= _read_site_labels(arguments.site_labels, topology)
    class_index = index_names(map(str, identifiers.colors if identifiers else POLICY_COLORS))
    class_index |= index_class_labels(build_mapping(arguments.traffic_class))
    class_index.setdefault("", TrafficClass.DEFAULT.value)
    query = CounterQuery(
        arguments.prometheus,
        arguments.query,
        arguments.authorization_file,
        build_mapping(arguments.header),
        arguments.ca_file,
    )
    max_gbps = tuple(compute_site_limits(topology).tolist())
    declared = tuple(sorted(sum_labels)), tuple(sorted(replica_labels))
    mapping = LabelMapping(
        *labels, topology.site_count, site_index, class_index, max_gbps, *declared
    )
    return TrafficSource(
        query, mapping, poll_s, cache_s=cache_s, router_count=topology.router_count
    )


def _parse_header(text: str) -> tuple[str, str]:
    """The cluster's directory stores the header, so it may not be a credential."""
    if match := re.fullmatch(r"(?ai)(?!authorization:)([\w-]+): *([ -~]*[!-~]) *", text):
        return match[1], match[2]
    raise argparse.ArgumentTypeError(
        "expected 'NAME: VALUE' in ASCII; credentials belong in --authorization-file"
    )


def _read_site_labels(path: Path, topology: Topology) -> dict[str, int]:
    site_index, label_sites = index_names(topology.site_names), dict[str, int]()
    for row in read_table(path, ("label", "site")):
        site = row.parse_site("site", site_index)
        if label_sites.setdefault(row.get_site_name("label"), site) != site:
            raise row.build_error("label", "a label that no other site has")
    return label_sites
