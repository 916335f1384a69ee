"""The order of a router's work, which every adapter drives. No I/O.

A request passes through these stages, and at most one is being written::

    queued --> being written --> awaiting witnesses --> awaiting the device --> replied

The adapter takes each ``now_s`` from ``observe_clock``. It calls ``advance`` after each input to
the sequencer or its router, and at ``get_next_deadline()``, and acts on the ``Output``.

Share work has the lowest priority. A share message waits in an inbox, where a newer one replaces
it.
"""

import math
from collections.abc import Callable, Hashable
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from geltrun.model.arrays import FloatArray
from geltrun.model.clock import NodeClock
from geltrun.model.device import DesiredState
from geltrun.model.errors import RunError
from geltrun.model.flows import TrafficReading
from geltrun.model.messages import (
    Fence,
    RouterReply,
    RouterRequest,
    RouterStatus,
    StepReport,
    is_status_poll,
)
from geltrun.model.shares import Envelope, MemberReport, SavedShares, ShareMessage
from geltrun.router.bundles import find_partial_failures
from geltrun.router.core import PendingWrite, Router
from geltrun.router.device_gate import Action, DeviceGate
from geltrun.router.pauses import PauseDetector
from geltrun.router.shares.agent import ShareAgent
from geltrun.router.status_pacing import StatusPacer
from geltrun.router.steps import StepDetector
from geltrun.router.witnesses import CONFIRMATION_TIMEOUT_S
from geltrun.te.shares.jobs import BidJob, BidResult

MAX_QUEUED_REQUESTS = 16
# An overloaded router waits this long for its witnesses before it asks all neighbours, which
# multiplies the messages per plan.
OVERLOADED_INTERVAL_S = 2.0
# Loans that expire within this time share a refit. It grows with the overload ratio.
OVERLOADED_EXPIRY_BATCH_S = 0.1

SendReply = Callable[[RouterReply], None]


class QueueFullError(RunError):
    """The router did not accept a request. The caller may retry."""


@dataclass(slots=True)
class Output:
    record: bytes | None  # to save; the adapter then calls ``finish_write``
    status: RouterStatus | None  # if it has changed
    pushes_status: bool  # to the watchers
    envelopes: list[Envelope]  # to send
    bid_job: BidJob | None  # to solve; the adapter then calls ``receive_bid``
    state: DesiredState | None = None  # to apply; the adapter then calls ``gate.finish_apply``


