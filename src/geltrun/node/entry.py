"""The entry point of a node process. Its caller supplies the function that loads the role."""

import asyncio
import ctypes
import errno
import gc
import logging
import signal
import socket
from collections.abc import Callable, Coroutine, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from geltrun.clock import node_clock
from geltrun.model.errors import InputError, RunError
from geltrun.model.node import NodeId, Role
from geltrun.model.settings import LEASE_CYCLES
from geltrun.node.authentication import Authenticator
from geltrun.node.context import STORE_FILE_NAME, NodeContext
from geltrun.node.frames.sockets import raise_descriptor_limit
from geltrun.node.input_files import sync_input_files
from geltrun.node.inventory import Inventory, InventoryEntry
from geltrun.node.metrics import Metric, Sample, SampleSource
from geltrun.node.monitoring.certificate_expiry import compute_expiry, has_name_mismatch
from geltrun.node.monitoring.endpoint import build_tls_context, collect_node_samples, serve_metrics
from geltrun.node.monitoring.event_metrics import MonitoredEventLog
from geltrun.node.monitoring.logs import configure_logging, log_in_background
from geltrun.node.timer import NodeEventLoop
from geltrun.node.transport import Connector, read_credentials
from geltrun.storage.background_log import CompletionFlag
from geltrun.storage.files import hold_lock
from geltrun.storage.log_segments import DEFAULT_RETAINED_MIB, Retention
from geltrun.storage.run_directory import NODE_LOCK_NAME, RunDirectory
from geltrun.storage.store import SqliteStore, StoreError
from geltrun.storage.store_lineage import check_lineage

M_TRIM_THRESHOLD, M_MMAP_THRESHOLD, M_ARENA_MAX = -1, -3, -8  # parameters of glibc's mallopt
MAX_RETAINED_BYTES = 32 << 20
# What installers write to /etc/hosts for a machine's own name. Other machines resolve it otherwise.
OWN_NAME_ADDRESSES = {"127.0.0.1", "127.0.1.1", "::1"}

Serve = Callable[[NodeContext], Coroutine[None, None, None]]

logger = logging.getLogger(__name__)


class NodeCrashError(RunError):
    """The node has logged the cause."""


@dataclass(frozen=True)
class NodeOptions:
    directory: RunDirectory
    inventory: Inventory
    node: NodeId
    listen_host: str | None = None  # default: the host in the inventory
    is_insecure: bool = False
    unix_peers: frozenset[NodeId] = frozenset()  # the nodes of its supervisor, including itself
    retained_log_mib: int = DEFAULT_RETAINED_MIB
    solver_server_path: str = ""  # of its supervisor

    @property
    def data_directory(self) -> Path:
        return self.directory.root / self.inventory.get_entry(self.node).data_directory

    @property
    def listen_entry(self) -> InventoryEntry:
        entry = self.inventory.get_entry(self.node)
        return replace(entry, host=self.listen_host or entry.host)

    def get_listen_address(self) -> str:
        """Raise ``InputError`` if the node would use plain text beyond loopback unasked."""
        if not self.is_insecure and not self.directory.certificate_directory.exists():
            Inventory({str(self.node): self.listen_entry}).check_loopback()
            self.inventory.check_loopback()
        return self.listen_entry.address

    def resolve_listen_entry(self) -> InventoryEntry:
        """Use every address if the host's name stands for loopback only on this machine."""
        entry = self.listen_entry
        if self.listen_host or entry.is_loopback:
            return entry
        with suppress(socket.gaierror, UnicodeError):  # ``NodeContext.serve`` reports them.
            addresses = {info[4][0] for info in socket.getaddrinfo(entry.host, entry.port)}
            if addresses <= OWN_NAME_ADDRESSES:
                return replace(entry, host="0.0.0.0")
        return entry

    def build_connector(self) -> Connector:
        """Raise ``InputError`` if the node has neither a certificate nor the cluster key."""
        name = str(self.node)
        credentials = read_credentials(self.directory.certificate_directory, name)
        return Connector(
            self.inventory,
            credentials,
            Authenticator.from_directory(self.directory, name),
            is_loopback_only=credentials is None and not self.is_insecure,
        )

    @contextmanager
    def lock_node(self, lock_name: str) -> Iterator[None]:
        """Raise ``RunError`` if the node runs already, from this directory or from another."""
        entry = self.resolve_listen_entry()
        family = socket.AF_INET6 if ":" in entry.host else socket.AF_INET
        with ExitStack() as stack:
            try:
                stack.enter_context(hold_lock(self.data_directory / lock_name))
            except OSError as error:  # Its volume may not be mounted yet.
                raise RunError(f"{self.node} cannot use its data_directory: {error}") from error
            try:
                with socket.socket(family) as probe:
                    probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    probe.bind((entry.host, entry.port))
            except OSError as error:  # ``NodeContext.serve`` reports any other error.
                if error.errno == errno.EADDRINUSE:
                    raise RunError(
                        f"{self.node} cannot listen on {entry.address}:"
                        " a process is already running there"
                    ) from error
            yield


