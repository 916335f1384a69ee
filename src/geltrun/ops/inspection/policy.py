"""The operator's policies that the routers have in force. A migration can have two."""

from collections import defaultdict
from dataclasses import dataclass

from geltrun.model.errors import InputError
from geltrun.model.policy import OperatorPolicy
from geltrun.ops.inspection.snapshot import Snapshot
from geltrun.storage.deployment import read_network
from geltrun.storage.selection import DeploymentCatalog


@dataclass(frozen=True)
class PolicyRow:
    policy: str
    deployment: str
    slices: list[int]
    routers: int


@dataclass(frozen=True)
class RuleRow:
    deployment: str
    rule: str


@dataclass(frozen=True)
class PolicyView:
    policies: list[PolicyRow]
    rules: list[RuleRow]


def describe_policies(snapshot: Snapshot) -> PolicyView:
    router_slices = defaultdict(list)
    for router, state in snapshot.reached_routers.items():
        router_slices[state.deployment_id].append(int(snapshot.network.router_slice[router]))
    view = PolicyView([], [])
    for deployment_id, slices in router_slices.items():
        policy = _read_policy(snapshot, deployment_id)
        name = "unknown" if policy is None else str(policy)
        view.policies.append(PolicyRow(name, deployment_id, sorted(set(slices)), len(slices)))
        rules = policy.describe_rules() if policy else []
        view.rules.extend(RuleRow(deployment_id, rule) for rule in rules)
    return view


def count_routers_by_policy(snapshot: Snapshot) -> dict[str, int] | None:
    """Return None if no router has a policy."""
    view, counts = describe_policies(snapshot), defaultdict[str, int](int)
    for row in view.policies:
        counts[row.policy] += row.routers
    return dict(counts) if view.rules else None


def _read_policy(snapshot: Snapshot, deployment_id: str) -> OperatorPolicy | None:
    """Return None if this copy of the cluster directory lacks the deployment."""
    cluster = snapshot.cluster
    if deployment_id == cluster.deployment_id:
        return cluster.network.get_operator_policy()
    catalog = DeploymentCatalog(cluster.directory.deployment_directory)
    try:
        return read_network(catalog.get_directory(deployment_id)).get_operator_policy()
    except InputError:
        return None
