"""Which of the operator's policies bound each router at each time of a run.

A router follows the policy of the deployment that its routing was computed for. So a commit binds
it from its next plan or safe plan, and the finish step at once.
"""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from itertools import pairwise
from operator import itemgetter

from msgspec import UNSET

from geltrun.model.deployment import Network
from geltrun.model.events import LogGap, MigrationStepApplied, PlanAccepted, RouterStarted
from geltrun.model.plan import ForwardingKind
from geltrun.model.policy import NO_POLICY, OperatorPolicy
from geltrun.model.settings import TIME_TOLERANCE_S
from geltrun.ops.history.faults import ROUTER_FAULTS, FaultInterval
from geltrun.ops.history.node_logs import ForwardingState, NodeLog, NodeLogs

Policies = frozenset[OperatorPolicy]  # of which at least one must hold
_Changes = Sequence[tuple[float, Policies]]  # by ascending time, from -inf


@dataclass(frozen=True, eq=False)
class PolicyTimeline:
    """The tags of the policies are those of the network that ``from_logs`` returns with it."""

    changes: Sequence[tuple[float, Policies]] = (
        (-math.inf, frozenset([NO_POLICY])),
    )  # of any router
    router_changes: Mapping[int, _Changes] = field(default_factory=dict)  # empty with one policy
    loaded_changes: _Changes = ()  # those of the deployments that any router has loaded; likewise

    @classmethod
    def from_logs(
        cls,
        networks: Mapping[str, Network],
        merged: Network,
        logs: NodeLogs,
        states: Mapping[int, Sequence[ForwardingState]],
        faults: Sequence[FaultInterval],
        skew_s: float,
    ) -> tuple["PolicyTimeline", Network]:
        """``networks`` is by deployment ID, starts with the first, and has the run's numbering."""
        policies, merged = _merge_tags(networks, merged)
        first_id = next(iter(policies))
        merged = replace(merged, operator_policy=policies[first_id] or UNSET)
        if len(set(policies.values())) == 1:
            return cls([(-math.inf, frozenset(policies.values()))]), merged

        def list_changes(id_changes: Iterable[tuple[float, set[str]]]) -> _Changes:
            return [
                (time_s, frozenset(policies[name] for name in names & policies.keys()))
                for time_s, names in id_changes
            ]

        bindings, loads, margin_s = {}, {}, skew_s + TIME_TOLERANCE_S
        for router in range(merged.topology.router_count):
            log = logs.get_router_log(router)
            bindings[router] = list_changes(_list_bindings(log, states[router], first_id, margin_s))
            loads[router] = list_changes(_list_loaded_ids(log, first_id, margin_s))
        changes, loaded_changes = (_merge_changes(each, faults) for each in (bindings, loads))
        return cls(changes, bindings, loaded_changes), merged

    @cached_property
    def policies(self) -> Policies:
        """Every policy that bound a router."""
        return self.find_policies(-math.inf, math.inf)

    def find_policies(self, start_s: float, end_s: float) -> Policies:
        """Return those that bound any router at some instant of the period."""
        return _select_policies(self.changes, start_s, end_s)

    def find_loaded_policies(self, time_s: float) -> Policies:
        """Return those that any router had loaded. Policers pass the highest of their ceilings."""
        return _select_policies(self.loaded_changes or self.changes, time_s, time_s)

    def list_periods(
        self, router: int, start_s: float, end_s: float
    ) -> Iterator[tuple[float, float, Policies]]:
        """Divide a period at each change of what binds ``router``. No part is empty."""
        changes = self.router_changes.get(router, self.changes)
        for (since_s, policies), (until_s, _) in pairwise([*changes, (end_s, frozenset())]):
            if max(since_s, start_s) < min(until_s, end_s):
                yield max(since_s, start_s), min(until_s, end_s), policies


def _merge_changes(
    router_changes: Mapping[int, _Changes], faults: Iterable[FaultInterval]
) -> _Changes:
    """A router that is down keeps no policy in force."""
    outages = defaultdict(list)
    for fault in faults:
        if fault.kind in ROUTER_FAULTS:
            outages[fault.target].append(fault)
    steps: dict[float, Counter[OperatorPolicy]] = defaultdict(Counter)
    for router, changes in router_changes.items():
        boundaries_s = (at_s for each in outages[router] for at_s in (each.start_s, each.end_s))
        previous: Policies = frozenset()
        for time_s in sorted({*dict(changes), *boundaries_s}):
            steps[time_s].subtract(previous)
            is_down = any(each.covers_time(time_s) for each in outages[router])
            previous = frozenset() if is_down else _select_policies(changes, time_s, time_s)
            steps[time_s].update(previous)
    merged, router_counts = [router_changes[0][0]], Counter[OperatorPolicy]()
    for time_s in sorted(steps):
        router_counts.update(steps[time_s])
        if (policies := frozenset(+router_counts)) and policies != merged[-1][1]:
            merged.append((time_s, policies))
    return merged


