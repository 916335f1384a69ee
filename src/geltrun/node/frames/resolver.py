"""Resolves host names, so that a slow or failed lookup affects only its own host.

Each name has at most one lookup in progress, in its own thread. libuv's pool runs only two at once,
and cannot cancel them. A connection attempt that gets no prompt result uses the previous one.
"""

import asyncio
import ipaddress
import os
import socket
import threading
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

REFRESH_TIMEOUT_S = 0.1  # how long an attempt waits for a lookup if the name has addresses already

Address = tuple[socket.AddressFamily, tuple[Any, ...]]  # as ``socket.connect`` takes it


@dataclass
class _Name:
    addresses: list[Address] = field(default_factory=list)  # of the last successful lookup
    lookup: Future[None] | None = None


_names: dict[tuple[str, int], _Name] = {}  # by host and port
os.register_at_fork(after_in_child=_names.clear)  # The child lacks the threads.


async def resolve_host(host: str, port: int) -> list[Address]:
    """Return at least one address, or raise ``OSError``."""
    with suppress(ValueError):
        family = socket.AF_INET if ipaddress.ip_address(host).version == 4 else socket.AF_INET6
        return [(family, (host, port))]
    name = _names.setdefault((host, port), _Name())
    if not name.lookup or name.lookup.done():
        name.lookup = Future()
        name.lookup.set_running_or_notify_cancel()  # No waiter can then cancel it.
        threading.Thread(target=_run_lookup, args=(host, port, name), daemon=True).start()
    try:
        async with asyncio.timeout(REFRESH_TIMEOUT_S if name.addresses else None):
            await asyncio.wrap_future(name.lookup)
    except OSError:  # also the timeout
        if not name.addresses:
            raise
    return list(name.addresses)


def _run_lookup(host: str, port: int, name: _Name) -> None:
    assert name.lookup, "resolve_host has created it"
    try:
        infos = socket.getaddrinfo(host, port, 0, socket.SOCK_STREAM)
    except Exception as error:  # noqa: BLE001 (an empty or long label raises UnicodeError)
        reason = getattr(error, "strerror", error)
        name.lookup.set_exception(socket.gaierror(0, f"cannot resolve {host!r}: {reason}"))
    else:
        name.addresses = [(info[0], info[4]) for info in infos]
        name.lookup.set_result(None)
