from configparser import ConfigParser
from pathlib import Path

import pytest


@pytest.mark.parametrize("name", ["geltrun.service", "geltrun@.service"])
def test_a_failing_node_is_restarted_without_limit(name):
    unit = ConfigParser(interpolation=None, strict=False)
    unit.read(Path(__file__).parents[1] / "etc" / "systemd" / name)
    assert unit["Service"]["Restart"] == "always"
    assert unit["Unit"]["StartLimitIntervalSec"] == "0"  # systemd ignores this key in [Service]


def test_loss_of_one_process_does_not_stop_the_unit():
    unit = ConfigParser(interpolation=None, strict=False)
    unit.read(Path(__file__).parents[1] / "etc" / "systemd" / "geltrun.service")
    assert (unit["Service"]["OOMPolicy"], unit["Service"]["KillMode"]) == ("continue", "process")
