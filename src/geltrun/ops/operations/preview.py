"""``--dry-run``, ``--force`` and the predicted loss of the commands that can lose traffic.

Predictions run in a thread, so that the command keeps renewing its turn.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Collection
from dataclasses import dataclass, replace

from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError
from geltrun.model.node import NodeId
from geltrun.model.plan import ForwardingKind
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.commands import Result, States, format_routers
from geltrun.ops.operations.guard import Change, Guard
from geltrun.ops.operations.impact import Reaction
from geltrun.ops.operations.migrate import find_migrated_routers, list_loaded_ids
from geltrun.ops.operations.result import PredictedLoss
from geltrun.ops.operations.runner import PreviewOptions
from geltrun.ops.operations.snapshot import ControllerPlan, Snapshot
from geltrun.storage.deployment import read_deployment
from geltrun.storage.worker_thread import WorkerThread

MAX_RECHECK_COUNT = 3
# A check may take this long even if the command's timeout, which is for the nodes, is shorter.
MIN_CHECK_TIMEOUT_S = 120.0
REACTION_WARNINGS = {
    Reaction.FROZEN_PLAN: "Slice {} is frozen: {} routers keep their paths, "
    "including those through a drained site.",
    Reaction.SAFE_PLAN: "Slice {} has no controller that plans for {} routers, or they cannot "
    "store its plans. They follow the change only on their safe plans.",
}


@dataclass(eq=False)
class Preview:
    client: OperatorClient
    guard: Guard  # of the last check

    async def review_change(self, options: PreviewOptions) -> bool:
        """Return whether to apply the change. Raise ``InputError`` if it is refused."""
        is_forced, is_dry_run = options.get("force"), options.get("dry_run")
        if is_dry_run or not is_forced:
            await self.report_prediction(is_required=True)
        if not is_forced:
            await self.check_change()
        if not (is_dry_run or is_forced):
            await self.repeat_check()
        return not is_dry_run

    async def check_change(self) -> None:
        try:
            await self._run_solver(self.guard.check_change, self._check_timeout_s)
        except InputError as error:
            raise InputError(f"{error}; pass --force to do it anyway") from error

    async def repeat_check(self) -> None:
        """Check again after a command that takes no turn, and once after a new fault."""
        for attempt in range(MAX_RECHECK_COUNT + 1):
            checked, states = self.guard, await self.client.fetch_quorum()
            deployments = checked.snapshot.deployments.values()
            self.guard = await _fetch_guard(self.client, checked.change, states, deployments)
            has_new_faults = not attempt and self.guard.snapshot.faults - checked.snapshot.faults
            has_changed = has_new_faults or self.guard.operator_inputs != checked.operator_inputs
            if not (has_changed and checked.change.is_reduction):
                return
            await self.check_change()
        raise InputError("other commands changed the cluster during each prediction; repeat it")

    async def report_prediction(self, is_required: bool = False) -> None:
        """A forced command waits for it only until its timeout."""
        snapshot, network = self.guard.snapshot, self.guard.deployment.network
        report_message = self.client.report_message
        for index in range(network.slice_count):
            routers = network.find_slice_routers(index)
            responding_routers = snapshot.routers.keys() & routers
            counts = Counter(snapshot.find_reaction(e, snapshot.faults) for e in responding_routers)
            for reaction, warning in REACTION_WARNINGS.items():
                if counts[reaction]:
                    report_message(
                        warning.format(index, f"{counts[reaction]} of its {len(routers)}")
                    )
        silent_routers, stopped_routers = self.guard.silent_sites, snapshot.stopped_routers
        for silent_group, text in (
            (silent_routers & stopped_routers, "is not counted"),
            (silent_routers - stopped_routers, "is taken from the deployment's forecast"),
        ):
            if silent_group:
                report_message(
                    f"No response from {format_routers(silent_group)}, whose traffic {text}."
                )
        try:
            timeout_s = self._check_timeout_s if is_required else self.client.timeout_s
            loss = await self._run_solver(self.guard.predict_loss, timeout_s)
        except InputError as error:
            if is_required:
                raise
            report_message(f"No prediction: {error}.")
            return
        rates_gbps = loss.offered_gbps, loss.total_gbps, loss.interactive_gbps
        self.client.result.predicted_loss = PredictedLoss(*map(float, rates_gbps))
        report_message(f"Predicted loss: {loss}.")

    @property
    def _check_timeout_s(self) -> float:
        return max(self.client.timeout_s, MIN_CHECK_TIMEOUT_S)

    async def _run_solver(self, function: Callable[[], Result], timeout_s: float) -> Result:
        """The process can exit while the thread still runs."""
        if not self.guard.snapshot.routers:
            raise InputError(
                "the loss is unknown, since no router reports its traffic;"
                " `geltrun status` names the devices that cannot be read"
            )
        try:
            return await asyncio.wait_for(WorkerThread("prediction").run(function), timeout_s)
        except TimeoutError:
            raise InputError(
                f"the loss is unknown after {timeout_s:g} s, which --timeout can extend"
            ) from None


async def fetch_preview(client: OperatorClient, change: Change, states: States) -> Preview:
    return Preview(client, await _fetch_guard(client, change, states, change.migration or ()))


async def _fetch_guard(
    client: OperatorClient, change: Change, states: States, known: Collection[Deployment]
) -> Guard:
    controllers, router_states = await asyncio.gather(
        client.fetch_controller_states(), client.fetch_router_states(states.keys())
    )
    routers = {each.status.router: each for each in router_states}
    deployments = {each.deployment_id: each for each in known}
    loaded_ids = {*list_loaded_ids(client.start_states), *list_loaded_ids(states)}
    loaded_ids |= {router.status.deployment_id for router in router_states}
    for each in loaded_ids - deployments.keys():
        deployments[each] = read_deployment(client.catalog.get_directory(each))
    snapshot = Snapshot(deployments, client.settings, routers, (), {})
    served_routers: set[int] = set()
    plans: dict[int, ControllerPlan] = {}

    async def read_controller(node: NodeId, deployment_id: str) -> None:
        router_indexes = set(snapshot.network.find_slice_routers(node.index))
        reached_routers = await client.probe_routers(
            node, responding_routers := router_indexes & routers.keys()
        )
        # A router refuses the plans of a controller that has not loaded its deployment.
        reached_routers = [
            router
            for router in reached_routers
            if routers[router].status.deployment_id == deployment_id
        ]
        if 2 * len(reached_routers) >= len(responding_routers):  # Otherwise it has no quorum.
            served_routers.update(router_indexes - responding_routers, reached_routers)
        is_frozen = node.index in {*snapshot.intent.frozen_slices, change.frozen_slice}
        if is_frozen and deployment_id in deployments:
            router_indexes -= {
                s for s, each in routers.items() if each.status.kind is ForwardingKind.PLAN
            }
            for router_index, routing in (
                await client.fetch_frozen_routings(node, router_indexes)
            ).items():
                plans[router_index] = ControllerPlan(deployment_id, routing)

    await asyncio.gather(*(read_controller(n, e.deployment_id) for n, e in controllers.items()))
    if change.migration:
        change = replace(change, migrated_routers=find_migrated_routers(states, *change.migration))
    snapshot = replace(snapshot, served_routers=served_routers, controller_plans=plans)
    return Guard(change, client.start_states, states, snapshot)
