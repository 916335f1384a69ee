"""A side of a partition restarts, and the other side still has the records of its previous run."""

from functools import partial

import pytest

from checking.loan_schedules import LoanSchedule
from geltrun.model.link_state import MAX_CUT_COUNT
from geltrun.model.node import NodeId, Role
from geltrun.model.shares import ShareMode
from geltrun.ops.operations.commands import change_share_mode

pytestmark = pytest.mark.usefixtures("silence_logging")


class Line:
    """Eleven routers that lend every arc. Link ``n`` connects the sites ``n`` and ``n + 1``."""

    def __init__(self):
        self.schedule = LoanSchedule(1032, ["share_outage"])
        self.cluster = cluster = self.schedule.cluster
        cluster.set_share_outage = lambda *_: None
        cluster.link_layer.slow_probability[:] = 0
        self.set_link_failure = cluster.link_layer.set_link_failure
        cluster.start_nodes()

    def run_until(self, time_s):
        self.cluster.scheduler.run_until(time_s, self.schedule._check_state)

    def restart_routers(self, sites, erases_disks=False):
        for site in sites:
            self.cluster.stop_router(site)
            if erases_disks:
                self.cluster.machines[NodeId(Role.ROUTER, site)].record = b""
        self.run_until(self.cluster.scheduler.now_s + 1)
        for site in sites:
            self.cluster.start_router(site)

    def list_share_modes(self):
        return [self.cluster.routers[site].core.share_mode for site in range(11)]


def test_routers_that_have_forgotten_static_shares_return_their_loans_before_any_release():
    line = Line()
    line.run_until(3)
    line.schedule._start_command(partial(change_share_mode, range(11), ShareMode.STATIC))
    line.run_until(5)
    line.set_link_failure(8, True)
    line.restart_routers(range(9), erases_disks=True)
    line.run_until(100)
    assert line.list_share_modes() == [ShareMode.DYNAMIC] * 9 + [ShareMode.STATIC] * 2
    line.set_link_failure(8, False)
    line.run_until(103)
    assert line.list_share_modes() == [ShareMode.STATIC] * 11
    assert not any(each.core.shares.granted_units for each in line.cluster.routers.values())


def test_a_healed_cut_isolates_no_router_after_its_boundary_has_restarted():
    line = Line()
    for time_s, has_failed in (3, True), (5, False):
        line.run_until(time_s)
        line.set_link_failure(7, has_failed)
    line.run_until(20)
    line.restart_routers(range(8))
    line.run_until(21.1)  # The old cut has crossed link 7, which is still held down.
    line.set_link_failure(7, True)
    line.run_until(30)
    line.cluster.check_grants()
    line.set_link_failure(7, False)
    line.run_until(33)
    line.cluster.check_grants()


@pytest.mark.parametrize("links", [(5, 7), (7, 5)])
def test_a_cut_that_its_restarted_writer_replaces_still_limits_the_routers_outside(links):
    line = Line()
    line.run_until(3)
    line.set_link_failure(5, True)
    line.run_until(25)
    line.set_link_failure(7, True)
    line.restart_routers([6, 7])
    for time_s, link in zip((32, 32.2), links, strict=True):
        line.run_until(time_s)
        line.set_link_failure(link, False)
    line.run_until(70)
    line.cluster.check_grants()


@pytest.mark.parametrize("cut_count", [1, MAX_CUT_COUNT + 1])
def test_a_forgotten_cut_limits_the_routers_that_its_writers_next_cuts_include(cut_count):
    """Router 5 writes a cut for the sites 5 to 10, restarts, and writes cuts for 0 to 5."""
    line = Line()
    line.run_until(3)
    line.set_link_failure(4, True)
    line.run_until(60)
    line.set_link_failure(5, True)
    line.restart_routers([5])
    line.set_link_failure(4, False)
    for index in range(cut_count):  # Any router writes one if those before it in rank are late.
        line.run_until(65 + index / 10)
        router = line.cluster.routers[5]
        write_cut = router.sequencer.share_agent._cuts.write_cut
        router.run_step(partial(write_cut, line.cluster.topology))
        router.sequencer.share_agent._update_advertisements(line.cluster.scheduler.now_s)
    line.run_until(70)
    line.set_link_failure(5, False)
    line.run_until(110)
    line.cluster.check_grants()


def test_a_restarted_router_uses_no_copy_from_outside_a_cut_that_it_has_forgotten():
    line = Line()
    line.run_until(3)
    line.set_link_failure(5, True)
    line.run_until(70)
    line.set_link_failure(6, True)
    line.restart_routers([6])
    for time_s, link in (72, 5), (78, 6):
        line.run_until(time_s)
        line.set_link_failure(link, False)
    line.run_until(110)
    line.cluster.check_grants()
