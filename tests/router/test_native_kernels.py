"""A fit gives the same result as machine code and on numpy, and a bad cache entry is a miss."""

import copy
import os
import subprocess
import sys
from dataclasses import replace

import numpy as np
import psutil
import pytest

from geltrun.router import fitting
from geltrun.router.headend import PolicyFitter, fit_policies
from geltrun.router.native import loader
from tests.router.test_headend import build_policies


def draw_instance(rng, has_classes):
    demand_paths = [
        [list(rng.permutation(30)[: rng.integers(1, 6)]) for _ in range(rng.integers(5))]
        for _ in range(24)
    ]
    weight = rng.choice([0, 1, 7, 1000], sum(map(len, demand_paths)))
    policies = build_policies(demand_paths, weight, rng.choice([0, 3, 20, np.inf], 24))
    offered_gbps = rng.exponential(5, 24) * (rng.random(24) > 0.2)
    if has_classes:
        endpoint, traffic_class = np.divmod(np.arange(24, dtype=np.int32), 3)
        policies = replace(policies, endpoint=endpoint, traffic_class=traffic_class.astype(np.int8))
        offered_gbps = offered_gbps.reshape(8, 3).T
    return policies, rng.exponential(20, 30) * (rng.random(30) > 0.1), offered_gbps


@pytest.mark.parametrize("has_classes", [False, True])
def test_machine_code_and_numpy_admit_the_same_flows(monkeypatch, has_classes):
    assert all(kernel.machine_code for kernel in fitting.KERNELS)
    rng = np.random.default_rng(1)
    instances = [draw_instance(rng, has_classes) for _ in range(200)]
    tables = [fit_policies(*instance) for instance in instances]
    for kernel in fitting.KERNELS:
        monkeypatch.setattr(kernel, "machine_code", None)
    for table, (policies, budget_gbps, offered_gbps) in zip(tables, instances, strict=True):
        expected = fit_policies(policies, budget_gbps, offered_gbps)
        expected_gbps = expected.compute_path_flow(offered_gbps)
        flow_gbps = table.compute_path_flow(offered_gbps)
        if has_classes:  # A rounding error in what a higher class leaves can select another path.
            flow_gbps, expected_gbps = map(policies.paths.sum_by_demand, (flow_gbps, expected_gbps))
        assert flow_gbps == pytest.approx(expected_gbps, abs=2e-3)


def test_a_budget_that_is_too_short_raises_instead_of_reading_past_its_end():
    fitter = PolicyFitter(build_policies([[[0, 1, 2]]], [1], [5]), None)
    with pytest.raises(ValueError, match="route_traffic failed on arrays of shapes"):
        fitting.route_traffic(fitter._traffic, np.ones(1), np.ones(1), np.ones(2))


def test_a_copied_fitter_does_not_use_the_memory_of_the_original():
    policies, budget_gbps, offered_gbps = draw_instance(np.random.default_rng(3), False)
    fitter = PolicyFitter(policies, None)
    fitter.set_offered(offered_gbps)
    arguments = budget_gbps[fitter.arcs], fitter.compute_latency(frozenset())
    expected, copied = fitter.fit_budget(*arguments), copy.deepcopy(fitter)
    fitter._paths.packed_indexes[:] = 0
    assert copied.fit_budget(*arguments).digest == expected.digest


def test_fits_release_their_memory():
    instance = draw_instance(np.random.default_rng(2), has_classes=False)
    resident_bytes = psutil.Process().memory_info().rss
    for _ in range(5000):
        fit_policies(*instance)
    assert psutil.Process().memory_info().rss < resident_bytes + 2 * 2**20


@pytest.mark.parametrize("length", [0, 1000, -1])
def test_a_damaged_cache_entry_is_compiled_again(monkeypatch, tmp_path, length):
    content, path = loader._read_object_file(), tmp_path / "entry.o"
    monkeypatch.setattr(loader, "_list_cache_paths", lambda: [path])
    monkeypatch.setattr(loader, "_run_compiler", lambda: content)
    loader.build_kernels()
    path.write_bytes(path.read_bytes()[:length])
    assert loader._read_object_file() is None
    loader.build_kernels()
    assert loader._read_object_file() == content


def test_an_entry_of_other_sources_is_a_miss_under_any_name(monkeypatch, tmp_path):
    monkeypatch.setattr(loader, "_list_cache_paths", lambda: [tmp_path / "entry.o"])
    with monkeypatch.context() as patch:
        patch.setattr(loader, "_compute_file_name", lambda: "other.o")
        loader._write_object_file(tmp_path / "entry.o", b"other code")
    assert loader._read_object_file() is None


def test_the_compiler_has_the_callers_modules_and_may_print(monkeypatch, tmp_path):
    """Printed text in an object file would crash every router that links it."""
    marker_path = tmp_path / "imported"
    program = f"print('text', flush=True); open({str(marker_path)!r}, 'w').close()"
    (tmp_path / "sitecustomize.py").write_text(program)
    monkeypatch.syspath_prepend(tmp_path)
    assert loader._run_compiler().startswith(b"\x7fELF")
    assert marker_path.exists()


def test_a_failed_compilation_is_only_a_warning(monkeypatch, tmp_path, caplog):
    monkeypatch.setattr(loader, "_list_cache_paths", lambda: [tmp_path / "entry.o"])
    monkeypatch.setattr(loader, "COMPILER_MODULE", "geltrun.absent")
    loader.build_kernels()
    assert "cannot compile the routers' kernels" in caplog.text
    assert loader._read_object_file() is None


def test_a_router_loads_the_kernels_without_numba():
    program = (
        "import sys, geltrun.router.role as role;"
        "print(role.load_kernels(), 'numba' in sys.modules, 'scipy' in sys.modules)"
    )
    output = subprocess.check_output([sys.executable, "-c", program], env=os.environ, text=True)
    assert output.split() == ["True", "False", "False"]


@pytest.mark.parametrize("index_name", ["arc", "hop_path", "path_demand"])
@pytest.mark.parametrize("value", [-1, 3, 2**40])
def test_an_index_outside_its_array_raises(index_name, value):
    fitter = PolicyFitter(build_policies([[[0, 1, 2]]], [1], [5]), None)
    fitter._paths.packed_indexes[{"arc": 2, "hop_path": 5, "path_demand": 6}[index_name]] = value
    with pytest.raises(ValueError, match="route_traffic failed on arrays of shapes"):
        fitting.route_traffic(fitter._traffic, np.ones(1), np.ones(1), np.ones(3))
