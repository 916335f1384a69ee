import dataclasses

from benchmarks.durability import Outcome, PlanSender, measure_durability
from geltrun.storage.run_directory import RunDirectory
from tests.router.loopback_cluster import DEPLOYMENT, ROUTING

KILL_COUNT = 5


def count_outcomes(root):
    safe_routings = (ROUTING, *DEPLOYMENT.safe_routings[1:])
    deployment = dataclasses.replace(DEPLOYMENT, safe_routings=safe_routings)
    return measure_durability(deployment, RunDirectory(root), KILL_COUNT, seed=101)[0]


def test_an_acknowledged_plan_survives_sigkill(tmp_path):
    outcomes = count_outcomes(tmp_path)
    assert outcomes[Outcome.ACKNOWLEDGED] + outcomes[Outcome.IN_FLIGHT] == KILL_COUNT


def test_the_benchmark_detects_a_lost_plan(tmp_path, monkeypatch):
    install_until_killed = PlanSender.install_until_killed

    async def install_and_delete_store(*arguments):
        await install_until_killed(*arguments)
        for path in tmp_path.rglob("store.sqlite*"):
            path.unlink()

    monkeypatch.setattr(PlanSender, "install_until_killed", install_and_delete_store)
    assert count_outcomes(tmp_path) == {Outcome.LOST: KILL_COUNT}
