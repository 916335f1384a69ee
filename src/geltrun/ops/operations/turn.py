"""The lock under which one command at a time checks and applies a change.

It is one intent record, which a command stores on a majority of the routers before it reads the
state for its check. In the record's version, ``sequence`` counts the turns, ``nonce`` names the
holder, and ``step`` counts its renewals. A waiting command takes over once the record has not
changed for ``TURN_TIMEOUT_S``, on its own monotonic clock or as a router reports.

Safety does not depend on that timeout. Every write of the holder carries the record, and a router
that knows of a later turn ignores the write. The command then waits for a new turn and starts over.
A confirmed write is on a majority too, so the next holder reads it from a router that both reach.
"""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import replace
from itertools import count

from geltrun.model.errors import InputError, RunError
from geltrun.model.intent import MAX_SEQUENCE, TURN_KEY, IntentRecord, Version, find_turn
from geltrun.ops.operations.client import OperatorClient, TurnLostError, create_version
from geltrun.ops.operations.commands import (
    NONCES_PER_MS,
    Result,
    States,
    collect_records,
    store_records,
)

RENEWAL_INTERVAL_S = 4.0
RENEWAL_ROUTER_COUNT = 5  # It floods from these. Only the claim needs a majority.
TURN_TIMEOUT_S = 15.0
POLL_INTERVAL_S = 0.5


async def run_in_turn(
    client: OperatorClient, apply_change: Callable[[States], Awaitable[Result]]
) -> Result:
    """Call ``apply_change`` with states that include the change of every earlier turn."""
    while True:
        states = await _wait_for_release(client)
        with suppress(TurnLostError):
            return await _hold_turn(client, states, apply_change)


async def _wait_for_release(client: OperatorClient) -> States:
    previous, timeout_at_s = None, 0.0
    while True:
        states = await client.fetch_quorum()
        record = collect_records(states).get(TURN_KEY)
        if not (record and record.is_set):
            return states
        idle_states = (each for each in states.values() if each.turn_age_s > TURN_TIMEOUT_S)
        if any(find_turn(each.records) == record for each in idle_states):
            return states
        if previous is None:
            client.report_message("Waiting for another command to end.")
        if record != previous:
            previous, timeout_at_s = record, time.monotonic() + TURN_TIMEOUT_S
        elif time.monotonic() > timeout_at_s:
            return states
        await asyncio.sleep(POLL_INTERVAL_S)


async def _hold_turn(
    client: OperatorClient, states: States, apply_change: Callable[[States], Awaitable[Result]]
) -> Result:
    """Without a majority, all responding routers store the record. The guard then refuses."""

    async def write_record(
        routers: States, version: Version, is_set: bool = True, copy_count: int = 0
    ) -> States:
        records = (replace(record, version=version, is_set=is_set),)
        return await client.run_command(store_records(routers, records, copy_count))

    async def renew_record() -> None:
        for step in count(1):
            await asyncio.sleep(RENEWAL_INTERVAL_S)
            router_indexes = random.sample(sorted(states), min(RENEWAL_ROUTER_COUNT, len(states)))
            routers = {router: states[router] for router in router_indexes}
            with suppress(InputError, RunError, TimeoutError):
                async with asyncio.timeout(RENEWAL_INTERVAL_S):
                    await write_record(routers, record.version._replace(step=step))

    record = client.turn_record = _build_record(states, create_version())
    majority_count = len(client.catalog.read_active_network().topology.linked_routers) // 2 + 1
    renewal = asyncio.create_task(renew_record())
    try:
        copy_count = client.turn_copy_count = min(majority_count, len(states))
        replies = await write_record(states, record.version, copy_count=copy_count)
        return await apply_change({**states, **replies})
    finally:
        renewal.cancel()
        client.turn_record, client.turn_copy_count = None, 0
        with suppress(InputError, RunError):  # The next command then waits for the timeout.
            sequence, nonce, _ = record.version
            await write_record(states, Version(sequence, nonce + 1), is_set=False)


def _build_record(states: States, clock: Version) -> IntentRecord:
    """Of two claims for one turn the earlier wins, so that a slow one interrupts no holder."""
    previous = collect_records(states).get(TURN_KEY)
    sequence = previous.version.sequence + 1 if previous else 1
    nonce = -(clock.sequence * NONCES_PER_MS + clock.nonce % NONCES_PER_MS) % MAX_SEQUENCE
    return IntentRecord(TURN_KEY, Version(sequence, nonce), is_set=True)
