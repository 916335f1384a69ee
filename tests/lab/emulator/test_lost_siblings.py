import pytest

from geltrun.lab.dataplane.emulated import find_lost_siblings
from tests.simulated_sites import build_scenario

LINKS = [("a1", "hub", 400), ("a2", "hub", 400), ("a2", "x", 400), ("x", "hub", 400)]


@pytest.mark.parametrize(
    ("down_links", "expected_siblings"), [([], set()), ([1], set()), ([1, 2], {1}), ([1, 3], {1})]
)
def test_sibling_is_lost_also_if_its_link_to_another_lost_router_is_up(
    down_links, expected_siblings
):
    topology = build_scenario(LINKS, {("a", "x"): 1}).topology
    assert find_lost_siblings(topology, 0, down_links) == expected_siblings
