"""The controller's control plane (signatures; the implementation follows)."""

from collections.abc import Iterable

from geltrun.controller.planning_job import PlanningJob, PlanningResult
from geltrun.model.deployment import ControllerConfig
from geltrun.model.events import EventSink
from geltrun.model.messages import RouterReply, RouterRequest, RouterStatus
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import Telemetry
from geltrun.storage.store import Store


def build_initial_record(config: ControllerConfig) -> bytes:
    return config.deployment_id.encode()


class Controller:
    def __init__(
        self,
        config: ControllerConfig,
        settings: ClusterSettings,
        store: Store,
        log: EventSink,
        now_s: float,
        instance_nonce: int,
    ) -> None:
        raise NotImplementedError

    def receive_telemetry(self, samples: Iterable[Telemetry], now_s: float) -> None:
        raise NotImplementedError

    def receive_reply(self, reply: RouterReply, now_s: float) -> None:
        raise NotImplementedError

    def receive_status(self, status: RouterStatus, now_s: float) -> None:
        raise NotImplementedError

    def start_planning(self, now_s: float) -> PlanningJob | None:
        raise NotImplementedError

    def finish_planning(self, result: PlanningResult, now_s: float) -> None:
        raise NotImplementedError

    def advance(self, now_s: float) -> list[RouterRequest]:
        raise NotImplementedError

    def get_next_deadline(self) -> float:
        """Return when ``advance`` must next be called; ``math.inf`` if no timer is set."""
        raise NotImplementedError
