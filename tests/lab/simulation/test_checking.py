import re

import msgspec
import pytest

from checking.exploration import Bounds, explore_executions
from checking.fuzzing import FaultSchedule
from checking.invariants import CheckedWorld, InvariantError
from geltrun.cli.exit_status import ExitStatus
from geltrun.cli.main import main
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import write_deployment
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.run_directory import RunDirectory, RunManifest
from tests.lab.simulation import planted_bugs

# These schedules offer saturating traffic and run every slice, as `geltrun verify` requires.
COMPLETE_SEEDS = range(0, 1000, 10)


pytestmark = pytest.mark.usefixtures("silence_logging")


def find_broken_invariant(seed):
    try:
        FaultSchedule(seed).run()
    except InvariantError as error:
        return error.invariant
    return None


def write_unchecked_run(seed, root):
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(CheckedWorld, "_check_invariant", lambda *_: None)
        monkeypatch.setattr(CheckedWorld, "_check_state", lambda _: None)
        schedule = FaultSchedule(seed)
        schedule.run()
    world, directory = schedule.world, RunDirectory(root)
    write_scenario(world.scenario, directory.scenario_directory)
    write_deployment(world.deployment, directory.deployment_directory)
    directory.write_manifest(RunManifest(world.settings, world.get_cycle(), is_simulated=True))
    writers = {writer for _, writer, _ in world.history}
    logs = {writer: EventLogWriter(directory.get_event_log_path(writer)) for writer in writers}
    # In true time: an offset of 1 s would move a repair out of a link failure's first second.
    for time_s, writer, event in world.history:
        logs[writer].append(msgspec.structs.replace(event, time_s=time_s))
    return root


def list_violated_promises(root, capsys):
    assert main(["verify", str(root)]) in (ExitStatus.SUCCESS, ExitStatus.PROMISE_VIOLATED)
    return re.findall(r"^(\w+) +violated", capsys.readouterr().out, re.MULTILINE)


@pytest.mark.parametrize("first_seed", [0, 40, 80])
def test_random_fault_schedules_keep_every_invariant(first_seed):
    seeds = range(first_seed, first_seed + 40)
    assert {seed: name for seed in seeds if (name := find_broken_invariant(seed))} == {}


def test_a_deposed_instance_that_regains_a_quorum_is_noticed():
    assert find_broken_invariant(53963) is None


def test_a_seed_replays_its_schedule():
    first, second = FaultSchedule(7), FaultSchedule(7)
    assert first.run() == second.run()
    histories = [re.sub("wall_s=.*", "", s.world.format_history()) for s in (first, second)]
    assert histories[0] == histories[1]
    assert "PlanAcknowledged" in histories[0]


def test_every_single_fault_of_two_routers_and_two_cycles_is_survived():
    executions = list(explore_executions(Bounds(router_count=2, cycle_count=2, fault_count=1)))
    assert len(set(executions)) == len(executions) > 200


@pytest.mark.parametrize(("plant_bug", "invariant"), planted_bugs.BROKEN_INVARIANTS.items())
def test_random_schedules_detect_a_planted_bug(monkeypatch, plant_bug, invariant):
    plant_bug(monkeypatch)
    assert invariant in map(find_broken_invariant, range(500))


@pytest.mark.parametrize(
    "plant_bug", [planted_bugs.acknowledge_before_fsync, planted_bugs.omit_shrink_phase]
)
def test_exploration_detects_a_planted_bug(monkeypatch, plant_bug):
    plant_bug(monkeypatch)
    with pytest.raises(InvariantError, match=planted_bugs.BROKEN_INVARIANTS[plant_bug]):
        list(explore_executions(Bounds(router_count=2, cycle_count=2, fault_count=1)))


@pytest.mark.parametrize(
    ("plant_bug", "promise"),
    [
        (planted_bugs.acknowledge_before_fsync, "durability"),
        (planted_bugs.omit_shrink_phase, "overload"),
        (planted_bugs.omit_bridge, "overload"),
        (planted_bugs.omit_fencing, "durability"),
    ],
)
def test_verify_detects_a_planted_bug(monkeypatch, tmp_path, capsys, plant_bug, promise):
    plant_bug(monkeypatch)
    invariant = planted_bugs.BROKEN_INVARIANTS[plant_bug]

    def is_violated(seed, name):
        return promise in list_violated_promises(write_unchecked_run(seed, tmp_path / name), capsys)

    # The invariants are stricter than the promises: an excess of 0.01% overloads no link.
    seeds = (seed for seed in COMPLETE_SEEDS if find_broken_invariant(seed) == invariant)
    seed = next((seed for seed in seeds if is_violated(seed, f"faulty-{seed}")), None)
    assert seed is not None
    monkeypatch.undo()
    assert not is_violated(seed, "correct")