class Sequencer:
    def __init__(
        self,
        router: Router,
        clock: NodeClock,
        has_share_agent: bool = True,
        has_gate: bool = False,
        saved_shares: SavedShares | None = None,
    ) -> None:
        """Without a share agent, the adapter sets the router's shares.

        Without a gate, it applies ``get_desired_state()`` at once, before it sends any output.
        With one, it saves ``saved_shares`` for the next process before it sends any.
        """
        self._router = router
        self._synchronizer = router.synchronizer
        self._clock, clock.peers = clock, router.synchronizer.clocks
        self._pause_detector = PauseDetector()
        self._requests: dict[SendReply, RouterRequest] = {}  # oldest first
        self._start_at_s = math.inf  # of the oldest, if it waits for the rate of announcements
        self._write: tuple[PendingWrite, SendReply | None] | None = None
        self._pushed_state: object = None  # of the last pushed status
        self._pushed_report: StepReport | None = None
        self._status_pacer = StatusPacer(router.synchronizer.database)
        self._has_share_agent = has_share_agent
        self.share_agent: ShareAgent | None = None  # None while the router starts
        self.saved_shares = self._previous_shares = saved_shares
        self._reading_gbps: FloatArray | None = None
        self.steps = StepDetector(router.settings)
        self._share_inbox: dict[object, ShareMessage] = {}
        self.is_overloaded = self.has_overloaded_neighbour = False  # set by the adapter
        self.needs_advance = False  # an input awaits ``advance``; the adapter may set it too
        self._desired_state: DesiredState | None = None
        self.gate: DeviceGate | None = None
        if has_gate:
            self.gate = DeviceGate(router.synchronizer, router.config.router, clock.read_time())
        self._unheld_actions: list[tuple[Hashable, Action]] = []  # until the next ``advance``
        self._released_statuses: list[tuple[RouterStatus, bool]] = []  # with whether to push it
        self._released_envelopes: list[Envelope] = []
        self._advance_shares(clock.read_time())

    def observe_clock(self, cpu_s: float) -> float:
        """Return the node clock, after any correction. ``cpu_s`` is this thread's CPU time."""
        self._advance_shares(now_s := self.poll_clock(cpu_s))
        return now_s

    def poll_clock(self, cpu_s: float) -> float:
        """Replace ``observe_clock`` where no input follows. It can set ``needs_advance``."""
        clock, synchronizer = self._clock, self._synchronizer
        synchronizer.compare_wall_clock(clock.read_wall_offset(), clock.read_time())
        if (
            synchronizer.clocks.is_provisional
            or synchronizer.clocks.get_announcement_time() < math.inf
        ):
            self.needs_advance = True
        if step_s := synchronizer.clocks.correction_s:
            self.needs_advance = True
            clock.correct_offset(step_s)
            self._router.record_clock_step(step_s, clock.read_time())
            if self.gate:
                self.gate.record_clock_step(step_s, clock.read_time())
        now_s = clock.read_time()
        is_pause = self._pause_detector.detect_pause(clock.read_boot_clock(), cpu_s)
        if is_pause and now_s > self._router.settings.epoch_s:
            self.needs_advance = True
            self._router.record_pause(now_s)
        return now_s

    def submit_request(self, request: RouterRequest, send_reply: SendReply) -> None:
        """``advance`` later calls ``send_reply``, which must be a new object for each request."""
        if len(self._requests) >= MAX_QUEUED_REQUESTS:
            raise QueueFullError(f"{MAX_QUEUED_REQUESTS} requests are already queued")
        self._requests[send_reply] = request

    def cancel_request(self, send_reply: SendReply) -> None:
        """Discard the request if it is still queued. A write is never interrupted."""
        self._requests.pop(send_reply, None)

    def call_when_applied(self, key: Hashable, action: Action) -> None:
        """Call ``action`` once the device has the router's present state; see ``hold_action``."""
        if self.gate:
            self._unheld_actions.append((key, action))
        else:
            action()

    def release_response(self, neighbour: int, send_response: Action) -> None:
        if self.gate and self.gate.require_device_for_response():
            self.call_when_applied(("response", neighbour), send_response)
        else:
            send_response()

    def get_desired_state(self) -> DesiredState:
        """Return the same object until a part of it changes."""
        router, synchronizer, last = self._router, self._synchronizer, self._desired_state
        down_links = last.down_links if last else frozenset()
        if synchronizer.is_synchronized:
            down_links = synchronizer.database.link_state.down_links
        config, policies, share = router.forwarding_config, router.policies, router.policer_share
        values: dict[str, Any] = {
            "config": config,
            "policies": policies,
            "expires_at_s": router.forwarding.expires_at_s,
            "blocked_links": synchronizer.blocked_links,
            "down_links": down_links,
            "ingress_state": router.ingress_state,
            "drained_links": self._find_drained_members(),
        }
        if not last:
            last = DesiredState(policer_share=share, **values)
        changes = {  # Comparing a set with itself would visit all of its links.
            name: value
            for name, value in values.items()
            if value is not (previous := getattr(last, name)) and value != previous
        }
        if changes or last.policer_share is not share:
            last = replace(last, policer_share=share, **changes)
        self._desired_state = last
        return last

    def _find_drained_members(self) -> frozenset[int]:
        """A drain is enforced only once the headends fit into the other members of its bundle."""
        if not (links := self._router.forwarding.get_enforced_links()):
            return links
        own_links = links & frozenset().union(*self._synchronizer.bundles.values())
        return frozenset(find_partial_failures(self._synchronizer.database.topology, own_links))

    def request_status(self) -> None:
        """Push the status even if it has not changed, because a watcher has connected."""
        self._status_pacer.reset_status()
        self._pushed_state = None

    def receive_share_message(self, message: ShareMessage) -> None:
        if self.share_agent:
            self._share_inbox.pop(key := (message.sender, type(message)), None)
            self._share_inbox[key] = message

    def receive_bid(self, result: BidResult | None, now_s: float) -> None:
        if self.share_agent:
            self.share_agent.receive_bid(result, now_s)

    def get_relay_rank(self) -> int | None:
        return self.share_agent.get_relay_rank() if self.share_agent else None

    def receive_reading(self, reading_gbps: FloatArray, now_s: float) -> None:
        self._reading_gbps = reading_gbps
        self.steps.record_reading(reading_gbps)
        if self.share_agent:
            self.share_agent.record_reading(reading_gbps, now_s)

    def receive_short_reading(self, reading: TrafficReading, now_s: float) -> None:
        self.steps.record_short_reading(reading)
        if self._router.config.sibling_fractions and not reading.is_cached:
            self.steps.check_plan(self._router.forwarding.get_leased_plan())
        if self.share_agent:
            self.share_agent.record_short_reading(reading.rate_gbps, now_s)

    def finish_write(self, is_durable: bool, now_s: float) -> bool:
        """Return whether the adapter must sync the event log after the next ``advance``."""
        assert self._write, "advance has returned a record"
        (pending, send_reply), self._write = self._write, None
        self._router.finish_write(pending, is_durable, now_s)
        if send_reply:
            reply = self._router.finish_request(pending, is_durable, now_s)
            self._hold_reply(reply, send_reply, now_s)
        return not pending.is_witness_only

    def advance(self, now_s: float, defers_shares: bool = False) -> Output:
        """With ``defers_shares``, only what safety needs is done for the shares."""
        self.needs_advance = False
        self._router.advance(now_s)
        record, self._start_at_s = None, math.inf
        if self._write is None:
            self._write = self._begin_write(now_s)
            record = self._write[0].record if self._write else None
        self._answer_polls(now_s)
        self._synchronizer.witnesses.release_replies(self._synchronizer.up_neighbours, now_s)
        self._advance_shares(now_s)
        envelopes: list[Envelope] = []
        if (agent := self.share_agent) and not defers_shares and now_s >= self.get_share_deadline():
            for message in self._share_inbox.values():
                agent.receive_message(message, now_s)
            self._share_inbox = {}
            agent.is_overloaded = self.is_overloaded
            agent.has_overloaded_neighbour = self.has_overloaded_neighbour
            envelopes = agent.run_protocol(now_s)
            self._router.set_shares(agent.shares, now_s)
        self._router.forwarding.refit_policies(now_s)
        if self._status_pacer.is_due(now_s):
            self.request_status()
        status, job = self._take_status(), agent.take_bid_job() if agent else None
        is_pushed = status and self._status_pacer.decide_push(status, self._router.config, now_s)
        output = Output(record, status, bool(is_pushed), envelopes, job)
        return self._pass_gate(self.gate, output, now_s) if self.gate else output

    def get_next_deadline(self) -> float:
        if self._synchronizer.clocks.correction_s:
            return -math.inf
        deadlines_s = [
            self._router.get_next_deadline(),
            self._synchronizer.witnesses.get_next_deadline(),
        ]
        deadlines_s += self._status_pacer.due_at_s, self._start_at_s
        if self.gate:
            deadlines_s.append(-math.inf if self._unheld_actions else self.gate.get_next_deadline())
        if self.share_agent:
            deadlines_s += self.share_agent.get_safety_deadline(), self.get_share_deadline()
        return min(deadlines_s)

    def get_share_deadline(self) -> float:
        """Return when the work that ``defers_shares`` omits is next due."""
        if not self.share_agent:
            return math.inf
        return -math.inf if self._share_inbox else self.share_agent.get_protocol_deadline()

    def _pass_gate(self, gate: DeviceGate, output: Output, now_s: float) -> Output:
        """Hold the status and the envelopes of ``output``, and return those that are released."""
        is_on_floor = False
        if agent := self.share_agent:
            self.saved_shares = agent.build_saved_shares()
            is_on_floor = gate.is_start_delayed and agent.awaits_first_grants
            if is_on_floor and any(agent.shares.granted_units):
                # Its saved shares lack only the loans, for which no other router should wait.
                messages = (message for _, message in output.envelopes)
                is_on_floor = not self._unheld_actions and all(map(_only_requests_grants, messages))
        gate.set_desired(self.get_desired_state(), self._router.admits_traffic, is_on_floor, now_s)
        statuses, envelopes = self._released_statuses, self._released_envelopes
        actions, self._unheld_actions = self._unheld_actions, []
        if output.status:
            action = partial(statuses.append, (output.status, output.pushes_status))
            actions.append((("status", output.pushes_status), action))
        for envelope in output.envelopes:
            receiver, message = envelope
            if _only_requests_grants(message):
                envelopes.append(envelope)
            else:  # A receiver also keeps only the newest message of each type.
                actions.append(((receiver, type(message)), partial(envelopes.append, envelope)))
        for each in actions:
            gate.hold_action(*each)
        output = replace(
            output,
            status=replace(statuses[-1][0], clock_s=now_s) if statuses else None,
            pushes_status=any(is_pushed for _, is_pushed in statuses),
            envelopes=envelopes.copy(),
            state=gate.take_state(now_s),
        )
        statuses.clear()
        envelopes.clear()
        return output

    def _compute_expiry_batch(self) -> float:
        """It must grow faster than the delay of the router's timers, or it batches nothing."""
        interval_s = OVERLOADED_EXPIRY_BATCH_S * self._synchronizer.flooder.overload_ratio**2
        return min(interval_s, OVERLOADED_INTERVAL_S) * self.is_overloaded

    def _start_share_agent(self, now_s: float) -> None:
        inputs, is_first_start = self._router.get_share_inputs(), self._router.is_first_start
        lead_s = self._router.forwarding.limits.expiry_lead_s
        saved_shares, self._previous_shares = self._previous_shares, None
        self.share_agent = ShareAgent(
            inputs, self._router.settings, now_s, is_first_start, lead_s, saved_shares
        )
        if self._reading_gbps is not None:
            self.share_agent.record_reading(self._reading_gbps, now_s)

    def _advance_shares(self, now_s: float) -> None:
        """This also precedes every input, so that none makes the router use an expired grant."""
        if self._has_share_agent and self._synchronizer.is_starting:
            self.share_agent, self._share_inbox = None, {}
            self._router.clear_shares()
        elif self._has_share_agent and not self.share_agent:
            self._start_share_agent(now_s)
        if agent := self.share_agent:
            if agent.advertisements:
                self._router.receive_advertisements(agent.advertisements, now_s)
            agent.set_expiry_batch(self._compute_expiry_batch())
            agent.update_inputs(self._router.get_share_inputs(), now_s)
            self._router.set_shares(agent.shares, now_s)

    def _begin_write(self, now_s: float) -> tuple[PendingWrite, SendReply | None] | None:
        """Process the queue up to the first request that needs a write."""
        if pending := self._router.begin_unsolicited_write():
            return pending, None
        while self._requests and self._synchronizer.is_synchronized:
            send_reply, request = next(iter(self._requests.items()))
            is_revoking = isinstance(request, Fence) and request.next_generation_id
            if is_revoking and not self._synchronizer.has_joined:
                break  # The routers behind the links that it holds down only seem disconnected.
            if (start_at_s := self._router.compute_start_time(request, now_s)) > now_s:
                self._start_at_s = start_at_s
                break
            outcome = self._router.begin_request(self._requests.pop(send_reply), now_s)
            if isinstance(outcome, PendingWrite):
                return outcome, send_reply
            self._hold_reply(outcome, send_reply, now_s)
        return None

    def _answer_polls(self, now_s: float) -> None:
        """They wait for no write, or a slow disk would time the leader's heartbeats out."""
        for send_reply, request in list(self._requests.items()):
            if is_status_poll(request) and self._synchronizer.is_synchronized:
                reply = self._router.begin_request(self._requests.pop(send_reply), now_s)
                assert isinstance(reply, RouterReply), "a poll writes nothing"
                self._hold_reply(reply, send_reply, now_s)

    def _hold_reply(self, reply: RouterReply, send_reply: SendReply, now_s: float) -> None:
        if reply.refusal or not reply.election_id:  # It acknowledges nothing.
            if self.gate:
                entries = tuple(self.gate.filter_advertisements(reply.status.advertisements))
                reply = replace(reply, status=replace(reply.status, advertisements=entries))
            send_reply(reply)
        else:
            timeout_s = OVERLOADED_INTERVAL_S if self.is_overloaded else CONFIRMATION_TIMEOUT_S
            release = partial(self.call_when_applied, send_reply, partial(send_reply, reply))
            self._synchronizer.witnesses.hold_reply(release, timeout_s, now_s)

    def _take_status(self) -> RouterStatus | None:
        if not self._synchronizer.is_synchronized:
            return None
        state, report = self._router.get_watched_state(), self.steps.report
        if state == self._pushed_state and report in (None, self._pushed_report):
            return None
        self._pushed_state, self._pushed_report = state, report
        status = self._router.get_status()
        return replace(status, step_report=report) if report else status


def _only_requests_grants(message: ShareMessage) -> bool:
    """Such a report of a restarted router acknowledges no grant, and confirms no cut."""
    if not isinstance(message, MemberReport) or message.copy or message.cut_id:
        return False
    return bool(message.request and (message.acknowledged_s.to_array() == -math.inf).all())
