"""Benchmarks. ``uv run python -m benchmarks`` lists them, and ``benchmarks.NAME`` runs one."""
