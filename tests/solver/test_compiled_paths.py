import numpy as np
import pytest

from geltrun.model.codec import compute_digest
from geltrun.model.paths import PathSet
from geltrun.solver.compiled_paths import compile_paths


@pytest.mark.parametrize("demand_count", [0, 1, 50])
def test_kernels_give_the_results_of_numpy(demand_count):
    rng = np.random.default_rng(demand_count)
    paths = PathSet.from_lists(
        [
            [list(rng.permutation(30)[: rng.integers(1, 20)]) for _ in range(rng.integers(12))]
            for _ in range(demand_count)
        ]
    )
    calls = {
        "compute_arc_load": (rng.random(paths.path_count), 30),
        "sum_by_demand": (rng.random(paths.path_count),),
        "sum_along_paths": (rng.random(30),),
        "compute_path_minimum": (rng.random(30),),
        "select_paths": (rng.random(paths.path_count) < 0.5,),
        "select_demands": (rng.permutation(demand_count)[::2],),
    }
    for name, arguments in calls.items():
        result = getattr(compile_paths(paths), name)(*arguments)
        assert compute_digest(result) == compute_digest(getattr(paths, name)(*arguments)), name


def test_array_that_lacks_an_arc_is_refused():
    with pytest.raises(IndexError, match="has 5 values; expected at least 6"):
        compile_paths(PathSet.from_lists([[[5]]])).sum_along_paths(np.ones(5))
