"""Sibling schedules in which no controller runs at first, so that routers inherit allowances.

The invariant ``share`` covers the inherited allowances. This one adds to the others:

release   A sibling's claim soon stops reducing the allowance of a router that has traffic.
"""

from functools import partial

from checking.invariants import InvariantError
from checking.siblings import SiblingSchedule
from geltrun.lab.simulation.scheduler import Action
from geltrun.model.plan import ForwardingKind
from geltrun.model.scenario import FaultKind
from geltrun.router.inheritance import RELEASE_DELAY_S
from geltrun.router.shares.timing import DETECTION_BOUND_S

RELEASE_DEADLINE_S = DETECTION_BOUND_S + RELEASE_DELAY_S  # beside a paused heir
OUTAGE_COUNT = 6


class InheritanceSchedule(SiblingSchedule):
    fault_cycle_counts = (3, 4, 6)

    def run(self) -> int:
        self._claimed_since_s: dict[int, float] = {}  # by router with traffic
        self._heirs: set[int] = set()
        self._declared_versions: dict[int, int] = {}  # of each router's plan at its declaration
        self.cluster.extra_checks.append(self._check_release)
        self.cluster.scheduler.call_at(self.settings.epoch_s, self._stop_controllers)
        outages = self._stop_router, self._drain_router, self._cut_routers
        for start_fault in self._generator.choices(outages, k=OUTAGE_COUNT):
            self.schedule_fault(start_fault.__name__.lstrip("_"), start_fault)
        return super().run()

    def _stop_controllers(self) -> None:
        duration_s = self._fault_cycle_count * self.settings.cycle_s
        for controller in self._list_controllers():
            self.cluster.crash_process(controller, self._generator.uniform(0.4, 1) * duration_s)

    def _stop_router(self) -> None:
        if routers := list(self.cluster.routers.values()):
            router = self._generator.choice(routers)
            self.cluster.crash_process(router, self._generator.uniform(0.5, 20))

    def _cut_routers(self) -> Action:
        """Fail the links around a few routers, which keep those between them."""
        link_layer, topology = self.cluster.link_layer, self.cluster.scenario.topology
        routers = self._generator.sample(
            range(topology.router_count), self._generator.randint(1, 3)
        )
        ends = zip(topology.link_source, topology.link_target, strict=True)
        links = {link for link, (a, b) in enumerate(ends) if (a in routers) != (b in routers)}
        heals = [
            self._toggle_fault(FaultKind.LINK_DOWN, e, partial(link_layer.set_link_failure, e))
            for e in sorted(links - link_layer.failed_links)
        ]
        return lambda: [heal_link() for heal_link in heals]

    def _check_release(self) -> None:
        now_s, fractions = self.cluster.scheduler.now_s, self._get_fractions()
        previous, self._claimed_since_s = self._claimed_since_s, {}
        heirs, self._heirs = self._heirs, set()
        versions, self._declared_versions = self._declared_versions, {}
        for index, router in self.cluster.routers.items():
            inheritance = router.core.forwarding.inheritance
            if inheritance.absent_routers or inheritance.inherited_part:
                self._heirs.add(index)
                self.environment.fault_count["inheritance"] += index not in heirs
            has_plan = router.status.kind is ForwardingKind.PLAN
            is_reduced = inheritance.is_claimed or (inheritance.is_limited and has_plan)
            version = router.status.version
            declared_version = versions.get(index, version)
            if inheritance.declaration:
                self._declared_versions[index] = declared_version
                is_reduced |= version != declared_version
            if is_reduced and fractions[index] and not router.is_paused:
                self._claimed_since_s[index] = since_s = previous.get(index, now_s)
                if now_s > since_s + RELEASE_DEADLINE_S:
                    raise InvariantError("release", now_s, f"{router.node} has {inheritance}")


class PlanInheritanceSchedule(InheritanceSchedule):
    """The controllers stop and return several times, so routers fail beside plans in force."""

    fault_cycle_counts = (3, 4)

    def _stop_controllers(self) -> None:
        def stop_controllers() -> None:
            for controller in self._list_controllers():
                self.cluster.crash_process(controller, self._generator.uniform(0.5, 0.9) * period_s)
            self.cluster.scheduler.call_later(self._generator.uniform(0, 2), self._stop_router)

        period_s = 1.5 * self.settings.cycle_s
        for index in range(self._fault_cycle_count * 2 // 3):
            self.cluster.scheduler.call_later(3 + index * period_s, stop_controllers)
