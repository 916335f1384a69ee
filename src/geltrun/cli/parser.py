"""How the commands declare and parse their options."""

import argparse
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NoReturn

from geltrun.cli.exit_status import ExitStatus

REPEATABLE: dict[str, Any] = {"action": "append", "default": []}


@dataclass(frozen=True)
class Options:
    container: argparse._ActionsContainer  # a parser, or one of its groups

    def add(
        self, usage: str, parse: Callable[[str], object] = str, summary: str = "", **settings: Any
    ) -> None:
        """``usage`` is as in the help: ``ARGUMENT``, ``--option VALUE`` or ``--flag``.

        For a flag, ``parse`` is ``bool``. The help states a default after ``summary``.
        """
        name, _, metavar = usage.partition(" ")
        if name.isupper():
            name, metavar = name.lower(), name
        if settings.get("default") not in (None, [], argparse.SUPPRESS):
            summary = f"{summary} (default: %(default)s)" if summary else "default: %(default)s"
        if parse is bool:
            settings.setdefault("action", "store_true")
        else:
            settings.update(type=parse, metavar=metavar or None)
        self.container.add_argument(name, help=summary, **settings)


class UsageExit(SystemExit):
    """The parser has printed ``message`` to standard error."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(status)
        self.message = message


class StrictParser(argparse.ArgumentParser):
    """A repeated list option adds its values. Any other option may be repeated only unchanged.

    By default argparse silently keeps only the last.
    """

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self.register("action", None, _StoreEveryValue)

    def error(self, message: str) -> NoReturn:
        try:
            super().error(message)
        except SystemExit:
            raise UsageExit(ExitStatus.BAD_INPUT.value, message) from None


class _StoreEveryValue(argparse.Action):
    _last_namespace: argparse.Namespace | None = None

    def __call__(
        self,
        parser: argparse.ArgumentParser,
        namespace: argparse.Namespace,
        values: Any,
        option_string: str | None = None,
    ) -> None:
        if namespace is self._last_namespace:
            previous = getattr(namespace, self.dest)
            if self.nargs in (argparse.ONE_OR_MORE, argparse.ZERO_OR_MORE):
                values = [*previous, *values]
            elif values != previous:
                raise argparse.ArgumentError(
                    self, f"given as {previous} and as {values}; expected one value"
                )
        self._last_namespace = namespace
        setattr(namespace, self.dest, values)