def _select_policies(changes: _Changes, start_s: float, end_s: float) -> Policies:
    start, stop = (bisect_right(changes, at_s, key=itemgetter(0)) for at_s in (start_s, end_s))
    return frozenset().union(*(policies for _, policies in changes[start - 1 : stop]))


def _list_loaded_ids(
    log: NodeLog, first_id: str, margin_s: float
) -> Iterator[tuple[float, set[str]]]:
    """Yield the IDs of the loaded deployments at each step. Its time is exact to ``margin_s``."""
    yield (time_s := -math.inf), (loaded_ids := {first_id})
    for step in log.select_events(MigrationStepApplied):
        previous_ids, loaded_ids = loaded_ids, {step.deployment_id, step.other_id} - {""}
        yield (time_s := max(time_s, step.time_s - margin_s)), previous_ids | loaded_ids
        yield (time_s := max(time_s, step.time_s + margin_s)), loaded_ids


def _list_bindings(
    log: NodeLog, states: Iterable[ForwardingState], first_id: str, margin_s: float
) -> Iterator[tuple[float, set[str]]]:
    """Yield the IDs of the deployments that the routing may be of, at each change of them.

    ``states`` are those of ``log``, with corrected times. Other times are exact to ``margin_s``.
    """
    active_id, loaded_ids, binding_ids = first_id, {first_id}, {first_id}
    yield (time_s := -math.inf), binding_ids
    new_plan_id, state_times_s = "", (state.time_s for state in states)
    for event in log.events:
        previous_ids = binding_ids
        if isinstance(event, MigrationStepApplied):
            active_id, loaded_ids = (
                event.deployment_id,
                {event.deployment_id, event.other_id} - {""},
            )
            binding_ids, at_s = loaded_ids & {active_id, *binding_ids}, event.time_s
            at_s += margin_s if binding_ids < previous_ids else -margin_s
        elif isinstance(event, RouterStarted | LogGap):  # Its plan may be of either deployment.
            binding_ids, at_s = loaded_ids, event.time_s - margin_s
        elif isinstance(event, ForwardingState):
            at_s = next(state_times_s)
            if new_plan_id or event.lease_state is ForwardingKind.SAFE:
                binding_ids, new_plan_id = {new_plan_id} & loaded_ids or {active_id}, ""
        elif isinstance(event, PlanAccepted):
            new_plan_id = event.deployment_id or active_id
        if binding_ids != previous_ids:
            yield (time_s := max(time_s, at_s)), binding_ids


def _merge_tags(
    networks: Mapping[str, Network], merged: Network
) -> tuple[dict[str, OperatorPolicy], Network]:
    """Give each distinct membership of a tag its own name, and put them all in ``merged``."""
    names: dict[tuple[str, tuple[int, ...], tuple[int, ...]], str] = {}  # by tag, links and sites
    policies = {}
    for deployment_id, network in networks.items():
        policy, topology, renamed = network.get_operator_policy(), network.topology, {}
        for tag in sorted(policy.tags):
            links, sites = (topology.link_tags or {}), (topology.site_tags or {})
            name = f"{tag}@{deployment_id}" if tag in names.values() else tag
            renamed[tag] = names.setdefault((tag, links.get(tag, ()), sites.get(tag, ())), name)
        policies[deployment_id] = replace(
            policy,
            ceilings=tuple(
                replace(rule, tags=tuple(map(renamed.__getitem__, rule.tags)))
                for rule in policy.ceilings
            ),
            exclusions=tuple(
                replace(rule, tags=tuple(map(renamed.__getitem__, rule.tags)))
                for rule in policy.exclusions
            ),
        )
    if not names:
        return policies, merged
    link_tags = {name: links for (_, links, _), name in names.items()}
    site_tags = {name: sites for (_, _, sites), name in names.items()}
    topology = replace(merged.topology, link_tags=link_tags, site_tags=site_tags)
    return policies, replace(merged, topology=topology)
