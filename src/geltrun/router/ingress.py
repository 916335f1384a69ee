"""Whether a router attracts its site's traffic, as a real one does by announcing routes. No I/O."""

from geltrun.model.ingress import IngressState, find_routers_with_exit
from geltrun.model.link_state import LinkState, LinkStateDatabase
from geltrun.model.plan import Plan
from geltrun.model.topology import Topology


class IngressAnnouncement:
    def __init__(self, router: int, database: LinkStateDatabase) -> None:
        self._router, self._database = router, database
        self._link_state: LinkState | None = None  # that ``_has_exit`` was computed from
        self._has_exit = self._has_admitted = self._has_allowance = False
        # Of the last plan in service, and of the last one that may have been computed for a drain.
        self._serving_version = self._drained_version = -1

    def compute_state(
        self, admits_traffic: bool, is_empty: bool, plan: Plan | None
    ) -> IngressState:
        """``is_empty`` means that the router may use neither a plan nor its safe plan.

        Once it has admitted traffic, a resynchronization ends sooner than the traffic could move.
        So does a rollout's first phase, which can withhold all of the allowance of ``plan``.
        That is None in the modes without allowances. After a drain, the router waits for a plan
        that has room for its traffic again.
        """
        self._has_admitted |= admits_traffic
        is_granted = self._has_allowance or not plan or bool(plan.routing.allowance.fraction.any())
        self._has_allowance = is_granted and not is_empty
        has_policies = self._has_admitted and self._has_allowance
        topology, link_state = self._database.topology, self._database.link_state
        version = plan.version if plan else 0
        if self._router in link_state.withdrawn_routers:
            self._drained_version = version if plan and version != self._serving_version else -1
            return IngressState.DRAINED
        if not topology.has_routers:  # No sibling could take its traffic.
            return IngressState.READY
        is_frozen = plan is not None and plan.slice_index in self._database.intent.frozen_slices
        if version == self._drained_version and not is_frozen:
            return IngressState.UNREADY
        self._serving_version = version
        if has_policies and link_state is not self._link_state:
            self._link_state = link_state
            unusable_links = link_state.down_links | link_state.drained_links
            site = topology.router_site.item(self._router)
            self._has_exit = self._router in find_routers_with_exit(
                topology, site, unusable_links, link_state.withdrawn_routers
            )
        return IngressState.READY if has_policies and self._has_exit else IngressState.UNREADY


class SiblingMoves:
    """Predicts the rise of a router's traffic when its siblings leave service.

    Link state shows that before the traffic moves, and the router's meter only afterwards.
    """

    def __init__(self, topology: Topology, router: int) -> None:
        self.topology = topology
        self._sibling_links = topology.find_sibling_links(router)
        self._ingress_count = 0  # by the last link state
        self._expected_count = 0  # the least since the traffic was last metered

    def record_link_state(self, link_state: LinkState) -> float:
        """Return the factor by which the traffic will rise; 1 if it will not."""
        self._ingress_count = 1 + sum(
            sibling not in link_state.withdrawn_routers and not links <= link_state.down_links
            for sibling, links in self._sibling_links.items()
        )
        factor = max(self._expected_count / self._ingress_count, 1.0)
        self._expected_count = min(self._expected_count, self._ingress_count)
        return factor

    def record_metering(self) -> None:
        self._expected_count = self._ingress_count
