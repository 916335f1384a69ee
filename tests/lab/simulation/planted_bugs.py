"""Protocol bugs that the checks must detect. Each function plants one with a ``MonkeyPatch``."""

import math
from dataclasses import replace

from geltrun.controller.election import Election
from geltrun.controller.monitor import RouterMonitor
from geltrun.controller.reported_link_state import ReportedLinkState
from geltrun.controller.reservations import ReservationTable
from geltrun.lab.simulation import flooding
from geltrun.lab.simulation.processes import RouterProcess
from geltrun.model.clock import ClockVoting, NodeClock, PeerClocks
from geltrun.model.plan import ForwardingKind
from geltrun.model.write_marker import WriteMarker
from geltrun.router.core import Router
from geltrun.router.forwarding import Forwarding
from geltrun.router.lease import RouterRecord
from geltrun.router.recovery import Recovery

WRITE_BACK_DELAY_S = 5.0


def acknowledge_before_fsync(monkeypatch):
    def write_to_page_cache(process, record, outcome):
        def write_back(_):
            process.machine.record = process.machine.marked_record = record

        process.schedule_step(WRITE_BACK_DELAY_S, write_back)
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
    monkeypatch.setattr(
        RouterRecord, "admits_at_s", property(lambda record: record.quarantined_until_s)
    )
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
    trust_store_unless_contradicted(monkeypatch)
    monkeypatch.setattr(Recovery, "is_rolled_back", lambda *_: False)


def trust_store_unless_contradicted(monkeypatch):
    def initialize_with_marker(recovery, site, settings, record, marker, now_s):
        initialize(recovery, site, settings, record, WriteMarker.CURRENT_BOOT, now_s)

    initialize = Recovery.__init__
    monkeypatch.setattr(Recovery, "__init__", initialize_with_marker)


def trust_clock_at_start(monkeypatch):
    monkeypatch.setattr(ClockVoting, "record_sample", lambda *_: True)
    monkeypatch.setattr(ClockVoting, "record_update", lambda *_: False)


def follow_wall_clock(monkeypatch):
    monkeypatch.setattr(NodeClock, "read_time", lambda clock: clock.read_wall_clock())
    monkeypatch.setattr(PeerClocks, "compute_correction", lambda _: 0.0)
    trust_clock_at_start(monkeypatch)


def omit_policy_expiry(monkeypatch):
    expires_at_s = property(lambda _: math.inf, lambda *_: None)
    monkeypatch.setattr(Forwarding, "expires_at_s", expires_at_s, raising=False)


def omit_revocation(monkeypatch):
    monkeypatch.setattr(Election, "find_revocable_routers", lambda _: set())


def revoke_unreachable_routers(monkeypatch):
    def update_without_link_state(monitor):
        update_connectivity(monitor)
        monitor.disconnected_routers |= monitor._contacts.keys() - monitor.answering_routers

    update_connectivity = RouterMonitor._update_connectivity
    monkeypatch.setattr(RouterMonitor, "_update_connectivity", update_without_link_state)
    revoke_without_echo(monkeypatch)


def revoke_without_echo(monkeypatch):
    monkeypatch.setattr(ReportedLinkState, "may_reach", lambda *_: False)


def ignore_lower_election_ids(monkeypatch):
    def is_contradiction(election, status, previous):
        return contradicts_reservations(election, status, status)

    contradicts_reservations = Election._contradicts_reservations
    monkeypatch.setattr(Election, "_contradicts_reservations", is_contradiction)


def ignore_generation(monkeypatch):
    monkeypatch.setattr(Recovery, "follow_generation", lambda *_: None)


def delay_takeover(monkeypatch):
    monkeypatch.setattr("geltrun.controller.monitor.HEARTBEAT_TIMEOUT_INTERVALS", 5.0)


def ignore_heartbeats(monkeypatch):
    monkeypatch.setattr(RouterMonitor, "_reaches_more_than_leader", lambda *_: True)


