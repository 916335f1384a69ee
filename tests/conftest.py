import logging
import os
from pathlib import Path

import pytest
from hypothesis import settings

os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")

settings.register_profile("seeded", derandomize=True, deadline=None, max_examples=50, database=None)
settings.load_profile("seeded")


def pytest_xdist_auto_num_workers():
    """Size `-n auto` by CPU affinity; by default it counts cores that the process may not use."""
    return len(os.sched_getaffinity(0))


@pytest.fixture(scope="session", autouse=True)
def redirect_state_directory(tmp_path_factory):
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))


@pytest.fixture(scope="session", autouse=True)
def load_router_kernels():
    """No result may depend on whether an earlier test has loaded them."""
    from geltrun.router.native.loader import build_kernels, load_kernels

    build_kernels()
    load_kernels()


@pytest.fixture(scope="session")
def public_data_directory():
    directory = Path(__file__).parents[2] / "shared" / "data"
    if not directory.is_dir():
        pytest.skip(f"the public data sets are not in {directory}")
    return directory


@pytest.fixture
def silence_logging(caplog):
    caplog.set_level(logging.CRITICAL)
