import math
from dataclasses import replace

import numpy as np
import pytest

from checking.share_exploration import CONFIGS, TIMING, VIEW
from experiments.shares.cut_model import Model, find_violating_seeds
from geltrun.model.messages import GrantReset
from geltrun.model.shares import Cut, MemberReport, PackedArray
from geltrun.router.shares.owner import ShareOwner
from geltrun.router.shares.relay_tables import RelayTables

VIOLATING_SEEDS = {
    "no_confirmation": 81,
    "confirmation_from_far_end": 81,
    "no_floor_after_cut": 15,
    "no_heal_delay": 1148,
    "copy_without_token": 13,
    "copy_from_before_cut": 4109,
    "acknowledgment_of_any_relay": 3114,
    "cut_outlasts_return": 117,
    "grant_without_echo": 2,
}


def test_the_modelled_rules_are_safe_without_clocks():
    assert not find_violating_seeds("", range(200))


@pytest.mark.parametrize("mutation", VIOLATING_SEEDS)
def test_the_model_needs_each_rule(mutation):
    assert Model(VIOLATING_SEEDS[mutation], mutation).find_violation()
    assert not Model(VIOLATING_SEEDS[mutation]).find_violation()


# The model's random schedules are too unlikely to need the remaining two rules.

RELAY_SITE = VIEW.relays[1]
MEMBER_SITE = 3 - RELAY_SITE


def report_acknowledgment(tables, site, issued_at_s, started_at_s=-math.inf):
    grants = ShareOwner(CONFIGS[site], TIMING, 0.0, is_first_start=True).build_grants(0)
    acknowledged_s = PackedArray.from_array(np.full((2, 3), issued_at_s))
    report = MemberReport(site, 9.0, None, grants, acknowledged_s, False, started_at_s=started_at_s)
    tables.merge_member_report(report, math.inf)


def find_acknowledged_time(tables, relay_view=VIEW, owner_view=VIEW):
    owner, owner_tables = ShareOwner(CONFIGS[0], TIMING, 0.0, True), RelayTables(CONFIGS[0])
    report = dict(tables.build_reports(relay_view, np.zeros(4), 9.0))[0]
    owner_tables.merge_relay_report(1, report, math.inf)
    owner.receive_update(dict(owner_tables.build_updates(VIEW, None, 9.0))[0], owner_view, 9.0)
    return owner.reservations.acknowledged_s[1]


def test_a_restart_voids_the_acknowledgments_of_the_previous_run():
    tables = RelayTables(CONFIGS[RELAY_SITE])
    for site in RELAY_SITE, MEMBER_SITE:
        report_acknowledgment(tables, site, 5.0)
    assert find_acknowledged_time(tables) == 5.0
    tables.record_resets({MEMBER_SITE: GrantReset(MEMBER_SITE, 8.0)})
    report_acknowledgment(tables, MEMBER_SITE, 5.0)
    assert find_acknowledged_time(tables) == -math.inf
    report_acknowledgment(tables, MEMBER_SITE, 4.0, started_at_s=8.0)
    assert find_acknowledged_time(tables) == 4.0


def test_an_owner_refuses_an_acknowledgment_under_a_cut_that_it_has_seen_end():
    tables, is_isolated = RelayTables(CONFIGS[RELAY_SITE]), np.arange(3) == MEMBER_SITE
    cut = Cut(5000, np.packbits(~is_isolated).tobytes(), -math.inf, 0.0)
    view = replace(VIEW, cut=cut, is_isolated=is_isolated)
    report_acknowledgment(tables, RELAY_SITE, 5.0)
    assert find_acknowledged_time(tables, view, view) == 5.0
    assert find_acknowledged_time(tables, view, VIEW) == -math.inf
