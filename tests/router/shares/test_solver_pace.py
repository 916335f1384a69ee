"""A relay's solver is busy for a third of the time, but no pause delays a transfer."""

from geltrun.lab.simulation.share_network import ShareNetwork
from geltrun.router.shares.lending import MAX_SOLVER_LOAD
from tests.router.shares.test_reactions import STEP_AT_S, Ring


def charge_jobs(monkeypatch, cpu_s, start_s):
    """Return the times of slice 0's jobs from ``start_s`` on, which then report ``cpu_s``."""

    def run_charged_job(network, router, job):
        result = run_job(network, router, job)
        if job.time_s < start_s:
            return result
        times_s.extend([job.time_s] * (job.config.slice_index == 0))
        return result._replace(cpu_s=cpu_s)

    run_job, times_s = ShareNetwork.run_bid_job, []
    monkeypatch.setattr(ShareNetwork, "run_bid_job", run_charged_job)
    return times_s


def test_a_solve_just_before_a_step_does_not_delay_its_loan(monkeypatch):
    charge_jobs(monkeypatch, cpu_s=1.5, start_s=STEP_AT_S)
    ring = Ring()
    ring.run_until(STEP_AT_S + 3)
    assert ring.get_granted_share(2)[4] > 0.8


def test_long_jobs_keep_the_pace(monkeypatch):
    times_s = charge_jobs(monkeypatch, cpu_s=3.0, start_s=0.0)
    Ring().run_until(120)
    assert 10 < len(times_s) <= 2 + 120 * MAX_SOLVER_LOAD / 3.0
