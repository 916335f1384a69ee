"""Bugs in the share protocol that the checks must detect. Each is planted with a MonkeyPatch."""

import math
from dataclasses import replace

import numpy as np
from msgspec import structs

from geltrun.router.shares import floor, owner, view
from geltrun.router.shares.cuts import CutHistory
from geltrun.router.shares.grants import HeldGrants
from geltrun.router.shares.hold_down import HoldDown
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


def omit_floor(monkeypatch):
    monkeypatch.setattr(HeldGrants, "start_floor", lambda held, is_started, now_s: now_s)


def accept_grants_from_before_floor(monkeypatch):
    def start_floor_without_delay(held, is_started, now_s):
        fresh_at_s = start_floor(held, is_started, now_s)
        held._time_s[4, is_started] = -1e9
        return fresh_at_s

    start_floor = HeldGrants.start_floor
    monkeypatch.setattr(HeldGrants, "start_floor", start_floor_without_delay)


def copy_grants_without_leases(monkeypatch):
    def omit_leases(copy, request):
        return structs.replace(copy, time_s=np.minimum(copy.time_s, [[math.inf], [0.0]])), request

    change_arguments(monkeypatch, HeldGrants, "merge_copy", omit_leases)


def borrow_despite_revocation(monkeypatch):
    change_arguments(monkeypatch, HeldGrants, "compute_units", lambda now, _, end: (now, 0.0, end))


def use_loans_beyond_the_margin(monkeypatch):
    monkeypatch.setattr(ShareTiming, "expiry_guard_s", -2.5)
    # A headend raises that guard to its device's lead time, which is at least 0.
    fixed_guard_s = property(lambda _: -2.5, lambda *_: None)
    monkeypatch.setattr(HeldGrants, "_expiry_guard_s", fixed_guard_s, raising=False)


def omit_checksums(monkeypatch):
    monkeypatch.setattr(HeldGrants, "_find_expected", lambda _, digest, *__: digest >= 0)
    monkeypatch.setattr(
        RecordChecksum, "find_intact", lambda _, each, *digests: each.time_s[0] > -math.inf
    )


def acknowledge_for_any_member(monkeypatch):
    def merge_for_all(tables, *arguments):
        has_news = merge_member_report(tables, *arguments)
        tables._acknowledged_s[:] = tables._acknowledged_s.max(axis=0)
        return has_news

    merge_member_report = RelayTables.merge_member_report
    monkeypatch.setattr(RelayTables, "merge_member_report", merge_for_all)


def omit_floor_after_cut(monkeypatch):
    update_cuts = CutHistory.update_cuts
    monkeypatch.setattr(CutHistory, "update_cuts", lambda *each: update_cuts(*each) & False)


def release_leases_at_once(monkeypatch):
    def await_nobody(state, entries, is_reachable, *arguments):
        is_own = np.arange(len(is_reachable)) == state.advertisement.origin
        merge_advertisements(state, entries, is_own, *arguments)

    merge_advertisements = RevocationState.merge_advertisements
    monkeypatch.setattr(RevocationState, "merge_advertisements", await_nobody)


def await_no_echo(monkeypatch):
    monkeypatch.setattr(HoldDown, "_find_echo_timeout", lambda *_: -math.inf)


def keep_cut_after_return(monkeypatch):
    def keep_cut(cuts, *arguments):
        cut, is_excluding = cuts.cut, update_cuts(cuts, *arguments)
        cuts.cut = cuts.cut or cut
        return is_excluding

    update_cuts = CutHistory.update_cuts
    monkeypatch.setattr(CutHistory, "update_cuts", keep_cut)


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
    monkeypatch.setattr(floor, "REVOCATION_TIMEOUT_S", math.inf)


def omit_flooded_requests(monkeypatch):
    monkeypatch.setattr(floor, "REQUEST_TIMEOUT_S", math.inf)


def renew_leases_without_grants(monkeypatch):
    def renew_all_leases(held, now_s):
        held._time_s[3] = np.maximum(held._time_s[3], now_s + held._timing.lease_s)
        return renew_leases(held, now_s)

    renew_leases = HeldGrants.renew_leases
    monkeypatch.setattr(HeldGrants, "renew_leases", renew_all_leases)


def ignore_retained_shares(monkeypatch):
    change_arguments(monkeypatch, owner, "divide_arcs", lambda share, *rest: (0 * share, *rest))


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
    omit_floor,
    accept_grants_from_before_floor,
    borrow_despite_revocation,
    omit_checksums,
    acknowledge_for_any_member,
]
EXPLORED_BUGS = [*COMMON_BUGS, use_loans_beyond_the_margin]
SHARE_BUGS = [*COMMON_BUGS, omit_floor_after_cut, release_leases_at_once]
# Few schedules expose these, so their search starts at one that does.
FIRST_SEEDS = {omit_grant_expiry: 177, forget_grants_at_restart: 41, release_leases_at_once: 49}
