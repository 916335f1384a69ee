"""Runs one operator's command for the command line or the Python API."""

import asyncio
import getpass
import math
import os
import secrets
import shlex
import socket
from collections.abc import Awaitable, Callable, Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing, suppress
from pathlib import Path
from typing import TypedDict, TypeVar

from geltrun.model.errors import InputError, RunError, is_bad_input
from geltrun.model.intent import MAX_ORIGIN_TEXT_LENGTH, CommandOrigin
from geltrun.node.causal_context import ContextInterceptor
from geltrun.ops.formats.topology_csv import CONTROL_CHARACTER
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.commands import Result, States
from geltrun.ops.operations.result import (
    CommandFailedError,
    CommandInterrupt,
    CommandRefusedError,
    CommandResult,
    Outcome,
)
from geltrun.ops.operations.turn import run_in_turn
from geltrun.storage.run_directory import RunDirectory

DEFAULT_TIMEOUT_S = 15.0
# A commit waits for a controller to load the new deployment and to plan from a cold start.
MIGRATION_TIMEOUT_S = 120.0

Item = TypeVar("Item")


class CommandOptions(TypedDict, total=False):
    """The options that every operator's command takes."""

    reason: str  # ``geltrun events`` shows it
    timeout_s: float  # to wait for the nodes
    on_message: Callable[[str], object]  # receives each line of progress at once


class GuardedOptions(CommandOptions, total=False):
    force: bool  # proceed even if the predicted loss exceeds the limits, or is unknown


class PreviewOptions(GuardedOptions, total=False):
    dry_run: bool  # only predict the loss


def run_operation(
    cluster_directory: Path | str,
    words: Collection[object],
    operation: Callable[[OperatorClient], Awaitable[None]],
    options: CommandOptions,
    known_names: Collection[str] = CommandOptions.__optional_keys__,
    default_timeout_s: float = DEFAULT_TIMEOUT_S,
) -> CommandResult:
    """``words`` are the command line, without the directory and ``options``.

    Raise ``CommandRefusedError`` or ``CommandFailedError``, which have the result so far.
    """
    if unknown_names := set(options).difference(known_names):
        raise TypeError(f"unexpected keyword argument {min(unknown_names)!r}")
    result = create_result([*words, *(["--force"] if options.get("force") else [])])
    timeout_s = options.get("timeout_s", default_timeout_s)

    async def call_operation() -> None:
        directory = RunDirectory(Path(cluster_directory))
        async with aclosing(
            OperatorClient(directory, timeout_s, (ContextInterceptor(),))
        ) as client:
            texts = result.user, result.command, result.reason
            client.origin = CommandOrigin(secrets.randbits(63), *texts)
            client.result, client.on_message = result, options.get("on_message")
            await operation(client)

    try:
        result.reason = _check_reason(options.get("reason", ""))
        if not 0 < timeout_s < math.inf:
            raise InputError(f"timeout_s is {timeout_s}; expected a finite number above 0")
        call_outside_loop(lambda: asyncio.run(call_operation()))
    except BrokenPipeError:  # from ``on_message``
        raise
    except KeyboardInterrupt as cause:
        interrupt = CommandInterrupt()
        result.outcome, result.error, interrupt.result = Outcome.FAILED, "interrupted", result
        raise interrupt from cause
    except (InputError, RunError, OSError) as cause:
        is_refused = is_bad_input(cause)
        error = (CommandRefusedError if is_refused else CommandFailedError)(str(cause))
        result.outcome = Outcome.REFUSED if is_refused else Outcome.FAILED
        result.error, error.result = str(cause), result
        raise error from cause
    if options.get("dry_run"):
        result.outcome = Outcome.DRY_RUN
    return result


def create_result(words: Collection[object]) -> CommandResult:
    return CommandResult(_limit_text(shlex.join(map(str, words))), _limit_text(_find_user()), "")


async def run_change(
    client: OperatorClient, apply_change: Callable[[States], Awaitable[Result]], needs_turn: bool
) -> Result:
    if needs_turn:
        return await run_in_turn(client, apply_change)
    return await apply_change(await client.fetch_quorum())


def list_items(items: Iterable[Item] | Item) -> list[Item]:
    """Read an argument of the Python API once. A string or a number is one item."""
    if isinstance(items, Iterable) and not isinstance(items, str):
        return list(items)
    return [items]


def format_option(name: str, values: Collection[object]) -> list[object]:
    """Return the words of an option for ``run_operation``, or none without ``values``."""
    return [name, *values] if values else []


def call_outside_loop(call: Callable[[], Result]) -> Result:
    """``call`` starts an event loop. A caller such as a notebook has one in this thread already."""
    if not _has_running_loop():
        return call()
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(call).result()


def _has_running_loop() -> bool:
    with suppress(RuntimeError):
        return asyncio.get_running_loop().is_running()
    return False


def _find_user() -> str:
    """Return ``name@host``, as the operator's machine reports them."""
    try:
        name = os.environ.get("SUDO_USER") or getpass.getuser()
    except (KeyError, OSError):  # A container's user may have no entry in the password database.
        name = f"uid-{os.getuid()}"
    return f"{name}@{socket.gethostname()}"


def _check_reason(reason: str) -> str:
    if not isinstance(reason, str):
        raise InputError(f"reason is {reason!r}; expected a string")
    if len(reason) > MAX_ORIGIN_TEXT_LENGTH:
        raise InputError(
            f"reason has {len(reason):,} characters; expected at most {MAX_ORIGIN_TEXT_LENGTH}"
        )
    if _limit_text(reason) != reason:
        raise InputError(f"reason is {reason!r}; expected UTF-8 text without control characters")
    return reason


def _limit_text(text: str) -> str:
    """Replace control characters and undecodable bytes, and truncate ``text`` to its limit."""
    text = CONTROL_CHARACTER.sub("?", text.encode(errors="replace").decode())
    is_long = len(text) > MAX_ORIGIN_TEXT_LENGTH
    return f"{text[: MAX_ORIGIN_TEXT_LENGTH - 3]}..." if is_long else text
