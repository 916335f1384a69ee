"""The floor of an agent that has the shares of its previous process."""

import numpy as np
import pytest
from msgspec.structs import replace

from geltrun.model.codec import encode_value
from geltrun.model.limits import MAX_SITE_COUNT
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import CUT_RECORD_KIND, ShareRecord
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import Cut, ShareMode
from geltrun.router.shares.agent import ShareAgent
from geltrun.router.shares.inputs import ShareInputs
from tests.router.shares.test_reactions import TOPOLOGY, provision_ring

ROUTER, SETTINGS = 2, ClusterSettings(share_mode=ShareMode.DYNAMIC)
CUT = Cut(MAX_SITE_COUNT, np.packbits(np.arange(TOPOLOGY.router_count) != ROUTER).tobytes(), 0, 0)


def build_inputs(has_cut=False):
    database = LinkStateDatabase(TOPOLOGY)
    database.merge_advertisements([ShareRecord(0, CUT_RECORD_KIND, 1, encode_value(CUT))] * has_cut)
    config = provision_ring().build_router_config(ROUTER)
    return ShareInputs.from_database(config, SETTINGS, database, True)


def get_units(agent):
    return np.frombuffer(agent.shares.granted_units, "<u2")


def build_saved_shares():
    """Return shares of which each second arc is lent or borrowed, and those without the loans."""
    agent = ShareAgent(build_inputs(), SETTINGS, 0.0, is_first_start=True)
    provisioned = get_units(agent)
    units = np.where(np.arange(len(provisioned)) % 2, provisioned // 2, 2**16 - 1).astype("<u2")
    saved = replace(agent.build_saved_shares(), granted_units=units.tobytes())
    return saved, np.minimum(units, provisioned)


def restart_agent(saved, has_cut=False):
    return ShareAgent(build_inputs(has_cut), SETTINGS, 100.0, False, saved_shares=saved)


def test_the_floor_has_neither_the_loans_nor_the_lent_shares():
    saved, expected_units = build_saved_shares()
    np.testing.assert_array_equal(get_units(restart_agent(saved)), expected_units)
    agent = restart_agent(replace(saved, cut_ids=frozenset({CUT.cut_id})), has_cut=True)
    np.testing.assert_array_equal(get_units(agent), expected_units)


@pytest.mark.parametrize("is_cut_known_at_start", [False, True])
def test_a_new_cut_voids_the_saved_shares(is_cut_known_at_start):
    agent = restart_agent(build_saved_shares()[0], is_cut_known_at_start)
    agent.update_inputs(build_inputs(has_cut=True), 101.0)
    assert not get_units(agent)[TOPOLOGY.arc_tail != ROUTER].any()


def test_the_shares_of_another_deployment_are_ignored():
    saved = replace(build_saved_shares()[0], deployment_hash=b"another")
    assert not get_units(restart_agent(saved)).any()
