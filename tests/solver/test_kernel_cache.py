import os
import subprocess
import sys

import pytest

KERNEL_SOURCE = """
from geltrun.solver.compilation import compile_kernel
from kernels.vectors import OFFSET

@compile_kernel
def add_offset(value):
    return value + OFFSET

print(add_offset(1), sum(add_offset.stats.cache_hits.values()))
"""


@pytest.fixture
def run_kernel(tmp_path):
    """Return a function that returns the result and the cache hit count of a new process."""
    (tmp_path / "kernels").mkdir()
    for name, source in {"__init__": "", "vectors": "OFFSET = 1", "sums": KERNEL_SOURCE}.items():
        (tmp_path / f"kernels/{name}.py").write_text(source)

    def run_process(setup="pass"):
        command = [sys.executable, "-B", "-c", f"{setup}; import kernels.sums"]
        environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
        output = subprocess.check_output(command, cwd=tmp_path, env=environment)
        return tuple(map(int, output.split()))

    return run_process


@pytest.mark.parametrize(
    ("pattern", "damage_content"),
    [
        ("*.nb?", lambda content: b""),
        ("*.nbc", lambda content: content[:100]),
        ("*.nbc", lambda content: content[:2000] + bytes(1000) + content[3000:]),
    ],
    ids=["emptied", "truncated", "zeroed block"],
)
def test_a_damaged_cache_is_rebuilt(run_kernel, tmp_path, pattern, damage_content):
    run_kernel()
    for path in tmp_path.rglob(pattern):
        path.write_bytes(damage_content(path.read_bytes()))
    assert [run_kernel(), run_kernel()] == [(2, 0), (2, 1)]


def test_a_change_of_an_inlined_module_invalidates_the_cache(run_kernel, tmp_path):
    assert run_kernel() == (2, 0)
    (tmp_path / "kernels/vectors.py").write_text("OFFSET = 5")
    assert run_kernel() == (6, 0)


def test_a_kernel_runs_if_the_cache_cannot_be_written(run_kernel):
    assert run_kernel("import resource as r; r.setrlimit(r.RLIMIT_FSIZE, (64, 64))") == (2, 0)


def test_kernels_run_without_a_writable_cache_directory(run_kernel):
    setup = "import os, tempfile; tempfile.TemporaryFile = lambda **_: os.mkdir('/')"
    assert [run_kernel(setup), run_kernel(setup)] == [(2, 0), (2, 0)]
