"""What a shadow cluster keeps, and omits from its report, across changes and restarts."""

import asyncio
import time
from contextlib import nullcontext
from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.shadow import cluster
from geltrun.shadow.prometheus.source import TrafficSource
from geltrun.storage.run_directory import read_json
from tests.commands import read_view, run_command, start_command
from tests.shadow import test_shadow_command as fixtures
from tests.shadow.test_shadow_command import read_until, wait_for_full_delivery

command, directory = fixtures.command, fixtures.directory
exporter, prometheus = fixtures.exporter, fixtures.prometheus


def test_a_router_with_a_stored_lease_is_not_sampled_before_it_has_grants(monkeypatch):
    ungranted_counts = iter([3, 3, 1, *[0] * 10])

    async def poll_snapshot():
        router = SimpleNamespace(
            has_lease=True,
            granted_share=np.ones(3),
            share_mode=ShareMode.DYNAMIC,
            ungranted_arc_count=next(ungranted_counts),
        )
        return SimpleNamespace(
            cycle=0,
            time_s=time.time(),
            node_errors={},
            routers={0: router},
        )

    def stop_sampling(_, snapshot):
        raise InterruptedError(snapshot.routers[0].ungranted_arc_count)

    poller = SimpleNamespace(poll_snapshot=poll_snapshot)
    monkeypatch.setattr(cluster, "open_poller", lambda *_: nullcontext(poller))
    monkeypatch.setattr(cluster, "_find_sample_error", lambda *_: None)
    monkeypatch.setattr(cluster, "_record_sample", lambda snapshot, _: snapshot)
    manifest = SimpleNamespace(settings=ClusterSettings())
    with pytest.raises(InterruptedError, match="0"):
        asyncio.run(
            cluster._sample_forever(SimpleNamespace(manifest=manifest), 1, 0, stop_sampling)
        )


def test_a_new_series_is_counted_on_disk(command, directory, exporter):
    with start_command(*command) as process:
        wait_for_full_delivery(process, 170)
        exporter.rate_gbps["B", "A", "bulk"] = 10.0
        read_until(process, r" 180\.00 Gbps offered")
    source = read_json(directory.traffic_source_path, TrafficSource)
    assert source.series_count == len(fixtures.RATES_GBPS) + 1


def test_traffic_may_fill_a_resized_circuit(command, directory, exporter):
    with start_command(*command) as process:
        wait_for_full_delivery(process, 170)
        assert run_command("circuit", "resize", directory.root, 0, "--capacity-gbps", 800) == 0
        exporter.rate_gbps["A", "B", "voice"] = 530.0
        read_until(process, r" 6(69\.9|70\.0)\d Gbps offered")


def test_a_cluster_resumes_with_reordered_rows(command, directory, capsys):
    with start_command(*command) as process:
        wait_for_full_delivery(process, 170)
    header, *rows = command[1].read_text().splitlines()
    command[1].write_text("\n".join([header, *reversed(rows)]))
    mapping = read_json(directory.traffic_source_path, TrafficSource).mapping
    with start_command(*command) as process:
        assert "Resuming" in wait_for_full_delivery(process, 170)
        demand = read_view(capsys, "show", directory.root, "demand", "A", "B")
    assert demand["offered_gbps"] == pytest.approx(150, rel=0.01)
    assert read_json(directory.traffic_source_path, TrafficSource).mapping == mapping
