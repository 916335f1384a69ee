"""A quick set of ``checking.sequences``, and a defect for each of its checks."""

from functools import partial

import pytest

from checking.sequences.generator import Step
from checking.sequences.sequence import Sequence, run_sequence
from geltrun import api
from geltrun.model.errors import InputError
from geltrun.ops.operations.guard import Guard
from geltrun.ops.operations.impact import Loss

pytestmark = pytest.mark.usefixtures("silence_logging")

# In the network of this seed, a drain of router 1 loses interactive traffic.
SEED = 0
LOSSY_DRAIN = Step("drain", "router", 1)


@pytest.mark.parametrize("seed", range(0, 48, 3))
def test_commands_stay_in_force_and_lose_what_they_predict(seed):
    findings = run_sequence(seed)
    assert findings.violations == []
    assert findings.counts["completed"] + findings.counts["failed"] + findings.counts["refused"]


@pytest.mark.parametrize("seed", [48, 124])
def test_relays_claim_for_the_sibling_of_a_drained_router(seed):
    assert run_sequence(seed).violations == []


@pytest.mark.parametrize("seed", [94, 107])
def test_drain_gets_its_loans_after_relays_published_for_different_inputs(seed):
    assert run_sequence(seed).violations == []


@pytest.mark.parametrize("seed", [973, 374])
def test_undrain_in_a_frozen_slice_and_finish_of_a_migration_lose_nothing(seed):
    assert run_sequence(seed, forces_refusals=False).violations == []


def test_last_resort_of_one_class_leaves_a_drained_router_closed_to_the_others():
    assert run_sequence(1486, forces_refusals=False).violations == []


def test_undrain_predicts_the_loss_of_a_router_whose_links_cannot_carry_its_part():
    assert run_sequence(1441, forces_refusals=False).violations == []


@pytest.mark.parametrize("seed", [456, 199, 1013])
def test_guard_and_controllers_pack_flows_onto_few_paths_alike(seed):
    assert run_sequence(seed, forces_refusals=False).violations == []


def test_guard_rounds_a_safe_plan_inside_the_hard_ceiling():
    assert run_sequence(795, forces_refusals=False).violations == []


def test_guard_reserves_the_safe_allowance_of_a_router_that_takes_no_plans():
    assert run_sequence(1078, forces_refusals=False).violations == []


def mark_open(seed, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(seed, marks=mark)


@pytest.mark.parametrize(
    "seed",
    [
        mark_open(409, "with one path per policy, the controller packs the flows worse"),
        mark_open(152, "a drain in an overloaded network loses 0.2% of the interactive traffic"),
        mark_open(17, "after an undrain, the shares take 45 s to follow the traffic"),
    ],
)
def test_open_violation(seed):
    assert run_sequence(seed, forces_refusals=False).violations == []


@pytest.mark.parametrize(
    "seed", [406, mark_open(408, "with one path per policy, a freeze is predicted to lose 1.4%")]
)
def test_no_harmless_command_is_refused_in_an_intact_network(seed):
    assert not run_sequence(seed).counts["harmless refusal, without faults"]


@pytest.mark.parametrize(
    ("step", "reverse_command", "expected_kind"),
    [
        (Step("drain", "link", 10), partial(api.undrain_equipment, links=[10]), "link_drain"),
        (Step("drain", "site", 0), partial(api.undrain_equipment, sites=["site-0"]), "site_drain"),
        (
            Step("drain", "router", 5),
            partial(api.undrain_equipment, routers=["r5"]),
            "router_drain",
        ),
        (
            Step("retire", "link", 10),
            partial(api.resize_circuit, circuit=10, capacity_gbps=400),
            "capacity",
        ),
        (Step("freeze", "slice", 1), partial(api.unfreeze_slice, slice_index=1), "freeze"),
        (Step("undrain", "router", 5), partial(api.drain_equipment, routers=["r5"]), "undrain"),
    ],
)
def test_oracle_finds_a_command_that_is_reversed_without_its_knowledge(
    tmp_path, monkeypatch, step, reverse_command, expected_kind
):
    monkeypatch.setattr(Guard, "check_change", lambda _: None)
    sequence = Sequence(
        SEED, tmp_path, [step, Step("fail_link", "link", 8), Step("repair_link", "link", 8)]
    )
    sequence.check_step(0)
    assert sequence.findings.violations == []
    with sequence.cluster.connect_operator():
        reverse_command(sequence.cluster.root)
    sequence.check_step(1)
    sequence.check_step(2)
    assert expected_kind in {each.kind for each in sequence.findings.violations}


def test_check_finds_a_loss_that_the_guard_does_not_predict(monkeypatch):
    monkeypatch.setattr(Guard, "check_change", lambda _: None)
    assert run_sequence(SEED, [LOSSY_DRAIN]).violations == []
    monkeypatch.setattr(Guard, "predict_loss", lambda _: Loss(1.0, 0.0, 0.0))
    kinds = [each.kind for each in run_sequence(SEED, [LOSSY_DRAIN]).violations]
    assert kinds == ["loss by drain", "interactive_loss by drain"]


def test_only_a_refusal_without_loss_counts_as_harmless(monkeypatch):
    def refuse_change(_):
        raise InputError("this is always refused")

    monkeypatch.setattr(Guard, "check_change", refuse_change)
    findings = run_sequence(SEED, [LOSSY_DRAIN, Step("drain", "link", 10)])
    assert [each.step_index for each in findings.harmless_refusals] == [1]
    assert findings.counts["refusal of a loss"] == 1


def test_freeze_leaves_the_allowance_of_a_stopped_router_with_its_sibling(tmp_path):
    steps = [
        Step("drain", "link", 3),
        Step("freeze", "slice", 0),
        Step("stop_router", "router", 2),
        Step("freeze", "slice", 1),
        Step("start_router", "router", 2),
    ]
    sequence = Sequence(548, tmp_path, steps)
    for index in range(len(steps)):
        sequence.check_step(index)
    assert sequence.findings.violations == []
    assert sequence.findings.counts["completed"] == 3
    assert sequence.cluster.get_offered_rates(2).any()
    assert sequence.oracle.measure_delivery() == pytest.approx(sequence.oracle.offered, rel=1e-3)
