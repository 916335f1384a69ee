"""The events ``share_outage`` and ``share_rogue``, on a ring whose slice 0 borrows from slice 1."""

import json
from dataclasses import replace

import pytest

from geltrun.lab.evaluation.report import EvaluationOptions, check_run
from geltrun.lab.simulation.runner import simulate_scenario
from geltrun.lab.simulation.scenario_faults import ScenarioFaults
from geltrun.model.codec import encode_value
from geltrun.model.events import GrantsChanged, SharesChanged
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.ops.formats.scenario import write_scenario
from geltrun.ops.history.faults import CONTROLLER_FAULTS
from geltrun.router.shares.owner import ShareOwner
from geltrun.storage.deployment import write_deployment
from geltrun.storage.run_directory import RunDirectory
from tests.commands import list_events, read_checked_report, read_view, run_command, start_command
from tests.router.shares import planted_bugs
from tests.router.shares.test_reactions import TOPOLOGY, Ring, build_traffic, provision_ring

OUTAGE = Fault(FaultKind.SHARE_OUTAGE, 0, 1, 2)
ROGUE = Fault(FaultKind.SHARE_ROGUE, 0, 1, 2)


def build_scenario(faults, rates_gbps=(20, 150), cycle_count=3):
    traffic = replace(build_traffic([rates_gbps] * cycle_count), interval_s=300.0)
    return Scenario(TOPOLOGY, traffic, traffic, 2, faults=tuple(faults))


def check_simulated_isolation(root, scenario):
    directory, settings = RunDirectory(root), ClusterSettings(share_mode=ShareMode.DYNAMIC)
    write_scenario(scenario, directory.scenario_directory)
    write_deployment(provision_ring(), directory.deployment_directory)
    simulate_scenario(scenario, provision_ring(), settings, 2, directory, worker_count=1)
    return check_run(directory, EvaluationOptions(worker_count=1)).promises["isolation"]


def write_inputs(root, scenario):
    """Return the arguments of ``simulate`` and ``run``."""
    write_scenario(scenario, root / "ring")
    write_deployment(provision_ring(), root / "deployment")
    return root / "ring", "--deployment", root / "deployment", "--output", root / "output"


def check_both_faults(output, capsys):
    isolation = json.loads((output / "report.json").read_text())["promises"]["isolation"]
    assert isolation["status"] == "held", isolation
    incidents = json.dumps(read_view(capsys, "events", output))
    assert all(kind in incidents for kind in ("share_outage", "share_rogue", "grants_lapsed"))
    assert not list_events(output, "router-1", GrantsChanged)[-1].ungranted_arc_count
    get_cycle = RunDirectory(output).read_manifest().settings.get_cycle
    # No traffic leaves site 3, so only a rogue claim moves the shares of its arcs.
    changes = list_events(output, "router-3", SharesChanged)
    assert get_cycle(next(e for e in changes if e.share[0, 0] > 0.9).time_s) == ROGUE.start_cycle
    return isolation["detail"]


def test_both_faults_are_simulated_and_compared_with_static_shares(tmp_path, capsys):
    scenario = build_scenario([ROGUE, replace(OUTAGE, start_cycle=2, end_cycle=3)], cycle_count=4)
    exit_status = run_command("simulate", *write_inputs(tmp_path, scenario))
    read_checked_report(tmp_path / "output", exit_status)
    assert "of what static shares do" in check_both_faults(tmp_path / "output", capsys)


def test_both_faults_take_effect_on_processes(tmp_path, capsys):
    faults = replace(ROGUE, end_cycle=3), replace(OUTAGE, start_cycle=3, end_cycle=11)
    arguments = write_inputs(tmp_path, build_scenario(faults, cycle_count=16))
    with start_command("run", *arguments, "--cycle-seconds", 4) as run:
        text = run.communicate()[0]
    assert run.returncode in (0, 1), text  # Static shares miss the throughput promise.
    read_checked_report(tmp_path / "output", run.returncode)
    assert "no static reference" in check_both_faults(tmp_path / "output", capsys)


@pytest.mark.parametrize("kind", sorted(CONTROLLER_FAULTS))
def test_a_controller_fault_changes_no_share(kind):
    """``simulate`` computes the shares without controllers, so this runs them in one cluster."""

    def record_shares(faults):
        def record_changes():
            for site, router in cluster.routers.items():
                if (shares := router.core.shares) not in changes:
                    changes[shares] = cluster.scheduler.now_s, site, encode_value(shares)

        cluster, changes = Ring().cluster, {}
        cluster.scenario = replace(cluster.scenario, faults=faults)
        ScenarioFaults(cluster).schedule_faults()
        cluster.scheduler.run_until(400, record_changes)
        return list(changes.values())

    expected = record_shares(())
    assert len(expected) > 100
    assert record_shares((Fault(kind, 0, 0, 1, offset_s=50.0),)) == expected


def police_at_provisioned_shares(monkeypatch):
    def compute_share(owner, time_s):
        return (
            (owner._max_share, True) if 310 < time_s < 330 else compute_policer_share(owner, time_s)
        )

    compute_policer_share = ShareOwner.compute_policer_share
    monkeypatch.setattr(ShareOwner, "compute_policer_share", compute_share)


@pytest.mark.parametrize(
    ("plant_bug", "fault", "expected_text"),
    [
        (police_at_provisioned_shares, ROGUE, "policers dropped"),
        (planted_bugs.omit_grant_expiry, OUTAGE, "exceeded a link's shares"),
        (planted_bugs.renew_leases_without_grants, OUTAGE, "without a current grant"),
        (planted_bugs.ignore_retained_shares, ROGUE, "slice 1 carried"),
    ],
)
def test_a_planted_bug_violates_isolation(tmp_path, monkeypatch, plant_bug, fault, expected_text):
    plant_bug(monkeypatch)
    verdict = check_simulated_isolation(tmp_path, build_scenario([fault]))
    assert verdict.status == "violated" and expected_text in verdict.detail, verdict


@pytest.mark.parametrize("fault", [OUTAGE, ROGUE, replace(ROGUE, target=1)])
def test_a_reboot_during_a_share_fault_raises_no_alarm(tmp_path, fault):
    reboot = Fault(FaultKind.ROUTER_POWER_LOSS, 0, 1, offset_s=5.0)
    verdict = check_simulated_isolation(tmp_path, build_scenario([fault, reboot], (20, 170)))
    assert verdict.status == "held", verdict


def test_a_reboot_excuses_no_other_policing(tmp_path, monkeypatch):
    police_at_provisioned_shares(monkeypatch)
    reboot = Fault(FaultKind.ROUTER_POWER_LOSS, 0, 1, offset_s=200.0)
    verdict = check_simulated_isolation(tmp_path, build_scenario([ROGUE, reboot]))
    assert verdict.status == "violated" and "policers dropped" in verdict.detail, verdict


@pytest.mark.parametrize("has_bug", [False, True])
def test_a_flooded_site_is_compared_with_static_shares(tmp_path, monkeypatch, has_bug):
    if has_bug:
        planted_bugs.ignore_retained_shares(monkeypatch)
    verdict = check_simulated_isolation(tmp_path, build_scenario([ROGUE] * has_bug, (90, 5000)))
    assert verdict.status == ("violated" if has_bug else "held"), verdict
    assert "toward the flooded site" in verdict.detail


def test_a_faulty_slice_has_no_guarantee_toward_a_flooded_site(tmp_path):
    scenario = build_scenario([Fault(FaultKind.CONTROLLER_KILL, 1, 0)], (90, 5000))
    assert "flooded" not in check_simulated_isolation(tmp_path, scenario).detail
