"""The router's control plane (signatures; the implementation follows)."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import RouterConfig
from geltrun.model.events import EventSink
from geltrun.model.messages import LinkAdvertisement, RouterReply, RouterRequest, RouterStatus
from geltrun.model.plan import PolicyTable
from geltrun.model.settings import ClusterSettings


@dataclass(frozen=True)
class PendingWrite:
    record: bytes


def build_initial_record(config: RouterConfig) -> bytes:
    return config.deployment_id.encode()


class Router:
    policies: PolicyTable

    def __init__(
        self,
        config: RouterConfig,
        settings: ClusterSettings,
        record: bytes | None,
        log: EventSink,
        now_s: float,
        boot_nonce: int,
    ) -> None:
        raise NotImplementedError

    def begin_request(self, request: RouterRequest, now_s: float) -> RouterReply | PendingWrite:
        raise NotImplementedError

    def finish_request(self, pending: PendingWrite, is_durable: bool, now_s: float) -> RouterReply:
        raise NotImplementedError

    def set_offered(self, offered_gbps: FloatArray, now_s: float) -> None:
        raise NotImplementedError

    def set_down_links(
        self, own_down_links: Collection[int], now_s: float
    ) -> list[LinkAdvertisement]:
        raise NotImplementedError

    def receive_advertisements(
        self, advertisements: Iterable[LinkAdvertisement], now_s: float
    ) -> list[LinkAdvertisement]:
        raise NotImplementedError

    def advance(self, now_s: float) -> None:
        raise NotImplementedError

    def get_next_deadline(self) -> float:
        """Return when ``advance`` must next be called; ``math.inf`` if no timer is set."""
        raise NotImplementedError

    def get_status(self) -> RouterStatus:
        raise NotImplementedError
