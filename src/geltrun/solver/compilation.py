"""The numba options that every kernel shares."""

from collections.abc import Callable
from functools import partial
from typing import TypeVar, cast

import numba

from geltrun.solver.kernel_cache import enable_cache

Kernel = TypeVar("Kernel", bound=Callable[..., object])

_compile = partial(numba.njit, error_model="numpy", forceinline=True, no_cfunc_wrapper=True)


def compile_kernel(function: Kernel) -> Kernel:
    """Compile on first call, cache on disk, release the GIL, and divide by zero as numpy does."""
    return cast(Kernel, enable_cache(_compile(nogil=True)(function)))


def compile_in_place(function: Kernel) -> Kernel:
    """Compile a kernel that allocates no array. Without reference counting it compiles faster."""
    return cast(Kernel, enable_cache(_compile(nogil=True, _nrt=False)(function)))


def compile_checked(function: Kernel) -> Kernel:
    """Like ``compile_kernel``, but an index outside its array raises ``IndexError``."""
    return cast(Kernel, enable_cache(_compile(nogil=True, boundscheck=True)(function)))


def compile_inline(function: Kernel) -> Kernel:
    """Like ``compile_in_place``, without a Python entry point: only kernels may call it."""
    return cast(Kernel, _compile(no_cpython_wrapper=True, _nrt=False)(function))
