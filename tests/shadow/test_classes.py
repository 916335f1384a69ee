from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.cli import shadow_command
from geltrun.model.errors import InputError
from geltrun.shadow.prometheus.matrix import LabelMapping, build_demands
from geltrun.shadow.prometheus.source import TrafficSource
from geltrun.storage.run_directory import RunDirectory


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
