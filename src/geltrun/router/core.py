"""A router's control plane, without I/O: requests, link state and time in; policies out.

This module has the requests and the writes, and ``control_state`` has the other inputs.
``sequencer`` orders them. ``controller.reservations`` proves that the allowances of a slice's
routers fit its share.

The record in force is durable: a request takes effect only in ``finish_request``, after its write.
The exception is a volatile fence, with which the router has no vote (see ``controller.election``).
It can end a revocation, which a restart then repeats.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from geltrun.model import events
from geltrun.model.codec import compute_digest, encode_value
from geltrun.model.deployment import RouterConfig
from geltrun.model.messages import (
    Fence,
    Generation,
    Refusal,
    RouterReply,
    RouterRequest,
    is_status_poll,
)
from geltrun.model.plan import Allowance, ForwardingKind, Plan, Routing
from geltrun.router.announcements import remove_foreign_routers, validate_announcement
from geltrun.router.control_state import ControlState
from geltrun.router.lease import RouterRecord
from geltrun.router.recovery import StoreState
from geltrun.router.validation import RefusalError, validate_fence, validate_plan
from geltrun.router.witnesses import SAVE_DELAY_S


@dataclass(frozen=True, eq=False)
class PendingWrite:
    """A record to save, and the accepted request that waits for it, if any."""

    request: RouterRequest | None
    next_record: RouterRecord
    record: bytes
    # It differs from the last write only in the neighbours' sequences, which no event depends on.
    is_witness_only: bool = False


def build_initial_record(config: RouterConfig) -> bytes:
    """Return the record of a router that has never run, and so starts on its safe plan."""
    return encode_value(RouterRecord(config.router))


class Router(ControlState):
    _written_record: RouterRecord | None = None  # of this process's last write, if it succeeded

    def begin_unsolicited_write(self) -> PendingWrite | None:
        """Return a write that no request waits for, if one is due."""
        if self.synchronizer.is_starting and self._recovery.state is not StoreState.VERIFIED:
            return None  # The record would get a valid marker before it has its quarantine.
        if (
            self._witnesses.has_unsaved_sequence
            and self._recovery.state is not StoreState.UNVERIFIED
        ):
            self._recovery.schedule_save(self._now_s + SAVE_DELAY_S)
        if self._intent.is_save_due(self._now_s) or self._now_s >= self._recovery.save_at_s:
            return self._build_write(None, self._record)
        return None

    def finish_write(self, pending: PendingWrite, is_durable: bool, now_s: float) -> None:
        """Call this after every write, and then ``finish_request`` if it has a request."""
        self._written_record = pending.next_record if is_durable else None
        if is_durable and not pending.is_witness_only:
            self._log(events.RecordSaved(now_s))
        self._recovery.record_write_result(pending.next_record, is_durable, now_s)
        self._intent.finish_save(pending.next_record.intent, is_durable, now_s)

    def compute_start_time(self, request: RouterRequest, now_s: float) -> float:
        """Return when ``request`` may begin. A refusal would count against a healthy router."""
        generation = request.generation if isinstance(request, Fence) else None
        if not generation or generation <= (self._generation or Generation(-1)):
            return -math.inf
        self._announcement_rate.record_generation(self._generation, now_s)
        return self._announcement_rate.get_ready_time()

    def begin_request(self, request: RouterRequest, now_s: float) -> RouterReply | PendingWrite:
        """Return the reply, or the write that must precede it. One request is open at a time."""
        self.advance(now_s)
        try:
            next_record = self._apply_request(request)
        except RefusalError as error:
            return self._refuse_request(request, error.refusal, str(error))
        if is_status_poll(request) or next_record is self._recovery.saved_record:
            return self._build_reply(request)
        self.is_first_start = self._may_be_late_start
        witnessed_sequence = max(self._witnesses.confirmed_sequences.values(), default=0)
        next_record = self._recovery.begin_write(next_record, witnessed_sequence, now_s)
        return self._build_write(request, next_record)

    def finish_request(self, pending: PendingWrite, is_durable: bool, now_s: float) -> RouterReply:
        self.advance(now_s)
        self._drains.finish_write()
        request = pending.request
        assert request, "an unsolicited write has no reply"
        if is_durable:
            if isinstance(request, Fence) and request.election_id > self._record.election_id:
                self._log(events.FenceAccepted(now_s, request.election_id))
            self._recovery.finish_write(pending.next_record)
        elif (
            isinstance(request, Fence)
            and request.may_be_volatile
            and not self._recovery.has_volatile_quarantine(now_s)
        ):
            self._recovery.record = self._record.apply_fence(request)
        else:
            return self._refuse_request(request, Refusal.STORE_FAILED, "the store write failed")
        self._has_volatile_fence = not is_durable
        if self._is_resumption(request):
            self._recovery.record = self._record.end_quarantine()
        if isinstance(request, Plan):
            if request.safe_at_s > self.settings.compute_lease_bound(now_s):
                self._recovery.start_quarantine(now_s)
                self._update_state(now_s)
                detail = f"the clock stepped back to {now_s} during the write"
                return self._refuse_request(request, Refusal.OVER_LIMIT, detail)
            self._log_plan(request)
        self._update_state(now_s)
        if isinstance(request, Fence) and request.deployment_id != self.config.deployment_id:
            # The sender would read the reported allowance as a fraction of the wrong share.
            detail = f"the deployment changed to {self.config.deployment_id} during the write"
            return self._refuse_request(request, Refusal.FOREIGN, detail)
        return self._build_reply(request)

    def find_expired_routing(self) -> Routing | None:
        """Return ``RouterState.expired_routing``."""
        is_frozen = self.config.slice_index in self._database.intent.frozen_slices
        is_in_force = self.get_status().kind is ForwardingKind.PLAN
        return self._find_renewable_routing() if is_frozen and not is_in_force else None

    def _build_write(self, request: RouterRequest | None, record: RouterRecord) -> PendingWrite:
        """Every write holds all that a scheduled one would."""
        self._recovery.save_at_s, self._witnesses.has_unsaved_sequence = math.inf, False
        generations = filter(None, [self._generation, record.required_generation])
        frozen_shares = self._database.frozen_shares
        record = replace(
            record,
            intent=self._database.intent_records,
            witnessed_sequences=dict(self._witnesses.heard_sequences),
            generation=max(generations, default=None),
            frozen_shares=frozen_shares.get(self.config.router),
            neighbour_frozen_shares=tuple(
                frozen_shares[each] for each in self.synchronizer.bundles if each in frozen_shares
            ),
        )
        is_witness_only = False
        if request is None and (written := self._written_record):
            sequences = {"witnessed_sequences": written.witnessed_sequences}
            is_witness_only = vars(record) | sequences == vars(written)
        return PendingWrite(request, record, encode_value(record), is_witness_only)

    def _apply_request(self, request: RouterRequest) -> RouterRecord:
        """Return the record after ``request``: the current object if it changes nothing."""
        record = self._record
        self._check_recipient(request)
        if isinstance(request, Fence) and request.election_id == 0:
            if request.active_election_id >= max(record.election_id, 1):
                self._heartbeat_at_s = min(self._now_s, request.heartbeat_at_s)
            return record
        self._check_election(request)
        if isinstance(request, Fence):
            if request.generation != self._generation:  # Flooding can overtake an announcement.
                validate_fence(request, self.settings, self._now_s)
            record.check_fence(request, self.settings, self._now_s)
            # A stopped clock makes an old announcement seem recent. But a router without circuits
            # may never have a neighbour, and it is a member while it runs.
            is_linked = self.config.router in self.config.network.topology.linked_routers
            has_current_clock = self.synchronizer.has_adjacency or not is_linked
            is_recent = self._now_s < request.announce_until_s and has_current_clock
            if request.generation and request.generation != self._generation and is_recent:
                self._announce_generation(request.generation)
            if request.generation != self._generation:
                detail = f"generation is {request.generation}; expected {self._generation}"
                raise RefusalError(Refusal.FENCED, detail)
            self._drains.record_fence()
            record = self._record.apply_fence(request)
            return record.end_quarantine() if self._is_resumption(request) else record
        if self._generation and self._generation.generation_id != record.generation_ids[0]:
            raise RefusalError(Refusal.FENCED, f"no fence has named {self._generation}")
        if request.boot_nonce != self._boot_nonce:
            raise RefusalError(
                Refusal.BOOT_NONCE,
                f"boot nonce is {request.boot_nonce}; expected {self._boot_nonce}",
            )
        validate_plan(request, self.config, self.settings, record.plan)
        is_retry = request.version == record.version
        if is_retry and compute_digest(request) == compute_digest(record.plan):
            return record
        record = record.apply_plan(request, self.settings, self._now_s)
        self._safe_allowance_report.check_plan(request, self.config)
        topology = self.config.network.topology
        self._drains.accept_plan(request, topology, self.get_operational_state)
        return record

    def _announce_generation(self, generation: Generation) -> None:
        validate_announcement(generation, self.config.network, self._now_s)
        generation = remove_foreign_routers(generation, self.config.network)
        self.receive_advertisements([generation], self._now_s)

    def _is_resumption(self, request: RouterRequest) -> bool:
        is_requested = isinstance(request, Fence) and request.resumed_boot_nonce == self._boot_nonce
        return is_requested and self._recovery.is_resumable(self._now_s)

    def _check_recipient(self, request: RouterRequest) -> None:
        recipient = request.deployment_id, request.slice_index, request.headend
        expected = self.config.deployment_id, self.config.slice_index, self.config.router
        if recipient != expected:
            raise RefusalError(
                Refusal.FOREIGN, f"(deployment, slice, headend) is {recipient}; expected {expected}"
            )

    def _check_election(self, request: RouterRequest) -> None:
        election_id = self._record.election_id
        if isinstance(request, Fence) and request.election_id > election_id:
            name, value = "previous_election_id", request.previous_election_id
        else:
            name, value = "election_id", request.election_id
        if value != election_id:
            raise RefusalError(Refusal.FENCED, f"{name} is {value}; expected {election_id}")

    def _log_plan(self, plan: Plan) -> None:
        self._log(
            events.PlanAccepted(
                self._now_s,
                plan.slice_index,
                plan.election_id,
                plan.version,
                plan.cycle,
                plan.bridge_at_s,
                plan.safe_at_s,
                compute_digest(plan),
                plan.routing.policies.paths_digest,
                plan.routing.policies.digest,
                plan.deployment_id,
            )
        )

    def _refuse_request(self, request: RouterRequest, refusal: Refusal, detail: str) -> RouterReply:
        reply = replace(self._build_reply(request), refusal=refusal, detail=detail, routing=None)
        # A controller sends no plan to a router that cannot store its fence.
        if isinstance(request, Plan) or refusal is Refusal.STORE_FAILED:
            self._log(
                events.PlanRefused(self._now_s, reply.election_id, reply.version, refusal, detail)
            )
        return reply

    def _build_reply(self, request: RouterRequest) -> RouterReply:
        status = self.get_status()
        if isinstance(request, Plan):
            return RouterReply(request.election_id, request.version, status)
        return RouterReply(
            request.election_id,
            0,
            status,
            request_id=request.request_id,
            routing=self._find_renewable_routing() if request.election_id else None,
            safe_allowance=self._safe_allowance_report.report_allowance(request, self.config),
        )

    def _find_renewable_routing(self) -> Routing | None:
        """A restored plan may be stale, and a frozen slice would renew it."""
        if (plan := self._record.plan) is None or self._record.is_plan_copied:
            return None
        if routing := self.forwarding.find_plan_routing():
            return routing
        # Its deployment is unloaded, so only its paths still apply.
        arc = self.config.safe_routing.allowance.arc
        return Routing(plan.routing.policies, Allowance(arc, np.zeros(len(arc))))
