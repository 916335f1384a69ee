"""Bugs in the share protocol that the checks must detect. Each is planted with a MonkeyPatch."""

import math
from dataclasses import replace

import numpy as np

from geltrun.router.shares import agent, isolation, owner, view
from geltrun.router.shares.grants import HeldGrants
from geltrun.router.shares.records import RecordChecksum
from geltrun.router.shares.relay_tables import RelayTables
from geltrun.router.shares.reservations import ShareReservations
from geltrun.router.shares.resets import ResetHistory
from geltrun.router.shares.revocation import RevocationState
from geltrun.router.shares.timing import ShareTiming


def change_arguments(monkeypatch, target, name, change):
    method = getattr(target, name)
    monkeypatch.setattr(
        target,
        name,
        lambda self, *arguments, **options: method(self, *change(*arguments), **options),
    )


def grant_without_acknowledgment(monkeypatch):
    def acknowledge_all(time_s, is_valid):
        return np.maximum(time_s, [[math.inf], [-math.inf]]), is_valid

    change_arguments(monkeypatch, ShareReservations, "record_acknowledgments", acknowledge_all)


def lend_beyond_the_lease(monkeypatch):
    def extend_leases(time_s, is_valid):
        return np.maximum(time_s, [[-math.inf], [1e9]]), is_valid

    change_arguments(monkeypatch, ShareReservations, "record_acknowledgments", extend_leases)


def omit_grant_expiry(monkeypatch):
    def compute_initial_units(held, now_s, *revocation):
        return compute_units(held, 0.0, *revocation)[0], math.inf, math.inf

    compute_units = HeldGrants.compute_units
    monkeypatch.setattr(HeldGrants, "compute_units", compute_initial_units)


def forget_grants_at_restart(monkeypatch):
    change_arguments(monkeypatch, ShareReservations, "__init__", lambda *each: (*each[:-1], True))


def omit_reset(monkeypatch):
    monkeypatch.setattr(HeldGrants, "reset_grants", lambda *_: None)


def accept_grants_from_before_reset(monkeypatch):
    def keep_digests(history, now_s):
        digests = history.accepted_digests.copy()
        start_reset(history, now_s)
        history.accepted_digests = digests

    start_reset = ResetHistory.start_reset
    monkeypatch.setattr(ResetHistory, "start_reset", keep_digests)


def borrow_despite_revocation(monkeypatch):
    change_arguments(monkeypatch, HeldGrants, "compute_units", lambda now, _, end: (now, 0.0, end))


def use_loans_beyond_the_margin(monkeypatch):
    monkeypatch.setattr(ShareTiming, "expiry_guard_s", -2.5)


def omit_checksums(monkeypatch):
    monkeypatch.setattr(
        RecordChecksum, "find_intact", lambda _, each, *digests: each.time_s[0] > -math.inf
    )


def acknowledge_for_any_member(monkeypatch):
    def merge_for_all(tables, *arguments):
        merge_member_report(tables, *arguments)
        tables._acknowledged_s[:] = tables._acknowledged_s.max(axis=0)

    merge_member_report = RelayTables.merge_member_report
    monkeypatch.setattr(RelayTables, "merge_member_report", merge_for_all)


def omit_reset_after_isolation(monkeypatch):
    def reset_at_start_only(held, *arguments):
        if held.floor_end_s == -math.inf and held._time_s[0, 0] == arguments[-1]:
            reset_grants(held, *arguments)

    reset_grants = HeldGrants.reset_grants
    monkeypatch.setattr(HeldGrants, "reset_grants", reset_at_start_only)


def release_leases_at_once(monkeypatch):
    def await_nobody(state, entries, is_reachable, now_s):
        is_own = np.arange(len(is_reachable)) == state.advertisement.origin
        merge_advertisements(state, entries, is_own, now_s)

    merge_advertisements = RevocationState.merge_advertisements
    monkeypatch.setattr(RevocationState, "merge_advertisements", await_nobody)


def acknowledge_from_a_minority(monkeypatch):
    monkeypatch.setattr(isolation, "MIN_PROXY_REACH", 0.0)


def omit_hold_time_of_a_region(monkeypatch):
    monkeypatch.setattr(isolation, "REGION_DELAY_S", isolation.SINGLE_DELAY_S)


def omit_flooding_time_of_an_isolation(monkeypatch):
    monkeypatch.setattr(isolation, "SINGLE_DELAY_S", 0.0)


def release_leases_before_their_owners(monkeypatch):
    def release_all(state, *arguments):
        merge_advertisements(state, *arguments)
        state.released_until_s[:] = state.advertisement.released_until_s

    merge_advertisements = RevocationState.merge_advertisements
    monkeypatch.setattr(RevocationState, "merge_advertisements", release_all)


def police_a_revocation_at_once(monkeypatch):
    policed_until_s = property(lambda state: state.advertisement.until_s, lambda *_: None)
    monkeypatch.setattr(RevocationState, "policed_until_s", policed_until_s, raising=False)


def omit_clock_error_of_a_reset(monkeypatch):
    change_arguments(monkeypatch, ResetHistory, "__init__", lambda site, _: (site, 0.0))


def omit_revocations(monkeypatch):
    monkeypatch.setattr(agent, "GRANT_TIMEOUT_S", math.inf)


def renew_leases_without_grants(monkeypatch):
    def renew_all_leases(held, now_s):
        held._time_s[3] = np.maximum(held._time_s[3], now_s + held._timing.lease_s)
        return renew_leases(held, now_s)

    renew_leases = HeldGrants.renew_leases
    monkeypatch.setattr(HeldGrants, "renew_leases", renew_all_leases)


def ignore_retained_shares(monkeypatch):
    change_arguments(monkeypatch, owner, "divide_arcs", lambda share, *rest: (0 * share, *rest))


def omit_hold_time_of_the_floor(monkeypatch):
    monkeypatch.setattr(ShareTiming, "floor_lease_s", property(lambda timing: timing.lease_s))


def omit_deployment_hash(monkeypatch):
    def build_config(*arguments):
        config = from_config(*arguments)
        return replace(config, deployment_hash=np.ones_like(config.deployment_hash))

    from_config = view.ShareConfig.from_config
    monkeypatch.setattr(view.ShareConfig, "from_config", build_config)


# The exhaustive check has no link state, and the schedules seldom hit a margin.
COMMON_BUGS = [
    grant_without_acknowledgment,
    lend_beyond_the_lease,
    omit_grant_expiry,
    forget_grants_at_restart,
    omit_reset,
    accept_grants_from_before_reset,
    borrow_despite_revocation,
    omit_checksums,
    acknowledge_for_any_member,
]
EXPLORED_BUGS = [*COMMON_BUGS, use_loans_beyond_the_margin]
SHARE_BUGS = [
    *COMMON_BUGS,
    omit_reset_after_isolation,
    release_leases_at_once,
]
# Few schedules expose these, so their search starts at one that does.
FIRST_SEEDS = {omit_grant_expiry: 177, forget_grants_at_restart: 41}
