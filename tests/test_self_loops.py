import json

import numpy as np
import pytest

from geltrun.model.scenario import Scenario
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.scenario import write_scenario
from tests.commands import run_command
from tests.topologies import build_topology


@pytest.mark.parametrize("row", [0, 3])
def test_a_self_loop_at_the_owner_of_a_lent_link_costs_no_traffic(tmp_path, row):
    links = [(0, 2, 400, 5), (1, 2, 400, 5), (2, 3, 100, 10)]
    links.insert(row, (2, 2, 100, 1))
    pairs = np.array([[0, 1], [3, 3]], np.int32)
    traffic, history = (
        TrafficSeries(*pairs, np.tile(rate_gbps, (3, 1)), 0.0, 300.0)
        for rate_gbps in ([80.0, 5.0], [40.0, 40.0])
    )
    write_scenario(Scenario(build_topology(links), traffic, history, 2), tmp_path / "scenario")
    assert run_command("simulate", tmp_path / "scenario", "--trace", "--output", tmp_path) == 0
    assert json.loads((tmp_path / "report.json").read_text())["throughput_vs_offered"] > 0.99
