"""Runs the programs that a packet network needs, and owns what it creates on the machine."""

import ctypes
import os
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from geltrun.drivers.ovs.namespaces import THREAD_NAMESPACE_PATH, check_result, enter_namespace
from geltrun.model.errors import InputError, RunError

# Debian's package of each program.
PROGRAM_PACKAGES = {
    "ovs-vswitchd": "openvswitch-switch",
    "ovsdb-server": "openvswitch-switch",
    "ovs-vsctl": "openvswitch-switch",
    "ip": "iproute2",
    "tc": "iproute2",
    "ethtool": "ethtool",
}
COMMAND_TIMEOUT_S = 120.0
# At the end of its input, which also follows its parent's SIGKILL, it deletes its arguments and
# kills its process group.
WATCHDOG_SCRIPT = "trap '' HUP TERM; read line; rm -rf -- \"$@\"; kill -KILL 0"
# Packets are late if a switch or a sender waits for a core, and then arrive in a burst.
PACKET_NICENESS = -10
SOCKET_BUFFER_BYTES = 8 << 20

_NAMESPACE_SETTINGS = {
    "ipv6/conf/default/disable_ipv6": 1,
    "ipv4/ip_forward": 0,
    "ipv4/conf/all/rp_filter": 0,
    "ipv4/conf/default/rp_filter": 0,
}
_SYS_PIDFD_GETFD = 438
_SO_SNDBUFFORCE, _SO_RCVBUFFORCE = 32, 33


def list_missing_requirements() -> list[str]:
    packages = {package for name, package in PROGRAM_PACKAGES.items() if not _find_program(name)}
    missing = [f"the package {package}" for package in sorted(packages)]
    if os.geteuid():
        return ["root", *missing]
    try:
        with enter_namespace(None):
            pass
    except OSError as error:
        missing.append(f"permission to create network namespaces ({error.strerror})")
    if not Path("/dev/net/tun").exists():
        missing.append("the device /dev/net/tun")
    return missing


def check_requirements() -> None:
    if missing := list_missing_requirements():
        raise InputError(f"--data-plane ovs needs {' and '.join(missing)}")


def _find_program(name: str) -> str | None:
    return shutil.which(name) or shutil.which(name, path="/usr/local/sbin:/usr/sbin:/sbin")


def run_program(namespace_path: Path, command: Sequence[object], lines: Iterable[str] = ()) -> None:
    """Run ``command`` in a namespace; ``lines`` are its input.."""
    name, *arguments = map(str, command)
    try:
        with enter_namespace(namespace_path):
            result = subprocess.run(
                [_find_program(name) or name, *arguments],
                input="".join(f"{line}\n" for line in lines),
                text=True,
                capture_output=True,
                timeout=COMMAND_TIMEOUT_S,
            )
    except subprocess.TimeoutExpired as error:
        raise RunError(f"{name} did not finish within {COMMAND_TIMEOUT_S:g} s") from error
    if result.returncode:
        raise RunError(f"{name} failed in {namespace_path}: {' '.join(result.stderr.split())}")


def schedule_packet_process(process_id: int) -> None:
    """Give the process, and the threads that it starts later, priority on half of the cores.

    A switch wakes for every packet while a core is idle, so it would take any number of cores from
    the agents. On busy ones it forwards larger batches instead.
    """
    cores = sorted(os.sched_getaffinity(process_id))
    os.sched_setaffinity(process_id, cores[len(cores) // 2 :])
    with suppress(PermissionError):
        os.sched_setscheduler(process_id, os.SCHED_BATCH, os.sched_param(0))
        os.setpriority(os.PRIO_PROCESS, process_id, PACKET_NICENESS)


def enlarge_packet_buffers(process_id: int) -> None:
    """Open vSwitch has no setting for them, and the default is global.

    Its ports share one sending socket, whose buffer also holds the packets in their queues. With
    the default size, one full queue would make all ports drop.
    """
    call = ctypes.CDLL(None, use_errno=True).syscall
    with open(os.pidfd_open(process_id), "rb", buffering=0) as process:  # noqa: PTH123
        for path in list(Path(f"/proc/{process_id}/fd").iterdir()):
            with suppress(FileNotFoundError):
                if not str(path.readlink()).startswith("socket:"):
                    continue
                descriptor = call(_SYS_PIDFD_GETFD, process.fileno(), int(path.name), 0)
                if descriptor < 0 and not path.exists():
                    continue
                check_result(descriptor, "cannot access a socket of ovs-vswitchd")
                with socket.socket(fileno=descriptor) as copy:
                    for option in _SO_SNDBUFFORCE, _SO_RCVBUFFORCE:
                        if copy.family == socket.AF_PACKET:
                            copy.setsockopt(socket.SOL_SOCKET, option, SOCKET_BUFFER_BYTES)


class Sandbox:
    """Namespaces, daemons and a directory that all end with ``close``, or with this process.

    A namespace has no name. Only this process and its daemons refer to it, so the kernel removes
    it, and its interfaces, after the last of them.
    """

    def __init__(self, link_path: Path | None) -> None:
        """``link_path`` becomes a symbolic link to ``directory``, whose own path is short."""
        if link_path and link_path.is_symlink():
            link_path.unlink()
        if link_path and link_path.exists():
            raise InputError(f"{link_path} exists; expected to create a symbolic link there")
        self.directory = Path(tempfile.mkdtemp(prefix="geltrun-", dir="/run"))
        paths = [str(path) for path in (self.directory, link_path) if path]
        command = ["/bin/sh", "-c", WATCHDOG_SCRIPT, "sh", *paths]
        self._watchdog = subprocess.Popen(command, stdin=subprocess.PIPE, process_group=0)
        self._daemons: list[subprocess.Popen[bytes]] = []
        self._descriptors: list[int] = []
        if link_path:
            link_path.symlink_to(self.directory)

    def add_namespace(self, path: Path) -> None:
        with enter_namespace(None):
            self._descriptors.append(descriptor := os.open(THREAD_NAMESPACE_PATH, os.O_RDONLY))
            for name, value in _NAMESPACE_SETTINGS.items():
                with suppress(FileNotFoundError):  # a kernel without IPv6
                    Path("/proc/sys/net", name).write_text(str(value))
        path.symlink_to(f"/proc/{os.getpid()}/fd/{descriptor}")

    def start_daemon(
        self, namespace_path: Path, command: Sequence[object], environment: Mapping[str, str]
    ) -> subprocess.Popen[bytes]:
        """Its messages go to a file beside ``namespace_path``."""
        name, *arguments = map(str, command)
        with (
            enter_namespace(namespace_path),
            namespace_path.with_name(f"{name}.log").open("a") as log,
        ):
            daemon = subprocess.Popen(
                [_find_program(name) or name, *arguments],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**os.environ, **environment},
                process_group=self._watchdog.pid,
            )
        self._daemons.append(daemon)
        schedule_packet_process(daemon.pid)
        return daemon

    def close(self) -> None:
        for daemon in self._daemons:
            daemon.kill()
        for daemon in self._daemons:
            daemon.wait()
        self._watchdog.communicate()
        while self._descriptors:
            os.close(self._descriptors.pop())
