"""mypy does not cover the benchmarks and experiments, so a rename could break them unnoticed."""

import importlib
import pkgutil

import pytest

import benchmarks
import experiments
from benchmarks.__main__ import BENCHMARKS, main
from benchmarks.circuit_changes import measure_changes
from geltrun.model.shares import ShareMode


def import_modules(package):
    modules = pkgutil.walk_packages(package.__path__, f"{package.__name__}.")
    return [importlib.import_module(module.name) for module in modules]


def test_the_list_has_every_benchmark(capsys):
    modules = [module for module in import_modules(benchmarks) if hasattr(module, "main")]
    names = {module.__name__.removeprefix("benchmarks.") for module in modules}
    main([])
    listed_names = {line.split()[0] for line in capsys.readouterr().out.splitlines()}
    assert listed_names == names - {"__main__", "peer_runner", "workloads"}


def test_every_experiment_imports_and_is_described():
    modules = import_modules(experiments)
    assert modules
    assert all(module.__doc__ for module in modules)


def test_the_benchmark_of_circuit_changes_completes_its_migrations():
    rows = measure_changes(101, ShareMode.STATIC)
    assert [row[1] for row in rows] == ["add", "retire"]


def test_a_failed_benchmark_fails_the_command(monkeypatch):
    monkeypatch.setitem(
        BENCHMARKS, "reservation_table", BENCHMARKS["reservation_table"]._replace(quick="--unknown")
    )
    with pytest.raises(SystemExit, match="failed: reservation_table"):
        main(["reservation_table", "--quick"])
