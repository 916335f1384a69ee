"""Files that a release wrote must open whole.

Each ``run-VERSION.tar.xz`` is the output directory of that release's ``geltrun run`` on
``examples/links.csv`` in 2 slices, during which link 0 was drained and slice 1 was frozen.
Version 0.6.0 has drained that link as the shared-risk group ``channel``.
"""

import hashlib
import json
import os
import shutil
import sqlite3
import tarfile
from contextlib import closing
from pathlib import Path

import pytest

from geltrun.controller.core import Controller
from geltrun.model import events
from geltrun.model.codec import compute_digest, decode_value, encode_value
from geltrun.model.intent import Intent
from geltrun.model.node import Instance
from geltrun.model.write_marker import WriteMarker
from geltrun.router.lease import RouterRecord
from geltrun.storage import store_upgrade
from geltrun.storage.controller_store import read_stored_freeze
from geltrun.storage.deployment import read_controller_config, read_network
from geltrun.storage.event_log import MAGIC, EventLogWriter, read_events
from geltrun.storage.log_segments import Retention
from geltrun.storage.run_directory import RunDirectory
from geltrun.storage.store import SqliteStore
from tests.commands import list_events, read_view, run_command
from tests.ops.operations.test_drain_names import DrainedCluster

ARCHIVES = sorted(Path(__file__).parent.glob("run-*.tar.xz"))
SITE_COUNT = 5


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name)
def released_run(request, tmp_path):
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path / "run", filter="data")
    return tmp_path / "run"


def read_report(directory):
    return json.loads((directory / "report.json").read_text())


def test_released_deployment_carries_its_scenario(released_run, tmp_path):
    options = "--deployment", released_run / "deployment", "--output", tmp_path / "new"
    assert run_command("simulate", released_run / "scenario", *options) == 0
    assert read_report(tmp_path / "new")["throughput_vs_offered"] > 0.999


def test_released_logs_give_the_released_report(released_run):
    expected = read_report(released_run)
    assert run_command("report", released_run) == 0
    report = read_report(released_run)
    for key in "cycle_count", "throughput_vs_offered", "max_utilization", "latency_stretch":
        assert report[key] == pytest.approx(expected[key])
    assert report["promises"]["durability"]["status"] == "held"


@pytest.mark.parametrize("retention", [None, Retention(0, 16)], ids=["same file", "new segments"])
def test_an_upgraded_node_continues_a_released_log(released_run, retention):
    expected_report = read_report(released_run)
    paths = sorted(released_run.glob("logs/router-*.events"))
    assert len(paths) == SITE_COUNT
    for path in paths:
        old_events = list(read_events(path))
        assert len(old_events) == path.read_bytes().count(path.read_bytes()[: len(MAGIC)])
        time_s = old_events[-1].time_s + 60
        plan = [each for each in old_events if isinstance(each, events.PlanAccepted)][-1]
        new_events = [
            events.RouterStarted(time_s, True, plan.version, plan.digest),
            events.StoreOpened(time_s, "boot", True, ""),
        ]
        writer = EventLogWriter(path, retention)
        for event in new_events:
            writer.append(event)
        assert encode_value(list(read_events(path))) == encode_value(old_events + new_events)
    assert run_command("report", released_run) == 0
    for key in "cycle_count", "max_utilization":
        assert read_report(released_run)[key] == pytest.approx(expected_report[key])


@pytest.mark.parametrize("released_run", ARCHIVES[:1], indirect=True)
def test_report_of_a_run_with_the_scavenger_class_is_kept(released_run, capsys):
    path, expected = released_run / "run.json", read_report(released_run)
    path.write_text(path.read_text().replace('scavenger_class": false', 'scavenger_class": true'))
    assert [run_command(name, released_run) for name in ("report", "verify", "status")] == [2, 2, 0]
    assert "has_scavenger_class" in capsys.readouterr().err
    assert read_report(released_run) == expected


