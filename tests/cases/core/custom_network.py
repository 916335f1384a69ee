"""A ``harness.Cluster`` on a given list of links, with constant traffic."""

import os
from pathlib import Path

import harness
import numpy as np


def build_cluster(links, history_gbps, traffic_gbps, **options):
    """``links`` has (source, target, capacity_gbps, reverse_capacity_gbps).

    The rates are keyed by (source, target) or by (source, target, traffic_class).
    """

    def write_scenario(directory, site_count, slice_count, cycle_s, _, events, __):
        directory.mkdir()
        rows = [f"site{site},," for site in range(site_count)]
        (directory / "sites.csv").write_text("\n".join(["site,latitude,longitude", *rows]))
        rows = [f"site{a},site{b},{gbps},{reverse_gbps},3" for a, b, gbps, reverse_gbps in links]
        header = "source,target,capacity_gbps,reverse_capacity_gbps,latency_ms"
        (directory / "links.csv").write_text("\n".join([header, *rows]))
        for name, rates, start_time in (
            ("history", history_gbps, 0.0),
            ("traffic", traffic_gbps, 86400.0),
        ):
            source, target, *classes = zip(*rates, strict=True)
            np.savez(
                directory / f"{name}.npz",
                source=np.array([f"site{site}" for site in source]),
                target=np.array([f"site{site}" for site in target]),
                rate_gbps=np.tile(np.array(list(rates.values()), float), (100, 1)),
                start_time=1.7e9 + start_time,
                interval_s=float(cycle_s),
                **({"traffic_class": np.array(classes[0])} if classes else {}),
            )
        (directory / "scenario.toml").write_text(
            f"format_version = 3\nslice_count = {slice_count}\n{events}"
        )

    harness.write_scenario = write_scenario
    return harness.Cluster(site_count=1 + max(max(link[:2]) for link in links), **options)


def start_nodes_with_clock_offsets(cluster, offsets_s):
    """Start every node, with its wall clock ahead by ``offsets_s.get(node, 0)``."""
    library_path = next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"))
    for node in cluster.nodes:
        if offset_s := offsets_s.get(node):
            os.environ["LD_PRELOAD"] = str(library_path)
            os.environ.update(FAKETIME=f"{offset_s:+}", DONT_FAKE_MONOTONIC="1")
        cluster.start_node(node)
        os.environ.pop("LD_PRELOAD", None)
    sites = range(cluster.site_count)
    harness.require_condition(lambda: all(map(cluster.has_plan, sites)), 120, "all hold a plan")


def format_link_failure(link, start_cycle, end_cycle):
    return (
        f'[[events]]\nkind = "link_down"\nlink = {link}\n'
        f"start_cycle = {start_cycle}\nend_cycle = {end_cycle}\n"
    )


def send_request(cluster, request, timeout_s=5.0):
    """Send ``request`` with the credentials of its slice's controller, and return the reply."""

    async def call_router():
        caller = f"controller-{request.slice_index}"
        channel = cluster.get_channel(f"router-{request.headend}", caller)
        return await harness.RouterClient(channel).send_request(request, timeout_s)

    return cluster.run_coroutine(call_router())


def compute_admitted_gbps(state):
    return float(state.policies.compute_path_flow(state.offered_gbps).sum()) if state else 0.0


def measure_admitted_gbps(cluster, cycle):
    """Return the mean rate that all routers admit during ``cycle``, by their byte counters."""
    byte_counts = []
    for boundary in cycle, cycle + 1:
        cluster.sleep_until_cycle(boundary)
        byte_counts.append(sum(int(e.admitted_byte_count.sum()) for e in cluster.get_states(5)))
    return 8e-9 * (byte_counts[1] - byte_counts[0]) / cluster.cycle_s
