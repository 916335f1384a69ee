"""The check that precedes every change which can lose traffic. No I/O.

One rule: a change is approved only if it is predicted, from known plans, to stay within the limits
for every subset of the cluster's faults. Otherwise the error names the loss, or what is unknown.

The subsets are searched by branch and bound. A link or router that returns only adds capacity, and
a slice's plans only decide its own traffic. So one comparison bounds the loss in all subsets of the
*undecided* faults: the cluster without them before the change, against that with them afterwards.
An undecided router that is alone at its site keeps its own traffic, and only carries no transit.
If this bound exceeds a limit, the search decides the fault with the largest effect both ways.
It always does so for a stopped router with a sibling in the slice that the change freezes.

The caller holds the turn (see ``turn``), so no other checked change is in progress.
"""

from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field, replace
from functools import cache, cached_property
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.model.classes import CLASS_COUNT
from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError
from geltrun.model.intent import Intent, IntentKind
from geltrun.model.plan import ForwardingKind
from geltrun.model.shares import ShareMode
from geltrun.ops.operations.commands import States, collect_intent, collect_records, format_routers
from geltrun.ops.operations.drain import find_inherited_drains, find_returning_drains
from geltrun.ops.operations.impact import (
    ClusterModel,
    Loss,
    Reaction,
    check_connectivity,
    compute_released_traffic,
    find_router_links,
    has_lower_share,
)
from geltrun.ops.operations.migrate import list_loaded_ids
from geltrun.ops.operations.snapshot import Fault, FaultKind, Faults, Snapshot

# Of one search. It suffices for all subsets of five faults that each lose traffic by themselves.
MAX_BOUND_COUNT = 64
MAX_NAMED_FAULT_COUNT = 5
# Of a slice's traffic. By promise 5, current plans carry at most so much less than the optimum.
MAX_PLAN_SHORTFALL = 0.05
# In order, these remain of a slice that gets new plans, renews a frozen plan, or falls back.
_PLAN_FAULT_KINDS = (), (FaultKind.FREEZE,), (FaultKind.FREEZE, FaultKind.CONTROLLER)


class _Outcome(NamedTuple):
    """One state in which the cluster can stay after the change."""

    before: ClusterModel
    after: ClusterModel
    context: str = ""  # the start of an error message
    start: ClusterModel | None = None  # ``before``, without the changes since the command's start


@dataclass(frozen=True, eq=False)
class Change:
    """A drain of ``links`` and of the routers in ``sites``, a freeze, a migration or an undrain."""

    links: frozenset[int] = frozenset()
    sites: frozenset[int] = frozenset()
    frozen_slice: int | None = None
    migration: tuple[Deployment, Deployment] | None = None
    migrated_routers: frozenset[int] = frozenset()  # whose slices already run the target
    deferred_slices: frozenset[int] = frozenset()  # they stay prepared after the command
    withdrawn_routers: frozenset[int] = frozenset()  # those of ``sites`` whose own traffic moves
    returning_routers: frozenset[int] = frozenset()  # of an undrain, which is only predicted

    @property
    def removed_links(self) -> frozenset[int]:
        if not self.migration:
            return self.links
        source, target = (each.network.topology for each in self.migration)
        return target.retired_links.union(range(target.link_count, source.link_count))

    @property
    def added_sites(self) -> Collection[int]:
        if not self.migration:
            return ()
        return range(*(each.network.topology.router_count for each in self.migration))

    @property
    def added_siblings(self) -> list[int]:
        """The added routers that take a part of a deployed site's traffic."""
        if not self.migration:
            return []
        source, target = (each.network.topology for each in self.migration)
        return [each for each in self.added_sites if target.router_site[each] < source.site_count]

    @property
    def _has_joining_link(self) -> bool:
        """Whether a deployed link joins a shared-risk group, which can be drained."""
        assert self.migration, "only a migration changes groups"
        source, target = (each.network.topology for each in self.migration)
        return any(
            link < source.link_count and link not in source.group_links.get(group, ())
            for group, links in target.group_links.items()
            for link in links
        )

    @cached_property
    def is_reduction(self) -> bool:
        """False for a migration that keeps the policy, and lowers no capacity, share or limit."""
        if not self.migration:
            return True
        source, target = self.migration
        old_gbps, new_gbps = (e.network.topology.compute_link_capacity().T for e in self.migration)
        return (
            bool(np.any(resize_with_zeros(new_gbps, old_gbps.shape[1]) < old_gbps))
            or target.network.max_segment_depth < source.network.max_segment_depth
            or (target.network.max_paths_per_policy or np.inf)
            < (source.network.max_paths_per_policy or np.inf)
            or has_lower_share(target, source)
            or bool(self.added_siblings)
            or self._has_joining_link
            or (
                bool(policy := target.network.get_operator_policy())
                and not (
                    policy == source.network.get_operator_policy()
                    and policy.has_same_tags(source.network.topology, target.network.topology)
                )
            )
        )