def test_released_run_can_be_inspected(released_run, capsys):
    status = read_view(capsys, "status", released_run)
    assert [each["routers"] for each in status["slices"]] == [{"plan": 2}, {"plan": 3}]


def test_released_router_stores_keep_their_plans_and_drains(released_run):
    sent_digests = {
        (sent.headend, sent.version): sent.digest
        for controller in ("controller-0", "controller-1")
        for sent in list_events(released_run, controller, events.PlanSent)
    }
    drained_links = set()
    for site in range(SITE_COUNT):
        with closing(SqliteStore(released_run / f"nodes/router-{site}/store.sqlite")) as store:
            record = decode_value(store.load(), RouterRecord)
        accepted = list_events(released_run, f"router-{site}", events.PlanAccepted)[-1]
        assert record.election_id == accepted.election_id
        # The run can stop between a plan's write and its acknowledgment.
        assert record.version >= accepted.version
        assert compute_digest(record.plan) == sent_digests[site, record.version]
        drained_links |= Intent.from_records(record.intent).drained_links
    assert drained_links == {0}


@pytest.mark.parametrize("released_run", ARCHIVES[4:5], indirect=True)
def test_released_drain_of_a_group_covers_an_added_circuit_and_ends(released_run):
    with closing(SqliteStore(released_run / "nodes/router-0/store.sqlite")) as store:
        assert not store.is_converted  # which would make the router distrust its plan
        store.save(content := store.load())
    with closing(SqliteStore(released_run / "nodes/router-0/store.sqlite")) as store:
        assert store.load() == content and store.marker is not WriteMarker.INVALID
    cluster = DrainedCluster(read_network(released_run / "deployment").topology)
    cluster.update_states(records=decode_value(content, RouterRecord).intent)
    cluster.add_circuit("X-1", "channel")
    assert cluster.list_drained_links() == {"0", "X-1"}
    cluster.undrain(groups=["channel"])
    assert not cluster.list_drained_links()


@pytest.mark.parametrize("released_run", ARCHIVES[1:2], indirect=True)
@pytest.mark.parametrize("has_marker", [False, True])
def test_released_router_store_keeps_its_freeze_and_its_marker(
    released_run, monkeypatch, has_marker
):
    def compute_name(content):
        return hashlib.sha256(content).hexdigest()[:32]

    path = released_run / "nodes/router-0/store.sqlite"
    monkeypatch.setattr(store_upgrade, "MARKER_ROOT", released_run)
    with closing(sqlite3.connect(path)) as connection:
        (content,) = connection.execute("SELECT record FROM state").fetchone()
    directory = released_run / f"geltrun-{os.geteuid()}" / compute_name(bytes(path.resolve()))
    directory.mkdir(parents=True)
    (directory / compute_name(content * has_marker)).touch()
    backup = shutil.copytree(path.parent, released_run / "backup")
    for _ in "conversion", "reopening":
        with closing(SqliteStore(path)) as store:
            record = decode_value(store.load(), RouterRecord)
        assert Intent.from_records(record.intent).frozen_slices == {1}
        assert (store.marker is not WriteMarker.INVALID) == has_marker
    shutil.rmtree(path.parent)
    backup.rename(path.parent)
    with closing(SqliteStore(path)) as store:
        assert store.marker is WriteMarker.INVALID


@pytest.mark.parametrize("released_run", ARCHIVES[:1], indirect=True)
def test_released_controller_store_opens_whole_and_stays_frozen(released_run):
    path = released_run / "nodes/controller-1/store.sqlite"
    config = read_controller_config(released_run / "deployment", 1)
    settings = RunDirectory(released_run).read_manifest().settings
    controller = Controller(config, settings, [].append, settings.epoch_s, Instance(1))
    controller.receive_stored_intent(read_stored_freeze(path, config), settings.epoch_s)
    assert controller.is_frozen
