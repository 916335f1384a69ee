"""The check that precedes every change which can reduce capacity. No I/O.

A command stores a *proposal* for each link and site that it reduces on a majority of the routers,
then reads the cluster's state, and keeps the proposal until its change is recorded. So of any
concurrent commands, the last to read sees each other one's proposal, drain or deployment. It limits
their joint loss: from the state at its own start, to the state after all of them.

Shares and the segment depth have no proposal, and ``undrain`` can withdraw one. So a migration is
checked again before its commit, when every later command sees the prepared deployment.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from geltrun.model.arrays import resize_with_zeros
from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError
from geltrun.model.intent import MAX_STEP, IntentKey, IntentKind
from geltrun.ops.operations.commands import States, collect_intent, format_routers, list_proposals
from geltrun.ops.operations.drain import find_inherited_drains, find_returning_drains
from geltrun.ops.operations.impact import (
    ClusterModel,
    Headend,
    Loss,
    check_connectivity,
    estimate_headends,
)
from geltrun.ops.operations.migrate import list_loaded_ids

MBPS_PER_GBPS = 1000


@dataclass(frozen=True, eq=False)
class Change:
    """A drain of ``links`` and ``sites``, or a ``migration`` from a source to a target."""

    links: frozenset[int] = frozenset()
    sites: frozenset[int] = frozenset()
    migration: tuple[Deployment, Deployment] | None = None
    migrated_sites: frozenset[int] = frozenset()  # whose slices already run the target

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
    def is_reduction(self) -> bool:
        """Whether the change lowers a capacity, a share or the segment depth."""
        if self.migration:
            source, target = self.migration
            if target.network.max_segment_depth < source.network.max_segment_depth:
                return True
            if np.any(resize_with_zeros(target.share, source.share.shape[1]) < source.share):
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
        losses = (Loss.from_models(*each, self.change.migrated_sites) for each in self._outcomes)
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
        models = self._build_recovered_models()
        if self.change.is_reduction and models != self.models:
            try:
                replace(self, models=models)._check_outcomes()
            except InputError as error:
                raise InputError(
                    f"once every router, link and controller works and no slice is frozen, {error}"
                ) from error

    def _build_recovered_models(self) -> dict[str, ClusterModel]:
        """A change outlasts the faults and freezes that hide its loss now.

        A failed link between responding routers stays down if the change itself reduces it. For a
        migration, a drained site stays switched off, so that its circuits can be replaced.
        """
        deployment, topology = self.model.deployment, self.model.deployment.network.topology
        site_count = min(e.deployment.network.topology.site_count for e in self.models.values())
        off_sites = self.silent_sites & self.model.link_state.drained_sites
        off_sites = off_sites if self.change.migration else frozenset()
        sites = [site for site in self.silent_sites - off_sites if site < site_count]
        link_ends = zip(topology.link_source.tolist(), topology.link_target.tolist(), strict=True)
        failed_links = frozenset(
            link
            for link, ends in enumerate(link_ends)
            if off_sites.intersection(ends)
            or (
                IntentKey(IntentKind.LINK_PROPOSAL, link) in self.change.proposals
                and self.silent_sites.isdisjoint(ends)
            )
        )
        headends = estimate_headends(deployment, sites, ())
        return {name: each.end_faults(headends, failed_links) for name, each in self.models.items()}

    def _check_outcomes(self) -> None:
        for before, after in self._outcomes:
            if self.change.is_reduction:
                self._check_joint_outcome(before, after)
            context = ""
            if len(self._outcomes) > 1:
                context = f"in deployment {after.deployment.deployment_id} of the open migration, "
            _check_outcome(before, after, context, self.change.migrated_sites)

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
    def _outcomes(self) -> list[tuple[ClusterModel, ClusterModel]]:
        """The cluster before and after the change, in each deployment that it can end up on."""
        change = self.change
        if change.migration:
            source, target = change.migration
            topologies = source.network.topology, target.network.topology
            ended = find_inherited_drains(self.states, *topologies)
            before, after = self.models[source.deployment_id], self.models[target.deployment_id]
            after = after.start_routers(range(*(each.site_count for each in topologies)))
            after = after.remove_drains(ended.drained_links, ended.drained_sites)
            moved = find_returning_drains(self.states, *topologies)
            return [(before, after.add_drains(moved.drained_links, moved.drained_sites))]
        models = (self.models[each] for each in list_loaded_ids(self.states))
        return [(each, each.add_drains(change.links, change.sites)) for each in models]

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
