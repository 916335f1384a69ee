"""The invariant that a fault stops only the traffic of the routers that it hits.

containment  A router that admits traffic continues to, whatever happens to messages, wall clocks,
             controllers and other routers. There is no deadline, and so no time to recover.

It applies while the router has a time source and a set clock, one of its bundles has been up for
``STABLE_S``, and no other part of the network is split off. It does not apply when a router returns
with a plan in force and a generation that revokes this router: both hold the same allowance.
"""

import math

from checking.invariants import CheckedCluster, InvariantError, has_lagging_device
from geltrun.lab.simulation.processes import RouterProcess
from geltrun.model.clock import ClockState
from geltrun.model.messages import Generation

STABLE_S = 5.0


class ContainmentChecker:
    def __init__(self, cluster: CheckedCluster) -> None:
        self._cluster = cluster
        self._checked_length = 0  # of the history
        self._up_since_s: dict[tuple[int, int], float] = {}  # by router and connected neighbour
        self._exempt_until_s: dict[int, float] = {}  # by router
        self._protected_routers: set[RouterProcess] = set()

    def check_state(self) -> None:
        cluster, now_s = self._cluster, self._cluster.scheduler.now_s
        # A device begins to lag without any event in the history.
        is_lagging = any(map(has_lagging_device, cluster.routers.values()))
        if self._checked_length == len(cluster.history) and not is_lagging:
            return
        speakers = cluster.link_layer.speakers
        down_links = cluster.link_layer.failed_links.union(
            *(each.synchronizer.damper.suppressed_links for each in speakers.values())
        )
        neighbours = self._find_neighbours(down_links)
        self._up_since_s = {
            (router_index, other): self._up_since_s.get((router_index, other), now_s)
            for router_index, others in neighbours.items()
            for other in others
        }
        linked_routers = {router_index for router_index, _ in self._up_since_s}
        stable_routers = {
            key[0] for key, at_s in self._up_since_s.items() if at_s + STABLE_S < now_s
        }
        component = sorted(linked_routers)[:1]
        for router_index in component:
            component.extend(neighbours[router_index] - set(component))
        returning_routers = {key[0] for key, at_s in self._up_since_s.items() if at_s == now_s}
        # A resumed router reads its buffered generations without logging anything.
        self._checked_length = 0 if returning_routers else len(cluster.history)
        for router_index, router in cluster.routers.items():
            peer_routers = returning_routers.intersection(cluster.slice_routers[router.slice_index])
            is_unset = router.synchronizer.clocks.state is ClockState.UNSET
            is_unset &= not router.core.is_first_start
            if (
                any(_holds_allowance(cluster.routers[each], router) for each in peer_routers)
                or len(component) < len(linked_routers)
                or cluster.clock_tolerances_s.get(router_index) == math.inf
                or (is_unset and router not in self._protected_routers)
            ):
                self._exempt_until_s[router_index] = now_s + STABLE_S
            is_exempt = now_s <= self._exempt_until_s.get(router_index, 0.0)
            self._check_router(router, router_index in stable_routers and not is_exempt)

    def _find_neighbours(self, down_links: set[int]) -> dict[int, set[int]]:
        """A router whose device lags brings no bundle up, but keeps those that are stable."""
        cluster, stable_at_s = self._cluster, self._cluster.scheduler.now_s - STABLE_S
        current = cluster.find_connected_neighbours(down_links)
        linked = cluster.find_connected_neighbours(down_links, includes_lagging=True)
        return {
            router: {
                other
                for other in others
                if other in current.get(router, ())
                or self._up_since_s.get((router, other), math.inf) < stable_at_s
            }
            for router, others in linked.items()
        }

    def _check_router(self, router: RouterProcess, is_stable: bool) -> None:
        if not is_stable:
            self._protected_routers.discard(router)
        elif router.core.allowance.fraction.any():
            self._protected_routers.add(router)
        elif self._cluster.is_admitting(router):  # It is promised no allowance.
            self._protected_routers.discard(router)
        elif router in self._protected_routers:
            detail = f"{router.node} is {router.status.kind} and has stopped admitting traffic"
            raise InvariantError("containment", self._cluster.scheduler.now_s, detail)


def _holds_allowance(member: RouterProcess, router: RouterProcess) -> bool:
    """Return whether ``member`` forwards by a plan of a generation that revokes ``router``."""
    core, generation = member.core, member.core._generation
    has_plan = core.forwarding.get_leased_plan() and member.status.kind != "empty"
    return bool(has_plan and core._record.is_member(generation) and _is_revoked(router, generation))


def _is_revoked(router: RouterProcess, generation: Generation | None) -> bool:
    """A generation revokes no plan, and no safe plan, of a cycle that began after its end."""
    core, plan = router.core, router.core.forwarding.get_leased_plan()
    if generation is None or core._record.is_member(generation):
        return False
    cycle = plan.cycle if plan else core.settings.get_cycle(core._now_s)
    return generation.until_s > core.settings.get_cycle_start(cycle)
