"""The policers of a migration between two deployments whose shares are opposite."""

from dataclasses import replace

import pytest

from checking.contended_network import build_contended_network
from checking.operator import MigratingDeployment
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.policy import CeilingRule, OperatorPolicy
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.router.migration import build_forwarding_config, limit_policer_share
from geltrun.router.shares.agent import ShareAgent
from geltrun.router.shares.inputs import ShareInputs

DEPLOYMENTS = MigratingDeployment.from_deployment(build_contended_network(2, True)[1]).deployments
OLD, NEW = (each.build_router_config(0) for each in DEPLOYMENTS.values())
PREPARED = replace(OLD, other=NEW, is_prepared=True)


def compute_policer_share(configs):
    """Return it after a router with static shares has loaded each of ``configs``."""
    settings = ClusterSettings(share_mode=ShareMode.STATIC)
    database = LinkStateDatabase(OLD.network.topology)
    first, *later = (ShareInputs.from_database(each, settings, database, True) for each in configs)
    agent = ShareAgent(first, settings, 0.0, is_first_start=True)
    for now_s, inputs in enumerate(later, start=100):
        agent.update_inputs(inputs, now_s)
    return agent.shares.policer_share


def test_a_committed_router_polices_at_the_new_shares():
    share = compute_policer_share([OLD, PREPARED, replace(NEW, other=OLD)])
    assert share == pytest.approx(NEW.policer_share)


def test_a_router_that_prepares_to_go_back_polices_at_the_new_shares():
    committed = replace(NEW, other=OLD)
    share = compute_policer_share([OLD, PREPARED, committed, replace(committed, is_prepared=True)])
    assert share == pytest.approx(NEW.policer_share)


def test_the_policers_of_a_prepared_router_fit_the_link():
    assert compute_policer_share([OLD, PREPARED]).sum(axis=0).max() <= 1 + 1e-9


@pytest.mark.parametrize(("polices_other", "expected"), [(False, OLD), (True, NEW)])
def test_a_prepared_router_polices_at_the_selected_shares(polices_other, expected):
    config = replace(PREPARED, polices_other=polices_other)
    assert compute_policer_share([OLD, PREPARED, config]) == pytest.approx(expected.policer_share)
    assert build_forwarding_config(config).policer_share == pytest.approx(expected.policer_share)


@pytest.mark.parametrize(
    ("ceilings", "expected"), [([0.5], 0.5), ([0.5, 0.8], 0.8), ([0.8, 0.5], 0.8), ([0.5, 1], 1)]
)
def test_the_policers_follow_the_higher_hard_ceiling_of_the_loaded_deployments(ceilings, expected):
    config = None
    for ceiling in ceilings:
        policy = OperatorPolicy((CeilingRule(0.1), CeilingRule(ceiling, is_hard=True)))
        config = replace(OLD, network=replace(OLD.network, operator_policy=policy), other=config)
    share = limit_policer_share(config, OLD.policer_share)
    assert share == pytest.approx(expected * OLD.policer_share)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a policer cannot tell this state from a rollback"
)
def test_a_prepared_policer_holds_the_hard_ceiling_of_the_active_deployment():
    old, new = (
        replace(OLD.network, operator_policy=OperatorPolicy((CeilingRule(each, is_hard=True),)))
        for each in (0.5, 0.8)
    )
    config = replace(OLD, network=old, other=replace(OLD, network=new), is_prepared=True)
    assert limit_policer_share(config, OLD.policer_share).sum(axis=0).max() <= 0.5 + 1e-9
