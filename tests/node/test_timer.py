import asyncio
import math

from geltrun.clock import node_clock
from geltrun.node.timer import DeadlineTimer
from tests.router.loopback_cluster import run_in_event_loop


@run_in_event_loop
async def test_a_task_wakes_at_the_earliest_deadline_and_not_before():
    timer = DeadlineTimer()
    task = asyncio.create_task(timer.wait_until(math.inf))
    await asyncio.sleep(0)
    deadline_s = node_clock.read_time() + 0.05
    for delay_s in 1000, 0, 2000:
        timer.limit_deadline(deadline_s + delay_s)
    await task
    assert node_clock.read_time() > deadline_s - 0.01


@run_in_event_loop
async def test_setting_a_past_deadline_repeatedly_does_not_postpone_it():
    timer = DeadlineTimer()
    task = asyncio.create_task(timer.wait_until(math.inf))
    for _ in range(5):
        await asyncio.sleep(0)
        timer.set_deadline(-math.inf)
    assert task.done()


@run_in_event_loop
async def test_waiting_for_a_past_deadline_lets_other_tasks_run():
    has_run = asyncio.Event()
    asyncio.get_running_loop().call_soon(has_run.set)
    await DeadlineTimer().wait_until(-math.inf)
    assert has_run.is_set()


@run_in_event_loop
async def test_a_poll_ends_the_wait_and_keeps_a_later_deadline():
    timer, now_s = DeadlineTimer(), node_clock.read_time()
    task = asyncio.create_task(timer.wait_until(math.inf, poll_at_s=now_s + 0.05))
    await asyncio.sleep(0)
    timer.limit_deadline(now_s + 1000)
    await task
    assert timer.deadline_s == now_s + 1000
