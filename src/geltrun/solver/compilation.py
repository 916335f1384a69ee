"""The numba options that every kernel shares."""

from collections.abc import Callable
from typing import TypeVar, cast

import numba

Kernel = TypeVar("Kernel", bound=Callable[..., object])


def compile_kernel(function: Kernel) -> Kernel:
    """Compile on first call, cache on disk, release the GIL, and divide by zero as numpy does."""
    decorate = numba.njit(cache=True, nogil=True, error_model="numpy", forceinline=True)
    return cast(Kernel, decorate(function))
