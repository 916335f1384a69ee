"""Link failures, their detection, and the flooding of advertisements over live adjacencies.

An adjacency is a reliable, ordered stream between two running routers that share a live link. It
loses the messages in flight when it breaks, and begins with the whole database.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import Protocol

from geltrun.lab.simulation.scheduler import Action, Scheduler
from geltrun.model.messages import Advertisement, LinkStateUpdate
from geltrun.model.topology import Topology
from geltrun.router.liveness import HOLD_TIME_S
from geltrun.router.liveness import PAUSE_DETECTION_DELAY_S as PAUSE_DETECTION_DELAY_S
from geltrun.router.pauses import MIN_PAUSE_S
from geltrun.router.synchronization import Synchronizer

DETECTION_DELAY_S = 0.03  # three missed BFD packets at 10 ms
HOP_PROCESSING_S = 0.001

# One input of a core. Its argument is the node's clock.
Step = Callable[[float], object]


class LinkStateSpeaker(Protocol):
    """A running router. It calls ``LinkLayer.send_updates`` after each input."""

    synchronizer: Synchronizer

    def read_clock(self) -> float: ...

    def run_step(self, step: Step) -> None:
        """Call ``step`` with the router's clock, as soon as the router is not paused."""

    def set_paused(self, is_paused: bool) -> None: ...

    def set_down_links(self, own_down_links: list[int]) -> None: ...

    def receive_update(self, neighbour: int, update: LinkStateUpdate, is_throttled: bool) -> None:
        """The request of an LSDB synchronization is not throttled."""

    def release_response(self, neighbour: int, send_response: Action) -> None: ...

    def originate_advertisements(self, advertisements: Sequence[Advertisement]) -> None: ...

    def receive_response(
        self, neighbour: int, response: LinkStateUpdate, sent_at_s: float
    ) -> None: ...