@dataclass(frozen=True, eq=False)
class Guard:
    change: Change
    start_states: States  # at the command's start
    states: States
    snapshot: Snapshot  # with each deployment that those three name
    _outcomes: dict[Faults, list[_Outcome]] = field(default_factory=dict, init=False)
    _bounds: dict[object, ClusterModel] = field(default_factory=dict, init=False)

    @property
    def deployment(self) -> Deployment:
        """The migration's source, or else the first loaded deployment."""
        if migration := self.change.migration:
            return migration[0]
        return self.snapshot.deployments[list_loaded_ids(self.states)[0]]

    @property
    def silent_sites(self) -> frozenset[int]:
        return self.snapshot.silent_sites & self.deployment.network.topology.linked_routers

    @property
    def operator_inputs(self) -> object:
        """The part of the prediction's inputs that other commands can change."""
        intent = self.snapshot.intent
        own_ids = (each.deployment_id for each in self.change.migration or ())
        flags = intent.drained_links, intent.drained_sites, intent.frozen_slices, intent.share_mode
        return flags, intent.withdrawn_routers, {*list_loaded_ids(self.states), *own_ids}

    def predict_loss(self) -> Loss:
        """Return the change's own loss with the present faults, in its worst outcome."""
        losses = (
            self._compute_loss([(each.before, each.after)])
            for each in self._get_outcomes(self._transient_faults)
        )
        return max(losses, key=lambda loss: (loss.interactive_gbps, loss.total_gbps))

    def check_change(self) -> None:
        """Raise ``InputError`` if the change needs ``--force``."""
        index = self.change.frozen_slice
        if self.change.is_reduction and (index is None or self._has_outdated_plans(index)):
            self._check_majority()
        for check_bound in self._check_connectivity, self._check_loss:
            check_bound(self._transient_faults, frozenset())
        if self.change.is_reduction:
            self._check_known_plans()
            self._check_siblings()
            # The first search needs no solver, and quickly refuses a region of stopped routers.
            self._search_faults(self._check_connectivity, lambda e: e.find_routed_pairs().sum())
            self._search_faults(self._check_loss, lambda each: each.delivered_gbps.sum())

    def _check_majority(self) -> None:
        responding_count = len(self.snapshot.routers)
        if responding_count <= len(self.silent_sites):
            raise InputError(
                f"{responding_count} routers respond; expected at least "
                f"{(responding_count + len(self.silent_sites)) // 2 + 1} to rule out a conflicting "
                f"command. No response from {format_routers(self.silent_sites)}"
            )

    def _check_known_plans(self) -> None:
        """A frozen plan keeps crossing a drained router, so that drain does not depend on it.

        In a freeze that overtakes no command, the safe plan stands for an unknown one.
        """
        snapshot, change = self.snapshot, self.change
        slices = set(snapshot.intent.frozen_slices)
        if change.frozen_slice is not None:
            slices = set(filter(self._has_outdated_plans, [change.frozen_slice]))
        elif not (change.migration or change.links - snapshot.intent.drained_links):
            return
        routers = self.deployment.network.topology.linked_routers - change.migrated_routers
        for index in sorted(slices):
            members = routers.intersection(snapshot.network.find_slice_routers(index))
            if unknown_routers := [
                router for router in members if not snapshot.headends[router].routing
            ]:
                raise InputError(
                    f"the frozen plan of {format_routers(unknown_routers)} is unknown, since "
                    "neither "
                    f"the router nor controller-{index} reports it; start both, or leave slice "
                    f"{index} unfrozen"
                )

    def _has_outdated_plans(self, index: int) -> bool:
        """Return whether a plan of the slice may predate a drain or the slice's commit."""
        snapshot, intent = self.snapshot, self.snapshot.intent
        topology = self.deployment.network.topology
        links = intent.drained_links.intersection(range(topology.link_count))

        def is_outdated(router: int) -> bool:
            routing, state = snapshot.headends[router].routing, self.states.get(router)
            if router in intent.withdrawn_routers and not (routing and routing.policies.is_idle):
                return True
            if state is None or state.lacks_plan:
                return bool(links)
            is_crossing = not state.transit_sites.isdisjoint(intent.drained_sites)
            return is_crossing or state.has_foreign_lease or not links <= state.avoided_links

        members = topology.linked_routers.intersection(snapshot.network.find_slice_routers(index))
        return any(map(is_outdated, members))

    def _check_siblings(self) -> None:
        """The predictions assume that a drained router's siblings take all of its traffic."""
        snapshot, change, topology = self.snapshot, self.change, self.snapshot.network.topology
        withdrawn = snapshot.intent.withdrawn_routers | change.withdrawn_routers
        empty = {e for e, s in snapshot.routers.items() if s.status.kind is ForwardingKind.EMPTY}
        for site in sorted({int(topology.router_site[router]) for router in change.sites}):
            members = set(topology.find_site_routers(site))
            siblings = members - withdrawn - snapshot.stopped_routers
            if members & change.withdrawn_routers - empty and siblings and siblings <= empty:
                raise InputError(
                    f"this would move the traffic of site {topology.site_names[site]!r} to "
                    f"{format_routers(siblings)}, which is empty and admits none"
                )

    def _search_faults(
        self,
        check_bound: Callable[[Faults, Faults], None],
        measure_model: Callable[[ClusterModel], float],
    ) -> None:
        @cache
        def rank_fault(fault: Fault) -> tuple[float, str, int]:
            before = self._get_outcomes(self._transient_faults - {fault})[0].before
            return -measure_model(before), fault.kind.name, fault.target

        pending: list[tuple[Faults, Faults]] = [(frozenset(), self._transient_faults)]
        for _ in range(MAX_BOUND_COUNT):
            remaining, undecided = pending.pop()
            while fault := min(undecided & self._unbounded_faults, key=rank_fault, default=None):
                undecided -= {fault}
                pending.append((remaining | {fault}, undecided))
            try:
                check_bound(remaining, undecided)
            except InputError as error:
                if not undecided:
                    raise InputError(f"{self._describe_recovery(remaining)}, {error}") from error
                decided = {min(undecided, key=rank_fault)}
                undecided -= decided
                pending += [(remaining | decided, undecided), (remaining, undecided)]
            if not pending:
                return
        raise InputError(
            f"the loss is unknown: {len(self._transient_faults)} faults can end in too many "
            f"combinations to predict ({self._describe_faults(self._transient_faults)})"
        )

    @cached_property
    def _unbounded_faults(self) -> Faults:
        """No bound covers a return that moves traffic from siblings to a worse frozen plan."""
        network, index = self.snapshot.network, self.change.frozen_slice
        topology = network.topology
        return frozenset(
            Fault(FaultKind.ROUTER, router)
            for router in self.snapshot.stopped_routers - self.snapshot.intent.withdrawn_routers
            if network.router_slice[router] == index
            if topology.site_router_count[topology.router_site[router]] > 1
        )

    def _describe_recovery(self, remaining: Faults) -> str:
        if not remaining:
            return "once every router, link and controller works and no slice is frozen"
        return f"if other faults end while {self._describe_faults(remaining)}"

    def _describe_faults(self, faults: Faults) -> str:
        ordered = sorted(faults, key=lambda each: ([*FaultKind].index(each.kind), each.target))
        texts = map(self.snapshot.describe_fault, ordered[:MAX_NAMED_FAULT_COUNT])
        return " and ".join(texts) + " and others" * (len(faults) > MAX_NAMED_FAULT_COUNT)

    def _check_connectivity(self, remaining: Faults, undecided: Faults) -> None:
        for variants in self._bound_outcomes(remaining, undecided):
            for each in variants:
                check_connectivity(each.before, each.after, each.context)

    def _check_loss(self, remaining: Faults, undecided: Faults) -> None:
        """A change that loses anything also answers for the changes since its command's start."""
        for variants in self._bound_outcomes(remaining, undecided):
            loss = self._compute_loss([(each.before, each.after) for each in variants])
            loss.check_limits(variants[0].context)
            if loss.total_gbps and variants[0].start:
                models = [(each.start or each.before, each.after) for each in variants]
                context = "together with the changes of other commands since its start, "
                self._compute_loss(models).check_limits(context)

    def _compute_loss(self, variants: list[tuple[ClusterModel, ClusterModel]]) -> Loss:
        correction_gbps = -self._plan_shortfall_gbps
        if routers := variants[0][1].uncertain_routers:
            correction_gbps += compute_released_traffic([each[0] for each in variants], routers)
        return Loss.from_models(variants, self.change.migrated_routers, correction_gbps)

    @cached_property
    def _plan_shortfall_gbps(self) -> FloatArray:
        """[class]: how much less than the optimum the plans to be frozen carry now.

        The controller's next plans would rest on noisy estimates too, so a freeze does not cause
        that loss. It does if the plans predate a command.
        """
        if (index := self.change.frozen_slice) is None or self._has_outdated_plans(index):
            return np.zeros(CLASS_COUNT)
        faults = self._transient_faults - {Fault(FaultKind.CONTROLLER, index)}
        before, after, *_ = self._get_outcomes(faults)[0]
        routers = before.deployment.network.find_slice_routers(index)
        gbps = (before.delivered_gbps - after.delivered_gbps)[routers].sum(axis=0).clip(min=0.0)
        max_gbps = MAX_PLAN_SHORTFALL * before.delivered_gbps[routers].sum()
        return np.asarray(gbps * (gbps.sum() <= max_gbps))

    def _bound_outcomes(self, remaining: Faults, undecided: Faults) -> Iterator[list[_Outcome]]:
        """Yield each outcome, in one variant for each kind of plan that a slice can have."""
        failures = {each for each in undecided if each.kind not in _PLAN_FAULT_KINDS[-1]}
        fault_sets = dict.fromkeys(
            remaining | {each for each in undecided if each.kind in kinds}
            for kinds in _PLAN_FAULT_KINDS
        )
        topology = self.snapshot.network.topology
        routers = frozenset(
            target
            for kind, target in failures
            if kind is FaultKind.ROUTER and not self.change.deferred_slices
            if topology.site_router_count[topology.router_site[target]] == 1
        )
        failures -= {Fault(FaultKind.ROUTER, router) for router in routers}
        for index in range(len(self._get_outcomes(remaining))):
            yield [
                self._get_outcomes(faults)[index]._replace(
                    after=self._add_uncertain_routers(
                        self._get_outcomes(faults | failures)[index].after, routers
                    )
                )
                for faults in fault_sets
            ]

    def _add_uncertain_routers(self, model: ClusterModel, routers: frozenset[int]) -> ClusterModel:
        """Equal arguments give one object, which caches its prediction."""
        router_count = model.deployment.network.topology.router_count
        if not (routers := routers.intersection(range(router_count))):
            return model
        return self._bounds.setdefault((model, routers), replace(model, uncertain_routers=routers))

    @cached_property
    def _transient_faults(self) -> Faults:
        """A failed link that is removed stays down. A migration starts or stops a router."""
        counts = sorted(e.network.topology.router_count for e in self.change.migration or ())
        faults = {Fault(FaultKind.LINK, link) for link in self.change.removed_links}
        faults |= {Fault(FaultKind.ROUTER, router) for router in range(*counts or [0])}
        return self.snapshot.faults - faults

    def _get_outcomes(self, transient_faults: Faults) -> list[_Outcome]:
        """The outcomes and their order do not depend on the faults."""
        if transient_faults not in self._outcomes:
            faults = self.snapshot.faults - self._transient_faults | transient_faults
            if self.change.migration:
                outcomes = self._build_migration_outcomes(*self.change.migration, faults)
            elif self.change.frozen_slice is not None:
                outcomes = self._build_freeze_outcomes(self.change.frozen_slice, faults)
            elif self.change.returning_routers:
                outcomes = self._build_undrain_outcomes(faults)
            else:
                outcomes = self._build_drain_outcomes(faults)
            self._outcomes[transient_faults] = outcomes
        return self._outcomes[transient_faults]

    def _build_freeze_outcomes(self, index: int, faults: Faults) -> list[_Outcome]:
        selections = self.snapshot.intent.selections
        deployment_id = selections[index].active_id if selections else self.deployment.deployment_id
        before, after = (
            self.snapshot.build_model(deployment_id, each)
            for each in (faults, faults | {Fault(FaultKind.FREEZE, index)})
        )
        return [
            _Outcome(before, after, "it has no plans yet for the drains, faults or traffic, so ")
        ]

    def _build_undrain_outcomes(self, faults: Faults) -> list[_Outcome]:
        """A router takes an equal part of its site's traffic, even if its links cannot carry it."""
        routers, records = self.change.returning_routers, collect_records(self.states).values()
        site_drains = Intent.from_records(e for e in records if e.key.kind is IntentKind.SITE_DRAIN)
        models = (self.snapshot.build_model(each, faults) for each in list_loaded_ids(self.states))
        return [
            _Outcome(each, each.remove_drains((), routers - site_drains.drained_sites, routers))
            for each in models
        ]

    def _build_drain_outcomes(self, faults: Faults) -> list[_Outcome]:
        """In an open migration, the drain applies to both deployments and the prepared shares."""
        change, start, deployments = self.change, self._start_intent, self.snapshot.deployments
        # An attempt that lost its turn can have left the drain in force.
        added = (
            change.links - start.drained_links,
            change.sites - start.drained_sites,
            change.withdrawn_routers - start.withdrawn_routers,
        )
        models = {
            each: self.snapshot.build_model(each, faults).remove_drains(*added)
            for each in list_loaded_ids(self.states)
        }
        limited_models = [
            models[each.active_id].prepare_slices(deployments[each.other_id])
            if each.is_prepared
            else models[each.active_id].limit_safe_plans(deployments[each.other_id])
            for each in sorted(set(collect_intent(self.states).selections))
            if each.other_id
        ]
        context = "in deployment {} of the open migration, " * (len(models) > 1)
        outcomes = {
            each: _Outcome(
                each,
                each.add_drains(change.links, change.sites, change.withdrawn_routers),
                context.format(each.deployment.deployment_id),
                self._build_start_model(each, faults),
            )
            for each in (*models.values(), *limited_models)
        }
        settled = [outcomes[each] for each in (*models.values(), *limited_models)]
        return settled + [self._build_interim_outcome(each) for each in settled if added[2]]

    def _build_interim_outcome(self, settled: _Outcome) -> _Outcome:
        """A drained router's traffic moves before any lease ends, and before any heir inherits."""
        topology = self.snapshot.network.topology
        sites = topology.router_site[list(self.change.withdrawn_routers)]
        siblings = np.flatnonzero(np.isin(topology.router_site, sites)).tolist()
        return _Outcome(
            settled.before.keep_plans(Reaction.SAFE_PLAN),
            settled.after.keep_plans(Reaction.SAFE_PLAN).end_inheritance(siblings),
            f"{settled.context}until the safe plans follow the drain, ",
        )

    def _build_migration_outcomes(
        self, source: Deployment, target: Deployment, faults: Faults
    ) -> list[_Outcome]:
        change, states = self.change, self.states
        before = self.snapshot.build_model(source.deployment_id, faults)
        if any(each.selection.other_id for each in states.values()):
            before = before.end_inheritance(before.headends)
        after = self.snapshot.build_model(target.deployment_id, faults)
        siblings = self.snapshot.headends.keys() & change.added_siblings
        added_headends = {router: self.snapshot.headends[router] for router in siblings}
        after = replace(after, headends={**added_headends, **after.headends})
        start = self._build_start_model(before, faults)
        topologies = source.network.topology, target.network.topology
        ended = find_inherited_drains(states, *topologies)
        moved = find_returning_drains(states, *topologies)
        after = after.remove_drains(
            ended.drained_links, ended.drained_sites, ended.withdrawn_routers
        )
        after = after.add_drains(moved.drained_links, moved.drained_sites, moved.withdrawn_routers)
        is_prepared = all(e.selection.is_ready_for(target.deployment_id) for e in states.values())
        if not is_prepared:  # An added link is down until both of its routers have loaded it.
            after = after.heal_links(range(*(each.link_count for each in topologies)))
        # An added router starts only after its commit.
        router_links = find_router_links(target.network.topology, change.added_sites)
        outcomes = [_Outcome(before, after.heal_links(router_links), "", start)]
        if router_indexes := self.snapshot.stopped_routers.intersection(change.added_sites):
            routers = format_routers(router_indexes)
            context = f"until the start of {routers}, which an earlier migration can add, "
            outcomes.append(_Outcome(before, after.stop_routers(router_indexes), context, start))
        context = "on the smaller of the old and new safe plans until the finish, "
        unfinished = _Outcome(before, outcomes[-1].after.limit_safe_plans(source), context)
        # The gains of the slices that stay prepared do not offset the loss of ``commit --slice``.
        if change.deferred_slices and change.is_reduction:
            outcomes += [
                _Outcome(
                    before.prepare_slices(target),
                    each.after.defer_slices(before, change.deferred_slices),
                    f"until the other slices commit, {each.context}",
                )
                for each in outcomes
            ]
        if links := moved.drained_links.intersection(range(topologies[0].link_count)):
            context = "once the drain of a group covers its new links, before the commit, "
            outcomes.append(_Outcome(before, before.add_drains(links, ()), context))
        if has_lower_share(target, source) and not is_prepared:
            if before.settings.share_mode is ShareMode.STATIC:  # No controller plans for a prepare.
                before = before.keep_plans(Reaction.NEW_PLAN)
            context = "on the smaller of the old and new shares until the commit, "
            outcomes.append(_Outcome(before, before.prepare_slices(target), context))
        return [*outcomes, unfinished]

    @cached_property
    def _start_intent(self) -> Intent:
        return collect_intent(self.start_states)

    def _build_start_model(self, before: ClusterModel, faults: Faults) -> ClusterModel | None:
        """Return None if no drain and no deployment is newer than the command."""
        model, start, start_ids = before, self._start_intent, list_loaded_ids(self.start_states)
        if before.deployment.deployment_id not in start_ids:
            model = self.snapshot.build_model(start_ids[0], faults)
        state = model.link_state
        model = model.remove_drains(
            state.drained_links - start.drained_links,
            state.drained_sites - start.drained_sites,
            state.withdrawn_routers - start.withdrawn_routers,
        )
        return None if model is before else model
