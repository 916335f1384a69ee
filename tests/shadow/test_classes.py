from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.cli import shadow_command
from geltrun.model.errors import InputError
from geltrun.model.settings import ClusterSettings
from geltrun.shadow.prometheus.client import CounterQuery
from geltrun.shadow.prometheus.labels import LabelMapping
from geltrun.shadow.prometheus.matrix import build_demands
from geltrun.shadow.prometheus.source import TrafficSource
from geltrun.storage.run_directory import RunDirectory, RunManifest, write_json
from tests.commands import run_command


def test_pairs_with_classes_are_sorted():
    rate_gbps = np.arange(48.0).reshape(4, 3, 4)
    demands = build_demands(rate_gbps)
    assert (np.diff(demands.pair_keys) > 0).all()
    assert (demands.to_dense(4) == rate_gbps).all()


def test_version_1_with_classes_is_not_resumed(tmp_path, monkeypatch):
    mapping = LabelMapping("source", "target", "class", 2, {}, {})
    stored = TrafficSource(SimpleNamespace(), mapping, 30.0, format_version=1)
    monkeypatch.setattr(shadow_command, "read_json", lambda *_: stored)
    with pytest.raises(InputError, match="choose another --output"):
        shadow_command._check_resumed_source(RunDirectory(tmp_path), stored)


def test_version_1_with_classes_has_no_report(tmp_path, capsys):
    directory, mapping = RunDirectory(tmp_path), LabelMapping("a", "b", "class", 2, {}, {})
    directory.write_manifest(RunManifest(ClusterSettings(), 0, False))
    source = TrafficSource(CounterQuery("http://localhost", "m"), mapping, 30.0, format_version=1)
    write_json(source, directory.traffic_source_path)
    assert run_command("report", tmp_path) == 2
    assert "comparisons with classes are wrong" in capsys.readouterr().err
