"""The adapter that runs an operator's command (see ``ops.operations.commands``) in a cluster."""

from collections.abc import Callable, Collection
from functools import partial

from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.environment import Machine
from geltrun.lab.simulation.scheduler import Action
from geltrun.model.errors import InputError, RunError
from geltrun.model.intent import OperationalState
from geltrun.model.node import NodeId, Role
from geltrun.ops.operations.commands import Command, Round

FIRST_RETRY_DELAY_S = 0.02
MAX_ATTEMPT_COUNT = 9  # with delays that double, to about 10 s in all


class CommandRunner:
    """A call can be lost, duplicated, or delayed until long after its command has ended."""

    def __init__(
        self,
        cluster: SimulatedCluster,
        command: Command[None],
        report_error: Callable[[Exception | None], object],
        unreachable_routers: Collection[int] = (),
    ) -> None:
        """Start ``command``. At its end, ``report_error`` gets None if it was confirmed."""
        self._cluster = cluster
        self._command = command
        self._report_error = report_error
        self._unreachable_sites = unreachable_routers
        self._machine = Machine(NodeId(Role.REPLAYER, 0), cluster.supervisor_log, None)
        self._start_round(command.__next__)

    def _start_round(self, resume_command: Callable[[], Round]) -> None:
        try:
            current = resume_command()
        except StopIteration:
            self._report_error(None)
        except (InputError, RunError) as error:
            self._report_error(error)
        else:
            self._send_calls(current, {}, 0)

    def _send_calls(
        self, current: Round, states: dict[int, OperationalState], attempt: int
    ) -> None:
        routers = current.find_pending_routers(states) if attempt else current.writes
        if not routers or attempt == MAX_ATTEMPT_COUNT:
            self._start_round(partial(self._command.send, dict(states)))
            return
        for router in sorted(set(routers).difference(self._unreachable_sites)):
            self._send_message(router, partial(self._deliver_call, router, current, states))
        retry = partial(self._send_calls, current, states, attempt + 1)
        self._cluster.scheduler.call_later(FIRST_RETRY_DELAY_S * 2**attempt, retry)

    def _deliver_call(
        self, router_index: int, current: Round, states: dict[int, OperationalState]
    ) -> None:
        def process_call(now_s: float) -> None:
            router.core.receive_intent(current.writes[router_index], now_s)
            state = router.core.get_operational_state()
            send_reply = partial(
                self._send_message, router_index, lambda: states.update({router_index: state})
            )
            router.sequencer.call_when_applied(object(), send_reply)

        if router_index in self._cluster.routers:
            router = self._cluster.routers[router_index]
            router.run_step(process_call)

    def _send_message(self, router: int, deliver_message: Action) -> None:
        machine = self._cluster.machines[NodeId(Role.ROUTER, router)]
        for delay_s in self._cluster.environment.draw_message_delays(self._machine, machine):
            self._cluster.scheduler.call_later(delay_s, deliver_message)
