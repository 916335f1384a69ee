"""Protocol bugs that the checks must detect. Each function plants one with a ``MonkeyPatch``."""

from dataclasses import replace

from geltrun.controller.election import Election
from geltrun.controller.reservations import ReservationTable
from geltrun.lab.simulation.processes import RouterProcess
from geltrun.model.plan import ForwardingKind
from geltrun.router.core import Router
from geltrun.router.lease import RouterRecord

WRITE_BACK_DELAY_S = 5.0


def acknowledge_before_fsync(monkeypatch):
    def write_to_page_cache(process, record, outcome):
        process.schedule_step(
            WRITE_BACK_DELAY_S, lambda _: setattr(process.machine, "record", record)
        )
        return True

    monkeypatch.setattr(RouterProcess, "_complete_write", write_to_page_cache)


def omit_shrink_phase(monkeypatch):
    monkeypatch.setattr(
        ReservationTable, "grant_allowances", lambda _, targets, *rest: iter(targets.items())
    )


def omit_bridge(monkeypatch):
    get_lease_state = RouterRecord.get_lease_state

    def get_state_without_bridge(record, now_s):
        kind, end_s = get_lease_state(record, now_s)
        return ForwardingKind.PLAN if kind is ForwardingKind.BRIDGE else kind, end_s

    monkeypatch.setattr(RouterRecord, "get_lease_state", get_state_without_bridge)


def omit_fencing(monkeypatch):
    monkeypatch.setattr(Router, "_check_election", lambda *_: None)


def start_safe_after_disk_loss(monkeypatch):
    get_lease_state = RouterRecord.get_lease_state
    monkeypatch.setattr(
        RouterRecord,
        "get_lease_state",
        lambda record, now_s: get_lease_state(replace(record, empty_until_s=None), now_s),
    )


def ignore_clock_error(monkeypatch):
    monkeypatch.setattr(
        ReservationTable, "compute_bridge_time", lambda _, safe_at_s: safe_at_s - 0.01
    )


def release_before_acknowledgment(monkeypatch):
    record_sent = ReservationTable.record_sent

    def record_as_acknowledged(table, plan):
        record_sent(table, plan)
        table.record_acknowledged(plan)

    monkeypatch.setattr(ReservationTable, "record_sent", record_as_acknowledged)


def ignore_missing_reports(monkeypatch):
    monkeypatch.setattr(
        ReservationTable, "_compute_usable_share", lambda table, _: table._config.share
    )


def trust_restored_store(monkeypatch):
    receive_response = Router.receive_response

    def receive_without_sequence(router, neighbour, response, now_s):
        receive_response(router, neighbour, replace(response, witnessed_sequence=0), now_s)

    monkeypatch.setattr(Router, "receive_response", receive_without_sequence)


def omit_quorum(monkeypatch):
    def find_any_stamp(election):
        return max(session.confirmed for session in election.sessions.values())

    monkeypatch.setattr(Election, "find_quorum_stamp", find_any_stamp)


# The invariant that each bug breaks.
BROKEN_INVARIANTS = {
    acknowledge_before_fsync: "durability",
    omit_shrink_phase: "share",
    omit_bridge: "share",
    omit_fencing: "fencing",
    start_safe_after_disk_loss: "lease",
    ignore_clock_error: "share",
    release_before_acknowledgment: "share",
    ignore_missing_reports: "share",
    trust_restored_store: "share",
    omit_quorum: "share",
}
