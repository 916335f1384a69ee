"""A caller can pass each function of the API to a process pool."""

import inspect
import pickle

import pytest

from geltrun import api


@pytest.mark.parametrize("name", [e for e in api.__all__ if inspect.isfunction(getattr(api, e))])
def test_a_function_survives_pickling(name):
    function = getattr(api, name)
    assert pickle.loads(pickle.dumps(function)) is function