def wait_for_every_neighbour(monkeypatch):
    def ignore_remembered_write(recovery, neighbour, _, topology):
        record_response(recovery, neighbour, 0, topology)

    record_response = Recovery.record_response
    monkeypatch.setattr(Recovery, "record_response", ignore_remembered_write)
    monkeypatch.setattr("geltrun.router.recovery.WITNESS_COUNT", 1)


def ignore_witnesses(monkeypatch):
    monkeypatch.setattr(Recovery, "is_rolled_back", lambda *_: False)


def resynchronize_after_call(monkeypatch, method_name):
    def call_and_resynchronize(process, argument):
        method(process, argument)
        process.run_step(process.core.record_pause)

    method = getattr(RouterProcess, method_name)
    monkeypatch.setattr(RouterProcess, method_name, call_and_resynchronize)


def restart_at_clock_step(monkeypatch):
    resynchronize_after_call(monkeypatch, "step_clock")


def restart_at_link_failure(monkeypatch):
    resynchronize_after_call(monkeypatch, "set_down_links")


def detect_pauses_slowly(monkeypatch):
    monkeypatch.setattr(flooding, "PAUSE_DETECTION_DELAY_S", 3.5)


def report_foreign_lease_forever(monkeypatch):
    def get_state_with_lease(router):
        return replace(get_state(router), has_foreign_lease=True)

    get_state = Router.get_operational_state
    monkeypatch.setattr(Router, "get_operational_state", get_state_with_lease)


def omit_loan_revocation(monkeypatch):
    monkeypatch.setattr("geltrun.router.shares.floor.REVOCATION_TIMEOUT_S", math.inf)


def accept_quorum_from_before_a_fence(monkeypatch):
    def find_barrier_of_voters(election):
        sequences = (each.fenced_sequence for each in election.sessions.values() if each.is_voter)
        return max(sequences, default=0)

    monkeypatch.setattr(Election, "_find_barrier", find_barrier_of_voters)
    monkeypatch.setattr(Election, "_find_last_fence", find_barrier_of_voters)


def omit_quorum(monkeypatch):
    def find_any_stamp(election):
        return max(session.confirmed for session in election.sessions.values())

    monkeypatch.setattr(Election, "find_quorum_stamp", find_any_stamp)


# The invariant that each bug breaks, and the kinds of fault that expose it.
BROKEN_INVARIANTS = {
    acknowledge_before_fsync: ("durability", "crash"),
    omit_shrink_phase: ("share", "message_delay"),
    omit_bridge: ("share", "partition", "controller_pause"),
    omit_fencing: ("fencing", "split_brain", "message_delay"),
    start_safe_after_disk_loss: ("lease", "crash", "empty_disk"),
    ignore_clock_error: ("share", "controller_pause", "clock_error"),
    release_before_acknowledgment: ("share", "message_loss"),
    ignore_missing_reports: ("share", "split_brain"),
    trust_restored_store: ("share", "snapshot_restore"),
    trust_store_unless_contradicted: (
        "recovery",
        "snapshot_restore",
        "mass_reboot",
        "restored_disk",
    ),
    trust_clock_at_start: ("clock", "wrong_clock"),
    follow_wall_clock: ("clock", "wrong_clock"),
    omit_policy_expiry: ("lease", "router_pause", "controller_pause"),
    omit_quorum: ("share", "split_brain", "message_delay"),
    accept_quorum_from_before_a_fence: ("share", "lost_fence"),
    omit_revocation: ("progress", "mass_reboot"),
    revoke_unreachable_routers: ("continuity", "partition"),
    ignore_generation: ("share", "router_pause"),
    delay_takeover: ("takeover", "controller_pause"),
    ignore_heartbeats: ("stability", "second_instance"),
    ignore_witnesses: ("recovery", "image_restore"),
    restart_at_link_failure: ("containment", "crash"),
    restart_at_clock_step: ("continuity", "wrong_clock"),
}
