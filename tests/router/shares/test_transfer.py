import pytest

from checking.share_exploration import explore_transfers
from tests.router.shares.planted_bugs import EXPLORED_BUGS, omit_clock_error_of_a_reset


def test_no_order_of_grants_restarts_relay_bugs_and_expiries_exceeds_the_capacity():
    state_count, violation = explore_transfers(max_depth=4)
    assert violation is None
    assert state_count > 10_000


@pytest.mark.parametrize("plant_bug", EXPLORED_BUGS)
def test_the_exploration_finds_a_planted_bug(plant_bug, monkeypatch):
    plant_bug(monkeypatch)
    assert explore_transfers(max_depth=4)[1] is not None


def test_a_restarted_owner_allows_for_a_clock_that_was_ahead(monkeypatch):
    pattern = r"restart|for slice 0|to \(0,\)"
    assert explore_transfers(5, pattern)[1] is None
    omit_clock_error_of_a_reset(monkeypatch)
    assert explore_transfers(5, pattern)[1] is not None
