"""The first record of a log segment: the state that earlier segments established.

Routers log only changes, so deleting old segments would otherwise lose a drain that is in force.
"""

import msgspec

from geltrun.model.deployment import RouterConfig
from geltrun.model.events import (
    ConditionsApplied,
    DriverStarted,
    DriverStatusChanged,
    Event,
    ForwardingChanged,
    GrantsChanged,
    IngressChanged,
    IntentChanged,
    LeadershipChanged,
    LeaseStateRetained,
    LinkLoadChanged,
    LinkStatusChanged,
    MigrationStepApplied,
    OfferedRatesChanged,
    QuarantineChanged,
    RouterStarted,
    SharesChanged,
)
from geltrun.model.plan import ForwardingKind

StateEvent = (
    ConditionsApplied
    | DriverStarted
    | DriverStatusChanged
    | GrantsChanged
    | IngressChanged
    | IntentChanged
    | LeadershipChanged
    | LeaseStateRetained
    | LinkLoadChanged
    | LinkStatusChanged
    | MigrationStepApplied
    | OfferedRatesChanged
    | QuarantineChanged
    | SharesChanged
)


class Checkpoint(msgspec.Struct, frozen=True):
    time_s: float
    events: tuple[StateEvent, ...]
    previous_s: float | None = None  # the time of the checkpoint before, if this process wrote one

    def list_events(self) -> list[StateEvent]:
        return [msgspec.structs.replace(event, time_s=self.time_s) for event in self.events]


class LoggedState:
    def __init__(self) -> None:
        self._events: dict[type | int, StateEvent] = {}  # a link's status is keyed by the link
        self._checkpoint_s: float | None = None

    def record_event(self, event: Event) -> None:
        if isinstance(event, LinkStatusChanged):
            self._events[event.link] = event
        elif isinstance(event, StateEvent):
            self._events[type(event)] = event
        elif isinstance(event, ForwardingChanged) and event.kind is not ForwardingKind.REPAIR:
            self.record_event(LeaseStateRetained(event.time_s, event.kind))
        elif isinstance(event, RouterStarted):
            self.record_event(IntentChanged(event.time_s, (), (), ()))

    def record_config(self, config: RouterConfig) -> None:
        """A starting router logs no event for its deployments, nor for the links that are up."""
        other_id = config.other.deployment_id if config.other else ""
        self.record_event(MigrationStepApplied(0.0, config.deployment_id, other_id))
        for link in config.network.topology.find_router_links(config.router):
            self.record_event(LinkStatusChanged(0.0, link, is_up=True))

    def list_events(self, time_s: float) -> list[StateEvent]:
        return Checkpoint(time_s, tuple(self._events.values())).list_events()

    def build_checkpoint(self, time_s: float) -> Checkpoint:
        previous_s, self._checkpoint_s = self._checkpoint_s, time_s
        return Checkpoint(time_s, tuple(self._events.values()), previous_s)
