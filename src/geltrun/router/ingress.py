"""Whether a router attracts its site's traffic, as a real one does by announcing routes. No I/O."""

from collections.abc import Collection

from geltrun.model.arrays import resize_with_zeros
from geltrun.model.ingress import IngressState, find_routers_with_exit
from geltrun.model.link_state import LinkState, LinkStateDatabase
from geltrun.model.plan import Plan, PolicyTable
from geltrun.model.topology import Topology, add_links


def can_carry_ingress(
    policies: PolicyTable, topology: Topology, unusable_links: Collection[int]
) -> bool:
    """Return whether a plan's ``policies`` were computed for traffic, and have a usable path.

    The controller sets all rate limits of a router that is out of service to 0, since the router's
    allowance has gone to its siblings.
    """
    if policies.is_idle:
        return False
    arc_count = max(topology.arc_count, int(policies.paths.arc.max(initial=0)) + 1)
    capacity_gbps = topology.compute_arc_capacity(topology.select_known_links(unusable_links))
    capacity_gbps = resize_with_zeros(capacity_gbps, arc_count)
    return bool(policies.paths.compute_path_minimum(capacity_gbps).any())


class IngressAnnouncement:
    def __init__(self, router: int, database: LinkStateDatabase) -> None:
        self._router, self._database = router, database
        # ``_can_forward`` was computed from these two.
        self._link_state: LinkState | None = None
        self._plan: Plan | None = None
        self._can_forward = self._has_admitted = self._has_allowance = False

    def compute_state(
        self, admits_traffic: bool, is_empty: bool, plan: Plan | None
    ) -> IngressState:
        """``is_empty`` means that the router may use neither a plan nor its safe plan.

        Once it has admitted traffic, a resynchronization ends sooner than the traffic could move.
        So does a rollout's first phase, which can withhold all of the allowance of ``plan``.
        That is None on the safe plan, and in the modes without allowances.
        """
        self._has_admitted |= admits_traffic
        is_granted = self._has_allowance or not plan or bool(plan.routing.allowance.fraction.any())
        self._has_allowance = is_granted and not is_empty
        has_policies = self._has_admitted and self._has_allowance
        topology, link_state = self._database.topology, self._database.link_state
        if self._router in link_state.withdrawn_routers:
            return IngressState.DRAINED
        if not topology.has_routers:  # No sibling could take its traffic.
            return IngressState.READY
        if has_policies and (link_state is not self._link_state or plan is not self._plan):
            self._link_state, self._plan = link_state, plan
            links = add_links(link_state.down_links, link_state.drained_links)
            site = topology.router_site.item(self._router)
            self._can_forward = self._router in find_routers_with_exit(
                topology, site, links, link_state.withdrawn_routers
            )
            if plan and self._can_forward:
                links = add_links(link_state.down_links, plan.drained_links)
                self._can_forward = can_carry_ingress(plan.routing.policies, topology, links)
        return IngressState.READY if has_policies and self._can_forward else IngressState.UNREADY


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
