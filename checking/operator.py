"""A fault schedule during which operators drain, freeze, migrate and switch shares concurrently.

They run the shipped commands. Migrations are between two deployments whose shares are opposite.
The first two invariants replace the one on a slice's share:

capacity   On each arc, the allowances of all routers sum to at most 1.
policer    A slice's allowances on an arc never exceed what the arc's policer passes, and the
           policers of an arc together pass at most its capacity.
confirmed  In the end every node follows the last confirmed command on each subject, or a command
           that did not end before that one started.
completion In the end, repeating the commands finishes a migration or a change of the share mode.

Any number of disks can be lost or restored, but not the last of three or more copies of a record.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field, replace
from math import inf

import numpy as np

from checking.command_runner import CommandRunner
from checking.contended_network import build_adversarial_controller
from checking.fuzzing import SETTINGS, FaultSchedule
from checking.invariants import TOLERANCE, CheckedCluster, InvariantError
from geltrun.lab.simulation.processes import Process, RouterProcess
from geltrun.model.codec import decode_value
from geltrun.model.deployment import ControllerConfig, Deployment, RouterConfig
from geltrun.model.intent import (
    SHARE_MODE_KEY,
    IntentKey,
    IntentKind,
    IntentRecord,
    Version,
    select_latest,
)
from geltrun.model.migration import LoadedDeployments, Step
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import Allowance, Routing
from geltrun.model.settings import LEASE_CYCLES
from geltrun.model.shares import ShareMode
from geltrun.ops.operations import ballot, commands
from geltrun.ops.operations.commands import Command
from geltrun.router.lease import RouterRecord

FOLLOW_INTERVAL_S = 3.0
PROMISED_COPY_COUNT = 3
DRAINED_LINK_COUNT = 3
SHORT_FAULT_WEIGHT = 40  # each of the four other scales of duration has weight 1
OVERLAP_PROBABILITY = 0.03


@dataclass(frozen=True, eq=False)
class MigratingDeployment(Deployment):
    """Starts a router on the first deployment, and a controller on the one that it followed."""

    deployments: dict[str, Deployment] = field(default_factory=dict)
    controller_ids: dict[int, str] = field(default_factory=dict)

    @classmethod
    def from_deployment(
        cls, first: Deployment, second: Deployment | None = None
    ) -> "MigratingDeployment":
        both = first, second or _reverse_shares(first)
        return cls(**vars(first), deployments={each.deployment_id: each for each in both})

    def build_controller_config(self, slice_index: int) -> ControllerConfig:
        deployment_id = self.controller_ids.get(slice_index, self.deployment_id)
        return self.deployments[deployment_id].build_controller_config(slice_index)


@dataclass
class _Operation:
    value: object
    started_at_s: float
    confirmed_at_s: float = inf


class OperatedCluster(CheckedCluster):
    deployment: MigratingDeployment

    def start_nodes(self) -> None:
        self._operations: dict[IntentKey, list[_Operation]] = {}
        self._copy_holders: dict[IntentRecord, set[int]] = defaultdict(set)  # at any time
        self.running_command_count = 0
        self._checked_down_links: list[frozenset[int]] = []
        super().start_nodes()
        self._follow_routers()

    def load_router_config(self, router: int, selection: LoadedDeployments) -> RouterConfig:
        other = self.deployment.deployments.get(selection.other_id)
        return replace(
            self.deployment.deployments[selection.active_id].build_router_config(router),
            other=other.build_router_config(router) if other else None,
            is_prepared=selection.is_prepared,
        )

    def get_active_deployment(self, router: RouterProcess) -> Deployment:
        return self.deployment.deployments[router.core.config.deployment_id]

    def start_command(
        self,
        command: Command[None],
        values: dict[IntentKey, object],
        unreachable_routers: Collection[int] = (),
    ) -> list[Exception | None]:
        """``values`` is what the command promises. Return a list that receives its outcome."""

        def record_outcome(error: Exception | None) -> None:
            outcomes.append(error)
            self.running_command_count -= 1
            for operation in operations.values():
                operation.confirmed_at_s = inf if error else self.scheduler.now_s

        outcomes: list[Exception | None] = []
        operations = {key: _Operation(value, self.scheduler.now_s) for key, value in values.items()}
        for key, operation in operations.items():
            self._operations.setdefault(key, []).append(operation)
        self.running_command_count += 1
        CommandRunner(self, command, record_outcome, unreachable_routers)
        return outcomes

    def finish_commands(self) -> None:
        while self.running_command_count:
            self.run_until(self.scheduler.now_s + 0.1)

    def run_until_recovered(self, max_cycle_count: int) -> int:
        """First check and end the freezes: a frozen router without a plan stays on its safe one."""
        self.finish_commands()
        freezes = [key for key in self._operations if key.kind is IntentKind.FREEZE]
        if freezes:
            self.run_until(self.scheduler.now_s + self.settings.cycle_s + FOLLOW_INTERVAL_S)
            self.check_confirmed(freezes)
        for key in freezes:
            version = Version(int(self.scheduler.now_s * 1000))
            self.start_command(
                set_flag(self._topology.router_count, key, False, version), {key: False}
            )
        self.finish_commands()
        return super().run_until_recovered(max_cycle_count)

    def check_confirmed(self, keys: Collection[IntentKey] = ()) -> int:
        """Check ``keys``, or all, after the faults. Return the number of confirmed operations."""
        confirmed_count = 0
        for key in keys or self._operations:
            operations = self._operations[key]
            starts_s = [each.started_at_s for each in operations if each.confirmed_at_s < inf]
            since_s = max(starts_s, default=inf) - 2 * self.settings.clock_error_s
            allowed = {each.value for each in operations if each.confirmed_at_s >= since_s}
            values = self._collect_values(key)
            is_followed = len(values) == 1 and (values <= allowed or not starts_s)
            self._check_invariant(is_followed, "confirmed", key, "is", values, "after", operations)
            confirmed_count += len(starts_s)
        return confirmed_count

    def check_completion(self) -> bool:
        """Return whether the faults have left a migration or a change of mode unfinished."""

        def finish_changes() -> Command[None]:
            version = Version(int(self.scheduler.now_s * 1000))
            *_, target_id = self.deployment.deployments
            yield from migrate_slices(self.deployment, Step, target_id, (), version)

        states = [router.core.get_operational_state() for router in self.routers.values()]
        if not any(state.selection.other_id for state in states):
            return False
        for _ in range(LEASE_CYCLES + 1):
            outcomes = self.start_command(finish_changes(), {})
            self.finish_commands()
            if outcomes == [None]:
                return True
            self.run_until(self.scheduler.now_s + self.settings.cycle_s)
        raise InvariantError("completion", self.scheduler.now_s, str(outcomes[0]))

    def crash_process(self, process: Process, delay_s: float | None = None) -> None:
        content = process.machine.record
        is_last_copy = isinstance(process, RouterProcess) and self._has_last_copy(
            process.node.index
        )
        super().crash_process(process, delay_s)
        if is_last_copy:
            process.machine.record = content

    def _has_last_copy(self, router: int) -> bool:
        records = self._read_disk(router)
        other_routers = set(range(self._topology.router_count)) - {router}
        others = select_latest(record for each in other_routers for record in self._read_disk(each))
        for record in records:
            self._copy_holders[record].add(router)
        return any(
            self._count_holders(record) >= PROMISED_COPY_COUNT
            for record in self._copy_holders
            if record.key not in others or others[record.key] < record
        )

    def _count_holders(self, record: IntentRecord) -> int:
        """Return how many routers crashed with ``record``, or a later one of its key, on disk."""
        later = (each for each in self._copy_holders if each.key == record.key and each >= record)
        return len({router for each in later for router in self._copy_holders[each]})

    def _read_disk(self, router: int) -> tuple[IntentRecord, ...]:
        content = self.machines[NodeId(Role.ROUTER, router)].record
        return decode_value(content, RouterRecord).intent if content else ()

    def _collect_values(self, key: IntentKey) -> set[object]:
        """Return what the nodes have in force."""
        states = {
            router_index: each.core.get_operational_state()
            for router_index, each in self.routers.items()
        }
        match key.kind:
            case IntentKind.LINK_DRAIN:
                return {key.target in state.avoided_links for state in states.values()}
            case IntentKind.SITE_DRAIN:
                databases = (router.synchronizer.database for router in self.routers.values())
                return {key.target in each.link_state.drained_sites for each in databases}
            case IntentKind.ROUTER_DRAIN:
                databases = (router.synchronizer.database for router in self.routers.values())
                return {key.target in each.link_state.withdrawn_routers for each in databases}
            case IntentKind.FREEZE:
                return {process.core.is_frozen for process in self.controllers[key.target]}
            case IntentKind.DEPLOYMENT:
                return {
                    states[router_index].selection.active_id
                    for router_index in self.slice_routers[key.target]
                }
        return {state.share_mode for state in states.values()}

    def _follow_routers(self) -> None:
        """Restart a controller on its routers' deployment, as its service does."""
        for process in [each for processes in self.controllers.values() for each in processes]:
            if deployment_id := process.core.find_next_deployment():
                self.deployment.controller_ids[process.node.index] = deployment_id
                self.stop_controller(process)
                self.start_controller(process.machine)
        self.scheduler.call_later(FOLLOW_INTERVAL_S, self._follow_routers)

    def _list_forwarding_routers(self) -> list[RouterProcess]:
        """Return the routers whose traffic some neighbour accepts."""
        return [
            router
            for router_index, router in self.routers.items()
            if any(
                not other.synchronizer.bundles.get(router_index, frozenset())
                <= other.synchronizer.down_links
                for other in self.routers.values()
            )
        ]

    def _check_shares(self, slice_indexes: Collection[int] = ()) -> None:
        routers, total = self._list_forwarding_routers(), np.zeros(self.deployment.share.shape)
        for router in routers:
            total[router.slice_index] += self.compute_usable_allowance(router)
        self._check_invariant(total.sum(axis=0).max() <= 1 + TOLERANCE, "capacity", total)
        for router in select_trusted(routers):
            arcs = self._topology.find_outgoing_arcs(router.node.index)
            excess = total[:, arcs] - router.core.shares.policer_share
            self._check_invariant(excess.max() <= TOLERANCE, "policer", router.node, excess)
            policed = router.core.shares.policer_share.sum(axis=0)
            self._check_invariant(policed.max() <= 1 + TOLERANCE, "policer", router.node, policed)

    def _check_state(self) -> None:
        super()._check_state()
        down_links = [router.synchronizer.down_links for router in self.routers.values()]
        if down_links != self._checked_down_links:
            self._checked_down_links = down_links
            self._check_shares()