def run_node(
    options: NodeOptions,
    load_role: Callable[[NodeOptions], Serve],
    wait_for_start: Callable[[], None] = lambda: None,
    log_path: Path | None = None,
    completion_flag: CompletionFlag | None = None,
) -> None:
    """Load the node, call ``wait_for_start``, and serve until SIGTERM or SIGINT."""
    options.get_listen_address()  # It checks the addresses before any file is written.
    raise_descriptor_limit()
    node_clock.reset_offset()  # A forked process has its parent's.
    with options.lock_node(NODE_LOCK_NAME):
        configure_malloc(options.node.role)
        message_counts = configure_logging(options.node, log_path)
        connector = options.build_connector()
        if connector.credentials:
            _check_certificate(options, connector.credentials.authority)
        if options.node.role is not Role.REPLAYER:
            with closing(SqliteStore(options.data_directory / STORE_FILE_NAME)) as store:
                owner = f"{options.node} of cluster {connector.authenticator.cluster_id}"
                store.bind_owner(owner)
                if options.node.role is Role.ROUTER:
                    check_lineage(store, owner, is_before_first_cycle(options.directory))
        with _log_crash(expected_errors=(InputError, RunError)):
            serve = load_role(options)
            sync_input_files(options.directory, options.node)
        gc.freeze()
        wait_for_start()
        runner = asyncio.Runner(loop_factory=NodeEventLoop)
        with _log_crash(), log_in_background(), runner:
            service = _serve_node(serve, options, connector, message_counts, completion_flag)
            runner.run(run_until_terminated(service))


def _check_certificate(options: NodeOptions, authority: bytes) -> None:
    """Refuse a router that can have no link. One with Unix streams still carries its safe plan."""
    node, directory = options.node, options.directory.certificate_directory
    routers = {peer for peer in options.unix_peers | {node} if peer.role is Role.ROUTER}
    tls = build_tls_context(directory, node)
    if routers == {node} and has_name_mismatch(tls, authority, str(node)):
        raise InputError(
            f"{directory / f'{node}.pem'} was not issued to {node}, so its peers would refuse it;"
            f" copy {node}.pem and {node}.key from the output of `geltrun certify`"
        )


@contextmanager
def _log_crash(expected_errors: tuple[type[Exception], ...] = ()) -> Iterator[None]:
    """Even an ``InputError`` of a node that has loaded is a crash, which a restart may cure."""
    try:
        yield
    except expected_errors:
        raise
    except Exception as error:
        logger.exception("the node failed")
        is_reported = isinstance(error, InputError | RunError)
        raise NodeCrashError(str(error) if is_reported else repr(error)) from error


def configure_malloc(role: Role) -> None:
    with suppress(AttributeError):  # another C library
        mallopt = ctypes.CDLL(None).mallopt
        if role is Role.ROUTER:  # Each thread's arena would retain the buffers that it has freed.
            mallopt(M_ARENA_MAX, 1)
        else:  # Each temporary array would be returned to the kernel, and then faulted in again.
            mallopt(M_MMAP_THRESHOLD, MAX_RETAINED_BYTES // 2)
            mallopt(M_TRIM_THRESHOLD, MAX_RETAINED_BYTES)


async def _serve_node(
    serve: Serve,
    options: NodeOptions,
    connector: Connector,
    message_counts: Mapping[str, int],
    completion_flag: CompletionFlag | None,
) -> None:
    directory, entry, tls = options.directory, options.resolve_listen_entry(), None
    manifest = directory.read_manifest()
    sources: list[SampleSource] = [
        partial(collect_node_samples, manifest.settings, options.data_directory, message_counts)
    ]
    if connector.credentials:
        tls = build_tls_context(directory.certificate_directory, options.node)
        expiry_s = compute_expiry(tls, connector.credentials.authority, str(options.node))
        sources.append(lambda: [Sample(Metric.CERTIFICATE_EXPIRY_TIMESTAMP_SECONDS, expiry_s)])
    last_expiry_s = manifest.settings.get_cycle_start(manifest.cycle_count + LEASE_CYCLES)
    retention = Retention(last_expiry_s, options.retained_log_mib << 20)
    log_path = directory.get_event_log_path(options.node)
    event_log = MonitoredEventLog(log_path, retention, completion_flag)
    sources.append(event_log.collect_samples)
    context = NodeContext(
        options.node,
        manifest.settings,
        directory.deployment_directory,
        options.data_directory,
        event_log,
        connector,
        entry.address,
        sources,
        options.unix_peers,
        options.solver_server_path,
    )
    with closing(event_log), serve_metrics(entry.host, entry.metrics_port, sources, tls):
        await serve(context)


async def run_until_terminated(service: Coroutine[None, None, None]) -> None:
    task = asyncio.create_task(service)
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
    with suppress(asyncio.CancelledError):
        await task


def is_before_first_cycle(directory: RunDirectory) -> bool:
    """``geltrun run`` leaves ``epoch_s`` at 0 until every node has loaded."""
    settings = directory.read_manifest().settings
    return settings.epoch_s == 0 or settings.is_before_epoch(node_clock.read_time())


def initialize_store(options: NodeOptions, initial_record: bytes) -> None:
    """No plan exists before cycle 0. Later a missing store cannot be told from a lost disk."""
    if is_before_first_cycle(options.directory):
        store_path = options.data_directory / STORE_FILE_NAME
        with closing(SqliteStore(store_path)) as store, suppress(StoreError):
            if store.load() is None:
                store.save(initial_record)
