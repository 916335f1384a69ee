"""Caches the kernels' object file, and links it into this process."""

import ctypes
import fcntl
import hashlib
import logging
import mmap
import os
import platform
import subprocess
import sys
import tempfile
from contextlib import suppress
from functools import cache
from pathlib import Path

import psutil

from geltrun.model import packing, plan
from geltrun.router import fitting
from geltrun.router.native.kernel import MachineCode

COMPILER_MODULE = "geltrun.router.native.compiler"
# The compiler optimizes the whole program once, for any CPU of this architecture.
COMPILER_ENVIRONMENT = {"NUMBA_OPT": "0", "NUMBA_CPU_NAME": "generic", "NUMBA_DISABLE_JIT": "0"}
_CHECKSUM_BYTES = hashlib.sha256().digest_size

logger = logging.getLogger(__name__)
_engines: list[object] = []  # The machine code lives as long as its engine.


def build_kernels() -> None:
    """Compile the kernels unless the cache has them. After a failure, routers run them on numpy."""
    if _read_object_file() or not (path := _find_writable_path()):
        return
    try:
        with path.with_suffix(".lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)  # Another command may be compiling them.
            if not _read_object_file():
                _write_object_file(path, _run_compiler())
    except OSError as error:
        logger.warning("cannot cache the routers' kernels in %s: %s", path, error)
    except subprocess.CalledProcessError as error:
        logger.warning("cannot compile the routers' kernels: %s", error.stderr.decode()[-500:])


def load_kernels() -> bool:
    """Return whether the kernels run as machine code, which they do if the cache has it."""
    if not _engines and (content := _read_object_file()):
        import llvmlite.binding as llvm  # A process without the object file does not need it.

        llvm.initialize_native_target()
        llvm.initialize_native_asmprinter()
        machine = llvm.Target.from_default_triple().create_target_machine(jit=True)
        engine = llvm.create_mcjit_compiler(llvm.parse_assembly(""), machine)
        engine.add_object_file(llvm.ObjectFileRef.from_data(content))
        engine.finalize_object()
        _engines.append(engine)
        for kernel in fitting.KERNELS:
            kernel.machine_code = MachineCode(engine.get_function_address(kernel.symbol))
        _release_linker_pages()
    return bool(_engines)


def _run_compiler() -> bytes:
    """The child must import the sources that name the entry. Any module may print to its stdout."""
    environment = os.environ | COMPILER_ENVIRONMENT | {"PYTHONPATH": os.pathsep.join(sys.path)}
    with tempfile.NamedTemporaryFile() as object_file:
        command = [sys.executable, "-P", "-m", COMPILER_MODULE, object_file.name]
        subprocess.run(command, env=environment, capture_output=True, check=True)
        return object_file.read()


def _release_linker_pages() -> None:
    """LLVM's code would otherwise stay resident, which is 40 MiB."""
    madvise = ctypes.CDLL(None).madvise
    madvise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int
    for mapping in psutil.Process().memory_maps(grouped=False):
        is_clean = not (mapping.anonymous or mapping.swap)
        if "libllvmlite" in mapping.path and "w" not in mapping.perms and is_clean:
            start, end = (int(address, 16) for address in mapping.addr.split("-"))
            madvise(start, end - start, mmap.MADV_DONTNEED)


@cache
def _compute_file_name() -> str:
    sources = [Path(str(module.__file__)) for module in (packing, plan, fitting)]
    sources += [Path(__file__).with_name(name) for name in ("kernel.py", "compiler.py")]
    digest = hashlib.sha256(b"\0".join(path.read_bytes() for path in sources)).hexdigest()
    return f"geltrun-fitting-{platform.machine()}-{digest[:32]}.o"


def _list_cache_paths() -> list[Path]:
    """These are the directories of numba's cache, in its order."""
    user_cache = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")  # noqa: PTH111 (it never raises)
    directories = [Path(__file__).with_name("__pycache__"), Path(user_cache, "numba")]
    if configured := os.environ.get("NUMBA_CACHE_DIR"):
        directories.insert(0, Path(configured))
    return [directory / _compute_file_name() for directory in directories]


def _find_writable_path() -> Path | None:
    for path in _list_cache_paths():
        with suppress(OSError):
            path.parent.mkdir(parents=True, exist_ok=True)
            tempfile.TemporaryFile(dir=path.parent).close()
            return path
    return None


def _read_object_file() -> bytes | None:
    """A damaged or incomplete file is a miss, and so is one compiled from other sources."""
    for path in _list_cache_paths():
        with suppress(OSError):
            entry = path.read_bytes()
            checksum, content = entry[:_CHECKSUM_BYTES], entry[_CHECKSUM_BYTES:]
            if _compute_checksum(content) == checksum:
                return content
    return None


def _write_object_file(path: Path, content: bytes) -> None:
    path.write_bytes(_compute_checksum(content) + content)


def _compute_checksum(content: bytes) -> bytes:
    return hashlib.sha256(_compute_file_name().encode() + content).digest()