def select_trusted(routers: Iterable[RouterProcess]) -> list[RouterProcess]:
    """A router that is catching up may have an old policer and mode, but its allowance counts."""
    return [router for router in routers if router.core.admits_traffic]


def set_flag(router_count: int, key: IntentKey, is_set: bool, version: Version) -> Command[None]:
    states = yield from commands.read_quorum(range(router_count))
    yield from commands.write_flags(states, [key], is_set, version)


def migrate_slices(
    deployment: MigratingDeployment,
    steps: Collection[Step],
    target_id: str,
    slices: Collection[int],
    version: Version,
) -> Command[None]:
    (source_id,) = deployment.deployments.keys() - {target_id}
    current = ballot.Ballot(deployment.network.router_slice.tolist())
    yield from current.read_states()
    yield from current.acquire(version)
    for step in steps:
        yield from ballot.apply_migration_step(current, step, source_id, target_id, slices)


class OperatorSchedule(FaultSchedule):
    cluster: OperatedCluster

    def run(self) -> int:
        self.cluster.scheduler.call_later(1.0, self._start_commands)
        cycle_count = super().run()
        self.environment.fault_count["confirmed_operation"] += self.cluster.check_confirmed()
        self.environment.fault_count["unfinished_migration"] += self.cluster.check_completion()
        return cycle_count

    def _build_cluster(self, seed: int, network: object) -> CheckedCluster:
        scenario, first = self._draw_network(self._generator.randint(1, 4), seed % 10 == 0)
        return OperatedCluster(
            scenario,
            MigratingDeployment.from_deployment(first),
            self.settings,
            range(first.network.slice_count),
            self.environment,
            build_adversarial_controller,
        )

    def _start_commands(self) -> None:
        if self.environment.is_healed:
            return
        self._start_random_command()
        delay_s = self._generator.uniform(0, self._generator.choice([0.2, 2.0, SETTINGS.cycle_s]))
        self.cluster.scheduler.call_later(delay_s, self._start_commands)

    def _start_random_command(self) -> None:
        generator = self._generator
        clock_s = self.cluster.scheduler.now_s + generator.uniform(-1, 1) * SETTINGS.clock_error_s
        start_command = generator.choice(
            [self._start_flag_command] * 2 + [self._start_migration] * 5 + [self._start_mode_change]
        )
        start_command(Version(int(clock_s * 1000), generator.getrandbits(63)))

    def _start_flag_command(self, version: Version) -> None:
        generator, network = self._generator, self.cluster.deployment.network
        router_count = network.topology.router_count
        kind, count = generator.choice(
            [
                (IntentKind.LINK_DRAIN, DRAINED_LINK_COUNT),
                (IntentKind.SITE_DRAIN, router_count),
                (IntentKind.FREEZE, network.slice_count),
            ]
        )
        key, is_set = IntentKey(kind, generator.randrange(count)), generator.random() < 0.6
        unreachable_routers = [router for router in range(router_count) if generator.random() < 0.2]
        command = set_flag(router_count, key, is_set, version)
        self.cluster.start_command(command, {key: is_set}, unreachable_routers)

    def _start_migration(self, version: Version) -> None:
        generator, deployment = self._generator, self.cluster.deployment
        target_id = generator.choice(list(deployment.deployments))
        steps = [step for step in Step if generator.random() < 0.6]
        slices = generator.choice([[0], [1], [0, 1], [0, 1]])
        keys = [IntentKey(IntentKind.DEPLOYMENT, index) for index in slices if Step.COMMIT in steps]
        command = migrate_slices(deployment, steps, target_id, slices, version)
        self.cluster.start_command(command, dict.fromkeys(keys, target_id))

    def _start_mode_change(self, version: Version) -> None:
        mode = self._generator.choice([ShareMode.STATIC, ShareMode.DYNAMIC])
        routers = range(self.cluster.scenario.topology.router_count)
        command = commands.change_share_mode(routers, mode, version)
        self.cluster.start_command(command, {SHARE_MODE_KEY: mode})


class MigrationSchedule(OperatorSchedule):
    """Faults are mostly short and commands seldom overlap, so that many steps complete.

    A step needs every router and an unsuperseded ballot, which ``OperatorSchedule`` seldom leaves.
    """

    def run(self) -> int:
        self.environment.duration_scales_s += [0.1] * SHORT_FAULT_WEIGHT
        return super().run()

    def _start_commands(self) -> None:
        cluster, generator = self.cluster, self._generator
        if self.environment.is_healed:
            return
        if not cluster.running_command_count or generator.random() < OVERLAP_PROBABILITY:
            self._start_random_command()
        cluster.scheduler.call_later(generator.uniform(0, 1.0), self._start_commands)


def _reverse_shares(deployment: Deployment) -> Deployment:
    """Swap the slices' shares, and give each slice's whole safe allowance to its first router."""
    network, share = deployment.network, deployment.share[::-1]
    safe_routings = tuple(
        Routing(
            deployment.safe_routings[router].policies,
            Allowance.from_dense(share[index] * (router == network.find_slice_routers(index)[0])),
        )
        for router, index in enumerate(network.router_slice)
    )
    return replace(deployment, deployment_id="reversed", share=share, safe_routings=safe_routings)
