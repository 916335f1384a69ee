"""The rounds of two relays that do not converge in the same round."""

import numpy as np
from msgspec import structs

from geltrun.model.link_state import LinkState
from geltrun.model.settings import ClusterSettings
from geltrun.router.shares.rounds import Participants, PricingRounds
from geltrun.router.shares.timing import ShareTiming
from geltrun.router.shares.view import ShareConfig, build_view
from tests.router.shares.test_reactions import provision_ring


def test_a_converged_relay_answers_a_bid_that_has_arrived_for_the_next_round():
    config = ShareConfig.from_config(provision_ring().build_router_config(2), ())
    view, slices = build_view(config, LinkState()), frozenset({0, 1})
    participants = Participants(view, slices, slices, frozenset())
    rounds = PricingRounds(config, view, ShareTiming.from_settings(ClusterSettings()))
    rounds.set_rates(np.full((1, 3, 6), 0.1), config.own_share, 0.0)
    rounds.start_needed_rounds(0.0)
    bid = rounds.advance(participants, 0.0)
    rounds.receive_claims(0, bid, 0.0)
    for round_index in 0, 1:
        rounds.receive_claims(1, structs.replace(bid, sender=1, round_index=round_index), 0.1)
    answer = rounds.advance(participants, 0.1)
    assert rounds.lending.published_bid is not None
    assert answer is not None and answer.round_index == 1
    rounds.receive_claims(0, answer, 0.1)
    assert rounds.advance(participants, 0.1) is None
