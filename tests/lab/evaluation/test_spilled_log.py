"""A log in a temporary file gives the same events, and decodes only the selected types."""

import pickle

from geltrun.model.events import ConditionsApplied, Heartbeat, LogGap, RouterStarted
from geltrun.ops.history import spilled_log
from geltrun.ops.history.node_logs import NodeLog


def test_a_selection_decodes_only_its_own_types(tmp_path, monkeypatch):
    events = [Heartbeat(float(-index)) for index in range(5000)]
    events[::250] = [ConditionsApplied(float(index), 0.0) for index in range(20)]
    events[1001] = RouterStarted(3.0, True, 0, "")
    original = NodeLog(events)
    log = pickle.loads(pickle.dumps(spilled_log.SpilledLog(original, tmp_path / "log")))
    decompress, byte_counts = spilled_log.zstandard.decompress, []

    def count_bytes(content):
        byte_counts.append(len(result := decompress(content)))
        return result

    monkeypatch.setattr(spilled_log.zstandard, "decompress", count_bytes)
    types = ConditionsApplied, RouterStarted, LogGap
    assert log.select_events(*types) == original.select_events(*types)
    assert sum(byte_counts) < 5000
    assert log.events == events
