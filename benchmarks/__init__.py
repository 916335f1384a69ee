"""Benchmarks. ``uv run python -m benchmarks`` lists them, and ``benchmarks.NAME`` runs one."""

import os

# As the commands do. It must precede the import of numpy.
os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
