"""A node's ``/metrics`` endpoint. It computes nothing between scrapes."""

import logging
import shutil
import ssl
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path

import prometheus_client

from geltrun.clock import node_clock
from geltrun.model.errors import RunError
from geltrun.model.node import NodeId
from geltrun.model.settings import ClusterSettings
from geltrun.node.caller_limits import CPU_FRACTION
from geltrun.node.cpu_budget import CpuBudget
from geltrun.node.http_server import Request, Response, serve_http
from geltrun.node.metrics import Metric, Sample, SampleSource, label_samples
from geltrun.node.transport import OBSERVER, OPERATOR

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"

logger = logging.getLogger(__name__)


@dataclass(frozen=True, eq=False)
class _SampleCollector:
    sources: Sequence[SampleSource]

    def collect(self) -> Iterable[prometheus_client.Metric]:
        families = {metric: metric.build_family() for metric in Metric}
        for collect_samples in self.sources:
            for metric, value, label_values in collect_samples():
                families[metric].add_metric(label_values, value)
        return [family for family in families.values() if family.samples]


@contextmanager
def serve_metrics(
    host: str, port: int | None, sources: Sequence[SampleSource], tls: ssl.SSLContext | None
) -> Iterator[None]:
    """Serve during the block, if there is a ``port``. Failing to listen does not stop the node."""
    registry = prometheus_client.CollectorRegistry()
    registry.register(_SampleCollector(sources))
    prometheus_client.ProcessCollector(registry=registry)

    async def build_response(request: Request) -> Response:
        if request.peer_name not in (None, OBSERVER, OPERATOR):
            detail = f"certificate {request.peer_name!r} may not read metrics"
            return Response(detail.encode(), status=HTTPStatus.FORBIDDEN)
        if request.path != "/metrics":
            return Response(b"the only path is /metrics", status=HTTPStatus.NOT_FOUND)
        return Response(prometheus_client.generate_latest(registry), CONTENT_TYPE)

    with ExitStack() as stack:
        if port is not None:
            try:
                budget = CpuBudget(CPU_FRACTION)
                stack.enter_context(serve_http(host, port, build_response, tls, budget))
            except OSError as error:
                logger.error("cannot serve metrics on host %s, port %d: %s", host, port, error)
        yield


def build_tls_context(certificate_directory: Path, node: NodeId) -> ssl.SSLContext:
    """Return a server context that requires a client certificate of the cluster's authority."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.verify_mode = ssl.CERT_REQUIRED
    try:
        context.load_verify_locations(certificate_directory / "authority.pem")
        context.load_cert_chain(
            certificate_directory / f"{node}.pem", certificate_directory / f"{node}.key"
        )
    except ssl.SSLError as error:  # A retry can succeed if the files are being copied.
        raise RunError(
            f"cannot load {node}.pem, {node}.key and authority.pem from {certificate_directory}:"
            f" {error}"
        ) from error
    return context


def collect_node_samples(
    settings: ClusterSettings, data_directory: Path, message_counts: Mapping[str, int]
) -> Iterator[Sample]:
    yield Sample(Metric.CYCLE, settings.get_cycle(node_clock.read_time()))
    yield Sample(Metric.CYCLE_SECONDS, settings.cycle_s)
    yield Sample(Metric.WALL_CLOCK_OFFSET_SECONDS, node_clock.read_wall_offset())
    with suppress(OSError):
        yield Sample(Metric.DISK_FREE_BYTES, shutil.disk_usage(data_directory).free)
    yield from label_samples(Metric.LOG_MESSAGES_TOTAL, message_counts.items())