class LinkLayer:
    def __init__(self, topology: Topology, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._link_ends = list(
            zip(topology.link_source.tolist(), topology.link_target.tolist(), strict=True)
        )
        # By router, then by neighbour.
        self._links: list[dict[int, list[int]]] = [{} for _ in range(topology.router_count)]
        for link, (source, target) in enumerate(self._link_ends):
            if source != target:
                self._links[source].setdefault(target, []).append(link)
                self._links[target].setdefault(source, []).append(link)
        self._arc_ends = list(
            zip(topology.arc_tail.tolist(), topology.arc_head.tolist(), strict=True)
        )
        delay_s = topology.arc_latency_ms / 1000 + HOP_PROCESSING_S
        self._delay_s = dict(zip(self._arc_ends, delay_s.tolist(), strict=True))
        self.speakers: dict[int, LinkStateSpeaker] = {}
        self._adjacencies: dict[tuple[int, int], object] = {}  # a token that is new per connection
        self._open_synchronizations: dict[
            tuple[int, int], object
        ] = {}  # the token of each one's adjacency
        self.failed_links: set[int] = set()
        self.paused_at_s: dict[int, float] = {}  # by router
        self.detected_at_s: dict[int, float] = {}  # by paused router, until its hold time expires
        self._unresponsive_routers: set[int] = set()
        self.withdrawn_sites: set[int] = set()  # they run, but have closed their streams
        # By router with a device that forwards without streams: when the hold time ends.
        self.held_until_s: dict[int, float] = {}
        self.adjacency_change_count = 0

    def attach_speakers(self, speakers: dict[int, LinkStateSpeaker]) -> None:
        """Start routers, by index. A starting router reads its interfaces without delay."""
        self.speakers |= speakers
        for router in speakers:
            self.held_until_s.pop(router, None)
            self._report_down_links(router)
        for router in speakers:
            self._update_neighbours(router)

    def detach_speaker(self, router: int, keeps_signal: bool = False) -> None:
        if not keeps_signal:
            self.held_until_s.pop(router, None)
        elif router not in self.withdrawn_sites | self._unresponsive_routers:
            self._start_hold_time(router)
        del self.speakers[router]
        self.withdrawn_sites.discard(router)
        self.paused_at_s.pop(router, None)
        self.detected_at_s.pop(router, None)
        self._unresponsive_routers.discard(router)
        self._update_neighbours(router)

    def set_withdrawn(self, router: int, is_withdrawn: bool) -> None:
        if is_withdrawn != (router in self.withdrawn_sites):
            self.withdrawn_sites ^= {router}
            self.held_until_s.pop(router, None)
            if is_withdrawn:
                self._start_hold_time(router)
            self._scheduler.call_later(0.0, partial(self._update_neighbours, router))

    def set_link_failure(self, link: int, is_failed: bool) -> None:
        (self.failed_links.add if is_failed else self.failed_links.discard)(link)
        source, target = self._link_ends[link]
        if source != target:
            self._update_adjacency(source, target)

    def set_paused(self, router: int, is_paused: bool, extra_hold_time_s: float = 0.0) -> None:
        """Pause or resume a running router. Its neighbours notice after their hold time.

        That is longer only while it is the one paused router.
        """

        def expire_hold_times() -> None:
            for each, detected_at_s in list(self.detected_at_s.items()):
                if detected_at_s <= self._scheduler.now_s:
                    del self.detected_at_s[each]
                    self.set_unresponsive(each, True)

        if is_paused == (router in self.paused_at_s):
            return
        speaker, now_s = self.speakers[router], self._scheduler.now_s
        if is_paused:
            at_s = now_s + PAUSE_DETECTION_DELAY_S + extra_hold_time_s * (not self.paused_at_s)
            self.paused_at_s[router] = now_s
            self.detected_at_s = {s: min(each, at_s) for s, each in self.detected_at_s.items()}
            self.detected_at_s[router] = at_s
            self._scheduler.call_at(at_s, expire_hold_times)
        else:
            self.detected_at_s.pop(router, None)
            del self.paused_at_s[router]
            self._scheduler.call_later(0.0, partial(self.set_unresponsive, router, False))
        speaker.set_paused(is_paused)

    def set_unresponsive(self, router: int, is_unresponsive: bool) -> None:
        """The neighbours' hold time for a paused router expires, while its streams stay open."""
        routers = self._unresponsive_routers
        (routers.add if is_unresponsive else routers.discard)(router)
        for neighbour in self._links[router]:
            self._scheduler.call_later(0.0, partial(self._report_down_links, neighbour))

    def find_adjacent_arcs(self) -> list[bool]:
        """Return for each arc whether it has a live link between two running routers."""
        return [arc in self._adjacencies for arc in self._arc_ends]

    def send_updates(self, router: int, speaker: LinkStateSpeaker) -> None:
        """Send the output of ``speaker``'s synchronizer, unless the router has stopped."""
        if self.speakers.get(router) is speaker:
            updates = speaker.synchronizer.take_updates(speaker.read_clock())
            for neighbour, advertisements in updates.items():
                self._send_update(router, neighbour, advertisements)
            for neighbour in speaker.synchronizer.list_awaited_neighbours():
                self._start_synchronization(router, neighbour)

    def _start_hold_time(self, router: int) -> None:
        self.held_until_s[router] = self._scheduler.now_s + HOLD_TIME_S
        self._scheduler.call_later(HOLD_TIME_S, partial(self._update_neighbours, router))

    def _update_neighbours(self, router: int) -> None:
        for neighbour in self._links[router]:
            self._update_adjacency(router, neighbour)

    def _update_adjacency(self, router: int, neighbour: int) -> None:
        self.adjacency_change_count += 1
        is_up = len(self._list_down_links(router, neighbour)) < len(self._links[router][neighbour])
        for sender, receiver in (router, neighbour), (neighbour, router):
            self._scheduler.call_later(DETECTION_DELAY_S, partial(self._report_down_links, sender))
            if not is_up:
                self._adjacencies.pop((sender, receiver), None)
            elif (sender, receiver) not in self._adjacencies:
                self._adjacencies[sender, receiver] = object()
                self.speakers[sender].synchronizer.flooder.reset_backlog(receiver)
                self._open_stream(sender, receiver, self._adjacencies[sender, receiver])

    def _open_stream(self, sender: int, receiver: int, adjacency: object) -> None:
        """Send the whole database. A paused ``sender`` does so when it resumes."""
        if self._adjacencies.get((sender, receiver)) is not adjacency:
            return
        speaker = self.speakers[sender]
        if sender in self.paused_at_s:
            speaker.run_step(lambda _: self._open_stream(sender, receiver, adjacency))
        else:
            (flooder := speaker.synchronizer.flooder).reset_backlog(receiver)
            self._send_update(sender, receiver, flooder.take_backlog(receiver))
            self.send_updates(sender, speaker)

    def _list_down_links(self, router: int, neighbour: int, is_held: bool = False) -> list[int]:
        """With ``is_held``, closed streams count only after the hold time."""
        links, now_s = self._links[router][neighbour], self._scheduler.now_s
        if all(
            (each in self.speakers and each not in self.withdrawn_sites)
            or (is_held and now_s < self.held_until_s.get(each, -math.inf))
            for each in (router, neighbour)
        ):
            return [link for link in links if link in self.failed_links]
        return links

    def _report_down_links(self, router: int) -> None:
        if router in self.speakers:
            down_links = []
            for other, links in self._links[router].items():
                is_unresponsive = other in self._unresponsive_routers
                down_links += (
                    links if is_unresponsive else self._list_down_links(router, other, True)
                )
            self.speakers[router].set_down_links(down_links)

    def _send_update(
        self,
        sender: int,
        receiver: int,
        advertisements: list[Advertisement],
        is_throttled: bool = True,
    ) -> None:
        if (sender, receiver) in self._adjacencies:
            speaker, receive_update = self.speakers[sender], self.speakers[receiver].receive_update
            update = speaker.synchronizer.build_update(
                receiver, speaker.read_clock(), advertisements
            )
            deliver_update = partial(receive_update, sender, update, is_throttled)
            self._transmit_message(sender, receiver, deliver_update)

    def _start_synchronization(self, router: int, neighbour: int) -> None:
        def deliver_request() -> None:
            self.speakers[neighbour].release_response(router, send_response)

        def send_response() -> None:
            if self._adjacencies.get((router, neighbour)) is adjacency:
                speaker = self.speakers[neighbour]
                synchronizer, now_s = speaker.synchronizer, speaker.read_clock()
                response = synchronizer.build_update(
                    router, now_s, synchronizer.flooder.take_backlog(router, True)
                )
                self._transmit_message(neighbour, router, partial(deliver_response, response))

        def deliver_response(response: LinkStateUpdate) -> None:
            del self._open_synchronizations[router, neighbour]
            self.speakers[router].receive_response(neighbour, response, sent_at_s)

        adjacency, sent_at_s = self._adjacencies.get((router, neighbour)), self._scheduler.now_s
        if adjacency and self._open_synchronizations.get((router, neighbour)) is not adjacency:
            self._open_synchronizations[router, neighbour] = adjacency
            backlog = self.speakers[router].synchronizer.flooder.take_backlog(neighbour, True)
            self._send_update(router, neighbour, backlog, is_throttled=False)
            self._transmit_message(router, neighbour, deliver_request)

    def _transmit_message(self, sender: int, receiver: int, deliver_message: Action) -> None:
        def deliver_unless_broken() -> None:
            if self._adjacencies.get((sender, receiver)) is adjacency:
                deliver_message()

        if adjacency := self._adjacencies.get((sender, receiver)):
            self._scheduler.call_later(self._delay_s[sender, receiver], deliver_unless_broken)


class TransitSpeaker:
    """One run of a router whose slice is simulated elsewhere. Here it is only a neighbour."""

    def __init__(
        self, router: int, synchronizer: Synchronizer, link_layer: LinkLayer, scheduler: Scheduler
    ) -> None:
        self.synchronizer = synchronizer
        self._router = router
        self._flooder = synchronizer.flooder
        self._timer_s = math.inf
        self._paused_steps: list[Step] | None = None
        self._link_layer = link_layer
        self._scheduler = scheduler

    def read_clock(self) -> float:
        return self._scheduler.now_s

    def run_step(self, step: Step) -> None:
        if self._paused_steps is None:
            step(self.read_clock())
        else:
            self._paused_steps.append(step)

    def set_paused(self, is_paused: bool) -> None:
        def record_pause(now_s: float) -> None:
            if now_s > paused_at_s + MIN_PAUSE_S:
                self.synchronizer.record_pause()
                self._advance_protocols(now_s)
                self._send_updates()

        steps, paused_at_s = self._paused_steps or [], self.read_clock()
        self._paused_steps = [record_pause] if is_paused else None
        for step in steps:
            self._scheduler.call_later(0.0, partial(self.run_step, step))

    def set_down_links(self, own_down_links: list[int]) -> None:
        self.run_step(lambda _: self.synchronizer.set_failed_links(own_down_links))
        self._request_updates()

    def receive_update(self, neighbour: int, update: LinkStateUpdate, is_throttled: bool) -> None:
        def apply_update(now_s: float) -> None:
            may_send = update.needs_confirmation or not is_throttled
            may_send |= update.is_clock_provisional or self.synchronizer.clocks.is_provisional
            self.synchronizer.record_update(neighbour, update, now_s)
            may_send |= self.synchronizer.is_advance_due
            self.synchronizer.receive_advertisements(neighbour, update, now_s)
            if not is_throttled:
                self._merge_batch(now_s, is_forced=True)
            if may_send or self._flooder.get_merge_deadline() <= now_s:
                self._send_updates()
            elif self._flooder.get_send_deadline() <= now_s:
                self._flush_updates()
            else:  # Most flooded updates are duplicates.
                self._set_timer(self._flooder.get_next_deadline())

        self.run_step(apply_update)

    def receive_response(self, neighbour: int, response: LinkStateUpdate, sent_at_s: float) -> None:
        def apply_response(now_s: float) -> None:
            self.synchronizer.receive_advertisements(neighbour, response, now_s)
            self._merge_batch(now_s, is_forced=True)
            self.synchronizer.record_response(neighbour, response, now_s - sent_at_s, now_s)
            advertisements = self.synchronizer.select_accepted(neighbour, response)
            self.synchronizer.merge_advertisements(advertisements)
            self._send_updates()

        self.run_step(apply_response)

    def release_response(self, neighbour: int, send_response: Action) -> None:
        self.run_step(lambda _: send_response())

    def originate_advertisements(self, advertisements: Sequence[Advertisement]) -> None:
        self.run_step(lambda _: self.synchronizer.merge_advertisements(advertisements))
        self._request_updates()

    def _request_updates(self) -> None:
        self.run_step(lambda _: self._send_updates())

    def _merge_batch(self, now_s: float, is_forced: bool = False) -> None:
        self.synchronizer.merge_advertisements(self._flooder.take_batch(now_s, is_forced))

    def _advance_protocols(self, now_s: float) -> None:
        self._merge_batch(now_s)
        self.synchronizer.advance(now_s)

    def _send_updates(self) -> None:
        self._advance_protocols(self._scheduler.now_s)
        self._flush_updates()

    def _flush_updates(self) -> None:
        if self._link_layer.speakers.get(self._router) is self:
            self._link_layer.send_updates(self._router, self)
            self._set_timer(
                min(self.synchronizer.get_next_deadline(), self._flooder.get_next_deadline())
            )

    def _set_timer(self, deadline_s: float) -> None:
        def fire_timer(now_s: float) -> None:
            if self._timer_s == deadline_s:
                self._timer_s = math.inf
                self._send_updates()

        if deadline_s < self._timer_s:
            self._timer_s = deadline_s
            self._scheduler.call_at(deadline_s, partial(self.run_step, fire_timer))
