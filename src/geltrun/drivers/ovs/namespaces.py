"""Linux network namespaces, each named by the path of a file that refers to it."""

import ctypes
import os
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

CLONE_NEWNET = 0x40000000
THREAD_NAMESPACE_PATH = Path("/proc/thread-self/ns/net")

_LIBC = ctypes.CDLL(None, use_errno=True)


def check_result(result: int, operation: str) -> int:
    """Raise ``OSError`` if ``result`` is the failure of a call to the C library."""
    if result < 0:
        raise OSError(ctypes.get_errno(), f"{operation}: {os.strerror(ctypes.get_errno())}")
    return result


@contextmanager
def enter_namespace(path: Path | None) -> Iterator[None]:
    """Move the calling thread to the namespace at ``path``, or to a new one. Do not await in it.

    The sockets and the processes that the block creates stay in that namespace.
    """
    with THREAD_NAMESPACE_PATH.open() as original:
        if path is None:
            check_result(_LIBC.unshare(CLONE_NEWNET), "cannot create a network namespace")
        else:
            with path.open() as target:
                check_result(_LIBC.setns(target.fileno(), CLONE_NEWNET), f"cannot enter {path}")
        try:
            yield
        finally:
            check_result(_LIBC.setns(original.fileno(), CLONE_NEWNET), "cannot leave a namespace")


def open_socket(path: Path, family: int) -> socket.socket:
    with enter_namespace(path):
        return socket.socket(family, socket.SOCK_RAW)
