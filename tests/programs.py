"""The system programs that some tests need."""

import os
import shutil

import pytest


def require_program(name):
    """Return the program's path. Without it, skip the test, or fail it if CI is true."""
    if path := shutil.which(name):
        return path
    end_test = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
    return end_test(f"{name} is not on PATH; .ci/run lists the packages to install")
