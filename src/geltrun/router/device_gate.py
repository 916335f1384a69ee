"""Holds a router's output until its device has the state that the output reports. No I/O.

Other nodes reuse capacity on the strength of a reply, a status, a share message, a response to a
synchronization or one of the router's own advertisements. Each is released only once the device has
a state that is at least as new. To them, a slow device therefore looks like a slow network, and the
protocols' proofs apply unchanged. Other routers' advertisements are forwarded at once.

A device that fails keeps its last state, and so does the router's part of the network. But some
proofs also assume that a router follows link state within ``MAX_HOLD_TIME_S`` or is cut off. So a
router whose device lacks such a change for ``MAX_LAG_S`` *withdraws*: it closes its streams, and
its neighbours block its links. It returns once the device has caught up.
"""

import math
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass, field, replace

import numpy as np

from geltrun.model.device import DesiredState
from geltrun.model.messages import Advertisement, GrantReset, LinkAdvertisement
from geltrun.model.plan import NO_POLICIES, PolicyTable
from geltrun.router.bundles import find_partial_failures
from geltrun.router.liveness import HOLD_TIME_S, MAX_HOLD_TIME_S
from geltrun.router.shares.timing import FLOODING_BOUND_S
from geltrun.router.synchronization import Synchronizer

MAX_LAG_S = MAX_HOLD_TIME_S - HOLD_TIME_S - FLOODING_BOUND_S
# A restarted router admits nothing until it has synchronized, and little until it has its grants.
# For up to this long it leaves its device as it is, within what its last process has acknowledged.
MAX_START_DELAY_S = 2.0
FIRST_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 0.05, 1.0
MAX_HELD_COUNT = 4096  # of one batch; the oldest are lost, as any message can be

Action = Callable[[], object]


@dataclass
class _Batch:
    """The changes that one call of the driver applies, and the output that waits for them."""

    changed_at_s: float  # the first
    withdraw_at_s: float = math.inf
    advertisements: dict[Hashable, Advertisement] | None = None  # all of the router's own
    actions: dict[Hashable, Action] = field(default_factory=dict)

    def add_action(self, key: Hashable, action: Action) -> None:
        self.actions.pop(key, None)
        self.actions[key] = action
        if len(self.actions) > MAX_HELD_COUNT:
            del self.actions[next(iter(self.actions))]


