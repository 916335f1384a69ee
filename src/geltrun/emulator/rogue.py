"""A controller with a bug (signature; the implementation follows)."""

from geltrun.controller.core import Controller
from geltrun.model.deployment import ControllerConfig
from geltrun.model.events import EventSink
from geltrun.model.settings import ClusterSettings
from geltrun.storage.store import Store


class RogueController(Controller):
    def __init__(
        self,
        config: ControllerConfig,
        settings: ClusterSettings,
        store: Store,
        log: EventSink,
        now_s: float,
        instance_nonce: int,
        is_creeping: bool = False,
    ) -> None:
        raise NotImplementedError
