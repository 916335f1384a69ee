"""numba's disk cache, changed so that it can neither stop a solve nor return stale code.

numba does not sync its cache files, so a power loss can leave them empty, and it raises on such a
file and on a full disk. It also checks only the file that defines a kernel, not what that inlines.
"""

import hashlib
import logging
import pickle
from functools import cache
from importlib.resources import files
from typing import Any

from numba.core.caching import FunctionCache, IndexDataCacheFile
from numba.core.runtime import rtsys

logger = logging.getLogger(__name__)


class _CheckedCacheFile(IndexDataCacheFile):  # type: ignore[misc]  # numba has no type information
    """An entry holds its key, its sources' digest and a checksum. A damaged entry is a miss."""

    def load(self, key: object) -> object:
        try:
            if (entry := super().load(key)) is None:
                return None
            header, content = entry
            return pickle.loads(content) if header == self._build_header(key, content) else None
        except Exception as error:  # noqa: BLE001 (unpickling damaged bytes can raise any type)
            logger.warning("ignoring a damaged entry of %s: %r", self._index_path, error)
            return None

    def save(self, key: object, data: object) -> None:
        content = self._dump(data)
        try:
            super().save(key, (self._build_header(key, content), content))
        except OSError as error:
            logger.warning("cannot write the kernel cache %s: %s", self._index_path, error)

    def _build_header(self, key: object, content: bytes) -> object:
        return key, self._source_stamp, hashlib.sha256(content).digest()

    def _load_index(self) -> object:
        try:
            return super()._load_index()
        except Exception as error:  # noqa: BLE001 (unpickling damaged bytes can raise any type)
            logger.warning("ignoring the damaged index %s: %r", self._index_path, error)
            return {}


class _KernelCache(FunctionCache):  # type: ignore[misc]  # numba has no type information
    def load_overload(self, signature: object, target_context: object) -> object:
        """Skip numba's import of its whole compiler: machine code needs only the runtime."""
        rtsys.initialize(target_context)
        return self._load_overload(signature, target_context)


def enable_cache(dispatcher: Any) -> Any:
    """Do what ``cache=True`` does, and return ``dispatcher``."""
    try:
        function_cache = _KernelCache(dispatcher.py_func)
    except RuntimeError:  # numba found no directory in which it could create a file.
        _warn_of_missing_cache()
        return dispatcher
    packages = "geltrun.solver", dispatcher.py_func.__module__.rpartition(".")[0]
    digests = [_hash_sources(package) for package in packages if package]
    function_cache._cache_file = _CheckedCacheFile(
        function_cache.cache_path,
        function_cache._impl.filename_base,
        (function_cache._impl.locator.get_source_stamp(), *digests),
    )
    dispatcher._cache = function_cache
    return dispatcher


@cache
def _warn_of_missing_cache() -> None:
    logger.warning("compiling the kernels without a cache; set NUMBA_CACHE_DIR to a writable path")


@cache
def _hash_sources(package: str) -> bytes:
    paths = files(package).iterdir()
    sources = sorted(path.read_bytes() for path in paths if path.name.endswith(".py"))
    return hashlib.sha256(b"\0".join(sources)).digest()