class DeviceGate:
    """After each input, call ``set_desired``, then ``hold_action``, then ``take_state``."""

    def __init__(self, synchronizer: Synchronizer, router: int, now_s: float) -> None:
        self._synchronizer, self._router, self._now_s = synchronizer, router, now_s
        synchronizer.filter_advertisements = self.filter_advertisements
        self.installed: DesiredState | None = None  # the last one that the driver has confirmed
        self.error = ""  # of the last call
        self._desired: DesiredState | None = None
        self._admits_traffic = False
        self._applying: tuple[_Batch, DesiredState] | None = None
        # The previous process may have been down for the neighbours' hold time.
        self._waiting: _Batch | None = _Batch(now_s, now_s + MAX_LAG_S - HOLD_TIME_S)
        self._start_by_s = now_s + MAX_START_DELAY_S
        self._retry_at_s, self._retry_delay_s = -math.inf, FIRST_RETRY_DELAY_S
        self._database_version = -1
        self._published: dict[Hashable, Advertisement] = {}
        self._withheld_keys: set[Hashable] = set()  # omitted from an update

    def set_desired(
        self, state: DesiredState, admits_traffic: bool, is_on_floor: bool, now_s: float
    ) -> None:
        if not (self._synchronizer.is_starting or (admits_traffic and is_on_floor)):
            self._start_by_s = -math.inf
        previous, self._desired, self._now_s = self._desired, state, now_s
        has_stopped, self._admits_traffic = self._admits_traffic > admits_traffic, admits_traffic
        if previous and state is not previous:
            self._request_apply(now_s, has_stopped or _has_topology_change(previous, state))
        if (database := self._synchronizer.database).version != self._database_version:
            self._database_version = database.version
            own = {key: e for key, e in database.advertisements.items() if self._is_own(e)}
            if batches := self._list_batches():
                batches[-1].advertisements = own
                if self._has_only_member_failures(own.get(self._router)):
                    self._publish_advertisements(
                        self._published | {self._router: own[self._router]}
                    )
            else:
                self._publish_advertisements(own)

    def hold_action(self, key: Hashable, action: Action) -> None:
        """Call it once the device has the desired state. It replaces a held one of ``key``."""
        if batches := self._list_batches():
            batches[-1].add_action(key, action)
        else:
            action()

    def require_device_for_response(self) -> bool:
        """Return whether a response must be held, and if so program the device without delay.

        That of a synchronized router makes a neighbour accept its traffic. Any must name the
        router's failed links, since no other router may know them after a joint restart.
        """
        if self._synchronizer.is_synchronized:
            return True
        own = self._synchronizer.database.get_link_advertisement(self._router)
        if (own.down_links or own.unverified_links) and self._published.get(own.key) != own:
            self._start_by_s = -math.inf
            return True
        return False

    def take_state(self, now_s: float) -> DesiredState | None:
        """Return the state to apply now, if any. Each needs one ``finish_apply``."""
        if self._applying or not (self._waiting and self._desired) or now_s < self._get_due_time():
            return None
        self._applying, self._waiting = (self._waiting, self._desired), None
        self._start_by_s = -math.inf
        return self._desired

    def finish_apply(self, error: str, now_s: float) -> None:
        """``error`` is empty if the device has the state."""
        assert self._applying, "take_state has returned a state"
        (batch, state), self._applying, self.error = self._applying, None, error
        if not error:
            self.installed, self._retry_delay_s = state, FIRST_RETRY_DELAY_S
            if batch.advertisements is not None:
                self._publish_advertisements(batch.advertisements)
            for action in batch.actions.values():
                action()
            return
        if later := self._waiting:
            batch.withdraw_at_s = min(batch.withdraw_at_s, later.withdraw_at_s)
            if later.advertisements is not None:
                batch.advertisements = later.advertisements
            for key, action in later.actions.items():
                batch.add_action(key, action)
        self._waiting, self._retry_at_s = batch, now_s + self._retry_delay_s
        self._retry_delay_s = min(2 * self._retry_delay_s, MAX_RETRY_DELAY_S)

    def record_state_loss(self, now_s: float) -> None:
        """The device may have lost its blocked links too."""
        self._start_by_s = -math.inf
        self._request_apply(now_s, is_topology_change=True)

    def record_clock_step(self, step_s: float, now_s: float) -> None:
        """A device may time the expiry by a clock of its own, so it needs the state again."""
        self._start_by_s += step_s
        self._retry_at_s += step_s
        for batch in self._list_batches():
            batch.changed_at_s += step_s
            batch.withdraw_at_s += step_s
        self._request_apply(now_s, is_topology_change=False)

    def get_installed_policies(self, now_s: float) -> PolicyTable:
        """Once they have expired, their rate limits are 0."""
        if not (state := self.installed):
            return NO_POLICIES
        if now_s < state.expires_at_s:
            return state.policies
        limit_gbps = np.zeros_like(state.policies.rate_limit_gbps)
        return replace(state.policies, rate_limit_gbps=limit_gbps)

    def compute_lag(self, now_s: float) -> float:
        """Return the age of the oldest change that the device lacks; 0 if there is none."""
        return max((now_s - batch.changed_at_s for batch in self._list_batches()), default=0.0)

    @property
    def is_current(self) -> bool:
        return not self._list_batches()

    @property
    def is_start_delayed(self) -> bool:
        return self._start_by_s > -math.inf

    @property
    def is_withdrawn(self) -> bool:
        return any(self._now_s >= batch.withdraw_at_s for batch in self._list_batches())

    def get_next_deadline(self) -> float:
        times_s = [each.withdraw_at_s for each in self._list_batches()]
        due_at_s = self._get_due_time() if self._waiting and not self._applying else math.inf
        return min([due_at_s, *(each for each in times_s if each > self._now_s)])

    def filter_advertisements(self, entries: Iterable[Advertisement]) -> Iterator[Advertisement]:
        """Replace each of the router's own by the last version that it may publish, if any."""
        for entry in entries:
            if not self._is_own(entry) or self._published.get(entry.key) == entry:
                yield entry
            else:
                self._withheld_keys.add(entry.key)
                if published := self._published.get(entry.key):
                    yield published

    def _has_only_member_failures(self, entry: Advertisement | None) -> bool:
        """Such news frees no capacity, and the headends have one second to act on it."""
        database = self._synchronizer.database
        published = self._published.get(self._router, LinkAdvertisement(self._router, 0, ()))
        if not (isinstance(entry, LinkAdvertisement) and isinstance(published, LinkAdvertisement)):
            return False
        failed_links = find_partial_failures(database.topology, entry.down_links)
        links = tuple(sorted(failed_links.union(published.down_links)))
        is_same = entry == replace(published, sequence=entry.sequence, down_links=links)
        return is_same and links != published.down_links

    def _publish_advertisements(self, own: dict[Hashable, Advertisement]) -> None:
        previous, self._published = self._published, own
        if keys := [k for k in own if k in self._withheld_keys and own[k] != previous.get(k)]:
            self._synchronizer.flooder.repeat_advertisements([own[key] for key in keys])
            latest = self._synchronizer.database.advertisements
            self._withheld_keys -= {key for key in keys if latest.get(key) == own[key]}

    def _request_apply(self, now_s: float, is_topology_change: bool) -> None:
        batch = self._waiting = self._waiting or _Batch(now_s)
        if is_topology_change:
            batch.withdraw_at_s = min(batch.withdraw_at_s, now_s + MAX_LAG_S)

    def _get_due_time(self) -> float:
        return max(self._start_by_s, self._retry_at_s)

    def _list_batches(self) -> list[_Batch]:
        """Return them oldest first."""
        return list(filter(None, [self._applying and self._applying[0], self._waiting]))

    def _is_own(self, advertisement: Advertisement) -> bool:
        """A reset only withdraws acknowledgments, so it need not wait."""
        is_reset = isinstance(advertisement, GrantReset)
        return getattr(advertisement, "origin", None) == self._router and not is_reset


def _has_topology_change(previous: DesiredState, state: DesiredState) -> bool:
    """Headends use an undrained member at once, so its return counts too."""
    links = previous.down_links, previous.blocked_links
    return (
        previous.config is not state.config
        or links != (state.down_links, state.blocked_links)
        or not previous.drained_links <= state.drained_links
    )
