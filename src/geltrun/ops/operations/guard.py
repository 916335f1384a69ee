"""The check that precedes every change which can reduce capacity. No I/O.

A command stores a *proposal* for each link and site that it reduces on a majority of the routers,
then reads the cluster's state, and keeps the proposal until its change is recorded. So of any
concurrent commands, the last to read sees each other one's proposal, drain or deployment. It limits
their joint loss: from the state at its own start, to the state after all of them.

Shares and the segment depth have no proposal, and ``undrain`` can withdraw one. So a migration is
checked again before each slice's commit, when every later command sees the prepared deployment.

A freeze loses nothing by itself, but it withholds the plans on which such a check has counted. So
it repeats the check of the changes that its slice has yet to follow, before and after its write.
A commit counts among them from its ballot on, which precedes its own checks.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace
from enum import Enum
from functools import cached_property
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import resize_with_zeros
from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError
from geltrun.model.intent import MAX_STEP, IntentKey, IntentKind
from geltrun.model.shares import ShareMode
from geltrun.ops.operations.commands import States, collect_intent, format_routers, list_proposals
from geltrun.ops.operations.drain import PendingChange, find_inherited_drains, find_returning_drains
from geltrun.ops.operations.impact import (
    ClusterModel,
    Headend,
    Loss,
    Reaction,
    check_connectivity,
    check_unknown_plans,
    estimate_headends,
    find_site_links,
    has_lower_share,
)
from geltrun.ops.operations.migrate import list_loaded_ids

MBPS_PER_GBPS = 1000
# Each combination of faults takes two predictions. Above this count, each kind ends together.
MAX_SEPARATE_FAULT_COUNT = 3


class _FaultKind(Enum):
    ROUTER = "router-{} is down"
    LINK = "link {} is down"
    SLICE = "slice {} gets no new plans"


class _Fault(NamedTuple):
    kind: _FaultKind
    target: int


class _Outcome(NamedTuple):
    before: ClusterModel
    after: ClusterModel
    context: str = ""  # the start of an error message


@dataclass(frozen=True, eq=False)
class Change:
    """A drain of ``links`` and ``sites``, or a ``migration`` from a source to a target."""

    links: frozenset[int] = frozenset()
    sites: frozenset[int] = frozenset()
    migration: tuple[Deployment, Deployment] | None = None
    migrated_sites: frozenset[int] = frozenset()  # whose slices already run the target
    deferred_slices: frozenset[int] = frozenset()  # they stay prepared after the command

    @cached_property
    def proposals(self) -> dict[IntentKey, int]:
        """The remaining capacity in Mbps of each link and site that the change reduces."""
        proposals = {IntentKey(IntentKind.LINK_PROPOSAL, link): 0 for link in self.links}
        proposals |= {IntentKey(IntentKind.SITE_PROPOSAL, site): 0 for site in self.sites}
        if self.migration:
            old_gbps, new_gbps = (
                e.network.topology.compute_link_capacity() for e in self.migration
            )
            new_gbps = resize_with_zeros(new_gbps.T, len(old_gbps)).T
            remaining_gbps = np.where(new_gbps < old_gbps, new_gbps, np.inf).min(axis=1)
            for link in np.flatnonzero(np.isfinite(remaining_gbps)).tolist():
                remaining_mbps = min(int(remaining_gbps[link] * MBPS_PER_GBPS), MAX_STEP)
                proposals[IntentKey(IntentKind.LINK_PROPOSAL, link)] = remaining_mbps
        return proposals

    @property
    def added_sites(self) -> Collection[int]:
        if not self.migration:
            return ()
        return range(*(each.network.topology.site_count for each in self.migration))

    @property
    def is_reduction(self) -> bool:
        """Whether the change lowers a capacity, a share or the segment depth."""
        if self.migration:
            source, target = self.migration
            if target.network.max_segment_depth < source.network.max_segment_depth:
                return True
            if has_lower_share(target, source):
                return True
        return bool(self.proposals)


@dataclass(frozen=True, eq=False)
class Guard:
    change: Change
    start_states: States  # at the command's start
    states: States
    models: Mapping[str, ClusterModel]  # by ID, for each deployment that those three name

    @cached_property
    def model(self) -> ClusterModel:
        """The cluster as it is, under the migration's source or the first loaded deployment."""
        if migration := self.change.migration:
            return self.models[migration[0].deployment_id]
        return self.models[list_loaded_ids(self.states)[0]]

    @cached_property
    def inputs(self) -> object:
        """What the result of ``check_change`` depends on, except for the offered traffic."""
        reactions = {site: headend.reaction for site, headend in self.model.headends.items()}
        cluster_state = self.model.link_state, self.model.settings.share_mode, reactions
        own_ids = (each.deployment_id for each in self.change.migration or ())
        return cluster_state, {*list_loaded_ids(self.states), *own_ids}, self._concurrent_proposals

    def predict_loss(self) -> Loss:
        """Return the change's own loss, under the loaded deployment in which it is highest."""
        losses = (
            Loss.from_models(before, after, self.change.migrated_sites)
            for before, after, _ in self._outcomes + self._prepare_outcomes + self._partial_outcomes
        )
        return max(losses, key=lambda loss: (loss.interactive_gbps, loss.total_gbps))

    def check_change(self) -> None:
        """Raise ``InputError`` if the change needs ``--force``."""
        if self.change.is_reduction and len(self.headends) < self.majority_count:
            raise InputError(
                f"{len(self.headends)} routers respond; expected at least "
                f"{self.majority_count} to rule out a conflicting command. "
                f"No response from {format_routers(self.silent_sites)}"
            )
        self._check_outcomes()
        for outcome in self._prepare_outcomes:
            _check_outcome(*outcome, self.change.migrated_sites)
        if self.change.is_reduction:
            self._check_recoveries()
            self._check_renewal()

    def _check_renewal(self) -> None:
        models = {name: each.renew_frozen_plans() for name, each in self.models.items()}
        if models != self.models:
            try:
                replace(self, models=models).check_change()
            except InputError as error:
                context = "once a frozen slice's controller renews its plans"
                raise InputError(f"{context}, {error}") from error

    def check_pending_change(self, pending: PendingChange) -> None:
        """Raise ``InputError`` if ``pending`` and the proposals together exceed the limits."""
        after = self.models[pending.target_id].renew_frozen_plans()
        for source_id in sorted(pending.source_ids & self.models.keys()):
            before = self.models[source_id].renew_frozen_plans().remove_drains(pending.links, ())
            _check_outcome(before, after, "it has no plans yet for a drain or a migration, so ")
            self._check_joint_outcome(before, after)

    def _check_recoveries(self) -> None:
        """A change outlasts the faults and freezes that hide its loss now. Any can end first."""
        faults = self._list_faults()
        groups = single_faults = [[each] for each in faults]
        if len(faults) > MAX_SEPARATE_FAULT_COUNT:
            groups = [[each for each in faults if each.kind is kind] for kind in _FaultKind]
        # Whether to predict the loss, by remaining faults. Connectivity needs no solver.
        recoveries: dict[tuple[_Fault, ...], bool] = {(): True}
        for group in groups + single_faults:
            for remaining in group, [each for each in faults if each not in group]:
                if remaining != faults:
                    recoveries.setdefault(tuple(remaining), group in groups)
        for remaining_faults, predicts_loss in recoveries.items():
            if (models := self._build_recovered_models(remaining_faults)) != self.models:
                try:
                    replace(self, models=models)._check_outcomes(predicts_loss)
                except InputError as error:
                    context = self._describe_recovery(remaining_faults)
                    raise InputError(f"{context}, {error}") from error

    def _list_faults(self) -> list[_Fault]:
        """The links of a router that is down belong to its fault."""
        network, state = self.model.deployment.network, self.model.link_state
        sites = self.silent_sites.difference(self.model.headends)
        links = state.down_links - self._find_links(sites) - self._removed_links
        links -= state.drained_links | network.topology.retired_links
        slices = {
            int(network.site_slice[site])
            for site, each in self.model.headends.items()
            if each.reaction is not Reaction.NEW_PLAN and site < network.topology.site_count
        }
        targets_by_kind = zip(_FaultKind, (sites, links, slices), strict=True)
        return [_Fault(kind, each) for kind, targets in targets_by_kind for each in sorted(targets)]

    def _build_recovered_models(self, faults: Collection[_Fault]) -> dict[str, ClusterModel]:
        """Return the cluster once only ``faults`` remain."""
        deployment, network = self.model.deployment, self.model.deployment.network
        down_sites, down_links, slices = (
            {each.target for each in faults if each.kind is kind} for kind in _FaultKind
        )
        site_count = min(e.deployment.network.topology.site_count for e in self.models.values())
        sites = [site for site in self.silent_sites - down_sites if site < site_count]
        headends = estimate_headends(deployment, sites, set(range(network.slice_count)) - slices)
        failed_links = self._removed_links | self._find_links(down_sites) | down_links
        unplanned_sites = {site for index in slices for site in network.find_slice_sites(index)}
        return {
            name: each.end_faults(headends, failed_links, unplanned_sites)
            for name, each in self.models.items()
        }

    def _describe_recovery(self, faults: tuple[_Fault, ...]) -> str:
        if not faults:
            return "once every router, link and controller works and no slice is frozen"
        (kind, target), topology = faults[0], self.model.deployment.network.topology
        name = topology.get_link_name(target) if kind is _FaultKind.LINK else target
        return f"if other faults end while {kind.value.format(name)}"

    @cached_property
    def _removed_links(self) -> frozenset[int]:
        """Those between responding routers that the change removes. A failed one stays down."""
        links = frozenset(
            target
            for (kind, target), remaining_mbps in self.change.proposals.items()
            if kind is IntentKind.LINK_PROPOSAL and not remaining_mbps
        )
        return links - self._find_links(self.silent_sites)

    def _find_links(self, sites: Collection[int]) -> frozenset[int]:
        return find_site_links(self.model.deployment.network.topology, sites)

    def _check_outcomes(self, predicts_loss: bool = True) -> None:
        for before, after, context in self._outcomes:
            if not predicts_loss:
                check_connectivity(before, after)
                continue
            if self.change.is_reduction:
                self._check_joint_outcome(before, after)
            _check_outcome(before, after, context, self.change.migrated_sites)
            check_unknown_plans(before, after, self.change.migrated_sites)
        for outcome in self._partial_outcomes if predicts_loss else ():
            _check_outcome(*outcome, self.change.migrated_sites)

    @cached_property
    def headends(self) -> dict[int, Headend]:
        """By site, of the routers that have responded."""
        return {site: each for site, each in self.model.headends.items() if each.has_responded}

    @property
    def silent_sites(self) -> frozenset[int]:
        return self.model.deployment.network.topology.linked_sites.difference(self.headends)

    @property
    def majority_count(self) -> int:
        return (len(self.headends) + len(self.silent_sites)) // 2 + 1

    @cached_property
    def _outcomes(self) -> list[_Outcome]:
        """The cluster before the change, and in each state in which it can stay afterwards."""
        change = self.change
        if change.migration:
            source, target = change.migration
            topologies = source.network.topology, target.network.topology
            ended = find_inherited_drains(self.states, *topologies)
            before, after = self.models[source.deployment_id], self.models[target.deployment_id]
            after = after.remove_drains(ended.drained_links, ended.drained_sites)
            moved = find_returning_drains(self.states, *topologies)
            after = after.add_drains(moved.drained_links, moved.drained_sites)
            outcome = _Outcome(before, after.start_routers(change.added_sites))
            return [outcome, *self._list_unstarted_outcomes(before, after)]
        models = [self.models[each] for each in list_loaded_ids(self.states)]
        for selection in sorted(
            {e for e in collect_intent(self.states).selections if e.is_prepared}
        ):
            target = self.models[selection.other_id].deployment
            models.append(self.models[selection.active_id].prepare_slices(target))
        context = "in deployment {} of the open migration, " * (len(models) > 1)
        return [
            _Outcome(
                each,
                each.add_drains(change.links, change.sites),
                context.format(each.deployment.deployment_id),
            )
            for each in dict.fromkeys(models)
        ]

    def _list_unstarted_outcomes(self, before: ClusterModel, after: ClusterModel) -> list[_Outcome]:
        """An added router starts only after its commit."""
        live_sites = set(self.states).union(*(e.live_neighbours for e in self.states.values()))
        if not (sites := [site for site in self.change.added_sites if site not in live_sites]):
            return []
        context = (
            f"until the start of {format_routers(sites)}, which an earlier migration can add, "
        )
        return [_Outcome(before, after.stop_routers(sites), context)]

    @cached_property
    def _prepare_outcomes(self) -> list[_Outcome]:
        """The cluster before and after a migration's ``prepare``, if that can lose traffic."""
        if not self.change.migration:
            return []
        source, target = self.change.migration
        before = self.models[source.deployment_id]
        if before.settings.share_mode is ShareMode.STATIC:  # No controller plans for a prepare.
            before = before.keep_plans(before.headends)
        after = before.prepare_slices(target)
        selections = (state.selection for state in self.states.values())
        is_prepared = all(each.is_ready_for(target.deployment_id) for each in selections)
        context = "on the smaller of the old and new shares until the commit, "
        return [] if is_prepared or after is before else [_Outcome(before, after, context)]

    @cached_property
    def _partial_outcomes(self) -> list[_Outcome]:
        """Those of ``commit --slice``, whose loss the gains of the other slices do not offset."""
        if not (slices := self.change.deferred_slices) or not self.change.is_reduction:
            return []
        return [
            _Outcome(
                before.prepare_slices(after.deployment),
                after.defer_slices(before, slices),
                f"until the other slices commit, {context}",
            )
            for before, after, context in self._outcomes
        ]

    @cached_property
    def _concurrent_proposals(self) -> dict[IntentKey, int]:
        """Those of other commands, including the drains that are newer than this command."""
        start, intent = collect_intent(self.start_states), collect_intent(self.states)
        # A model has only the drains of its own deployment's links and sites.
        link_states = [each.link_state for each in self.models.values()]
        links = frozenset(link for each in link_states for link in each.drained_links)
        sites = frozenset(site for each in link_states for site in each.drained_sites)
        proposals = {each.key: each.version.step for each in list_proposals(self.states)}
        proposals |= Change(intent.drained_links | links, intent.drained_sites | sites).proposals
        earlier_drains = Change(start.drained_links & links, start.drained_sites & sites)
        known_keys = {*self.change.proposals, *earlier_drains.proposals}
        return {key: proposals[key] for key in sorted(proposals.keys() - known_keys)}

    def _check_joint_outcome(self, before: ClusterModel, after: ClusterModel) -> None:
        topology, descriptions = after.deployment.network.topology, []
        limits_gbps, sites = {}, set()
        for (kind, target), remaining_mbps in self._concurrent_proposals.items():
            if kind is IntentKind.LINK_PROPOSAL and target < topology.link_count:
                limits_gbps[target] = remaining_mbps / MBPS_PER_GBPS
                verb = "reducing" if remaining_mbps else "removing"
                descriptions.append(f"{verb} link {topology.get_link_name(target)}")
            elif kind is IntentKind.SITE_PROPOSAL and target < topology.site_count:
                sites.add(target)
                descriptions.append(f"removing site {topology.site_names[target]!r}")
        start_ids = list_loaded_ids(self.start_states)
        if before.deployment.deployment_id not in start_ids:
            descriptions.append(f"migrating to deployment {before.deployment.deployment_id}")
            before = self.models[start_ids[0]]
        if descriptions:
            _check_outcome(
                before.remove_drains(limits_gbps, sites),
                after.limit_capacity(limits_gbps).add_drains((), sites),
                f"another command is {', '.join(descriptions)} (if it was killed, "
                "`geltrun undrain` withdraws its proposal); together with it, ",
            )


def _check_outcome(
    before: ClusterModel, after: ClusterModel, context: str, unchanged_sites: Collection[int] = ()
) -> None:
    try:
        check_connectivity(before, after)
        Loss.from_models(before, after, unchanged_sites).check_limits()
    except InputError as error:
        raise InputError(f"{context}{error}") from error
