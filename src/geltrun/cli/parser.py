"""An argument parser that drops no repeated option. By default argparse keeps only the last."""

import argparse
from typing import Any


class StrictParser(argparse.ArgumentParser):
    """A repeated list option adds its values. Any other option may be repeated only unchanged."""

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self.register("action", None, _StoreEveryValue)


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
