"""The timeout of a prediction."""

import asyncio
import threading
from dataclasses import replace
from types import SimpleNamespace

import pytest

from geltrun.model.errors import InputError
from geltrun.ops.operations import preview
from geltrun.ops.operations.guard import Change, Guard
from geltrun.storage.worker_thread import WorkerThread
from tests.ops.operations import test_guard

cluster, deployment = test_guard.cluster, test_guard.deployment


@pytest.fixture
def stalled_preview(cluster, monkeypatch):
    """Its solver does not return during the test."""
    has_ended, messages = threading.Event(), []
    for name in "predict_loss", "check_change":
        monkeypatch.setattr(Guard, name, lambda _: has_ended.wait(30))
    monkeypatch.setattr(preview, "MIN_CHECK_TIMEOUT_S", 0.02)
    client = SimpleNamespace(timeout_s=0.01, messages=messages, report_message=messages.append)
    guard = Guard(Change(), cluster.states, cluster.states, cluster.build_snapshot())
    yield preview.Preview(client, guard)
    has_ended.set()


def test_unforced_command_is_refused_if_its_prediction_times_out(stalled_preview):
    with pytest.raises(InputError, match=r"the loss is unknown after 0\.02 s"):
        asyncio.run(stalled_preview.review_change({}))
    with pytest.raises(InputError, match=r"the loss is unknown after 0\.02 s.*--force"):
        asyncio.run(stalled_preview.check_change())


def test_a_command_is_refused_at_once_if_no_device_can_be_read(stalled_preview):
    guard = stalled_preview.guard
    stalled_preview.guard = replace(guard, snapshot=replace(guard.snapshot, routers={}))
    with pytest.raises(InputError, match="no router reports its traffic"):
        asyncio.run(stalled_preview.review_change({}))


def test_a_job_that_raises_stop_iteration_completes():
    async def run_job():
        await asyncio.wait_for(WorkerThread("test").run(iter(()).__next__), 10)

    with pytest.raises(RuntimeError, match="StopIteration"):
        asyncio.run(run_job())


def test_forced_command_continues_without_its_prediction(stalled_preview):
    asyncio.run(stalled_preview.report_prediction())
    (message,) = stalled_preview.client.messages
    assert message.startswith("No prediction: the loss is unknown after 0.01 s")
