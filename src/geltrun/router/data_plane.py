"""A driver whose settings take effect at once, such as the emulator or one for version 0.5.0."""

from collections.abc import Collection

from geltrun.clock import node_clock
from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import RouterConfig
from geltrun.model.device import (
    NO_LIMITS,
    DesiredState,
    Measurements,
    build_idle_measurements,
    build_router_state,
)
from geltrun.model.ingress import IngressState
from geltrun.model.messages import RouterState, RouterStatus
from geltrun.model.plan import NO_POLICIES, Allowance, PolicyTable
from geltrun.node.context import NodeContext
from geltrun.router.bundles import find_partial_failures
from geltrun.router.driver import DataPlaneListener as DataPlaneListener
from geltrun.router.driver import Driver

_NO_LINKS = frozenset[int](), frozenset[int]()


class DataPlane(Driver):
    """A data plane without traffic. A subclass overrides the setters that it supports.

    The router calls ``set_state`` directly and holds no output, so any error ends its process.
    ``DesiredState`` describes the setters' arguments.
    """

    limits = NO_LIMITS
    __state: DesiredState | None = None  # the mangled name cannot clash with a subclass's

    def __init__(self, context: NodeContext, config: RouterConfig) -> None:
        super().__init__(context, config)
        self.policies = NO_POLICIES
        self.down_links: Collection[int] = ()

    async def apply_state(self, state: DesiredState) -> None:
        self.set_state(state, node_clock.read_time())

    async def run(self, listener: DataPlaneListener) -> None:
        """Report to ``listener`` until cancelled."""

    def get_measurements(self, now_s: float) -> Measurements:
        return build_idle_measurements(self.config, self.down_links)

    def set_state(self, state: DesiredState, now_s: float) -> None:
        """Call ``set_policies``, and the setters of the other parts that have changed."""
        last, self.__state = self.__state, state
        if state is last:
            self.set_policies(state.policies, state.expires_at_s, now_s)
            return
        blocked_links, down_links = (last.blocked_links, last.down_links) if last else _NO_LINKS
        if not last or state.config is not last.config:
            self.set_config(state.config, now_s)
            last = None
        if state.blocked_links != blocked_links:
            self.set_down_links(state.blocked_links, now_s)
        self.set_policies(state.policies, state.expires_at_s, now_s)
        if not last or state.ingress_state is not last.ingress_state:
            self.set_ingress_state(state.ingress_state, now_s)
        if not last or state.policer_share is not last.policer_share:
            self.set_policer_share(state.policer_share, now_s)
        if state.down_links != down_links:
            self.set_link_state(state.down_links, now_s)
        if not state.down_links <= down_links:
            failed_links = find_partial_failures(state.config.network.topology, state.down_links)
            self.expedite_repair(failed_links - down_links, now_s)

    def repeat_state(self, now_s: float) -> None:
        """Call ``set_policies`` at a poll, so that a subclass can follow the clock by it."""
        if self.__state:
            self.set_state(self.__state, now_s)

    def set_config(self, config: RouterConfig, now_s: float) -> None:
        self.config = config

    def set_policies(self, policies: PolicyTable, expires_at_s: float, now_s: float) -> None:
        self.policies = policies

    def set_ingress_state(self, state: IngressState, now_s: float) -> None:
        pass

    def set_policer_share(self, policer_share: FloatArray, now_s: float) -> None:
        pass

    def set_down_links(self, own_down_links: Collection[int], now_s: float) -> None:
        """Take ``blocked_links``."""
        self.down_links = own_down_links

    def set_link_state(self, down_links: Collection[int], now_s: float) -> None:
        """Take the links that are down anywhere in the network."""

    def expedite_repair(self, failed_links: Collection[int], now_s: float) -> None:
        """Take links that have just failed anywhere in the network, in bundles that remain up."""

    def read_state(self, status: RouterStatus, allowance: Allowance, now_s: float) -> RouterState:
        """Return the control plane's state together with the policies and the counters."""
        measurements = self.get_measurements(now_s)
        return build_router_state(
            self.config, status, self.policies, allowance, measurements, now_s
        )
