"""The progress bar of long computations."""

import os
from typing import Any

from tqdm import tqdm


class ProgressBar(tqdm):  # type: ignore[type-arg]  # only its stubs are generic
    def display(self, msg: str | None = None, pos: int | None = None) -> Any:
        """Discard the output once a write fails: after an exception, tqdm keeps its lock."""
        try:
            return super().display(msg, pos)
        except OSError:
            os.dup2(os.open(os.devnull, os.O_WRONLY), self.fp.fileno())
            return False
