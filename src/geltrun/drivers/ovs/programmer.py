"""Brings a switch from the program that it has to the next one.

The datapath forwards by a cache of flows. Open vSwitch 3.1.0 updates a cached flow by looking up
one of its packets, so if two overlap, one can keep a replaced path for as long as it has traffic.
So each change of the flows also purges the cache. That must not race with the thread that updates
it, and therefore follows that thread's round.
"""

import asyncio
import math
import time
from collections.abc import Mapping, Set

from geltrun.clock import node_clock
from geltrun.drivers.ovs import openflow
from geltrun.drivers.ovs.connection import ControlConnection, OpenFlowConnection
from geltrun.drivers.ovs.openflow import FlowKey, MeterCommand
from geltrun.drivers.ovs.pipeline import (
    LEASE_FLOW,
    LEASE_INSTRUCTIONS,
    METER_INDEX_BITS,
    MeterKind,
    Program,
    compute_burst,
    encode_bucket_drain,
    encode_meter,
)
from geltrun.drivers.ovs.switch import Switch

# The switch starts a flow's timer when it processes the flow, and drops its cached copies later.
LEASE_MARGIN_S = 0.1
LEASE_TOLERANCE_S = 0.01  # a smaller change of the expiry is the time between two clocks' reads


class SwitchProgrammer:
    """It connects at the first call, and again after a failure.

    The switch reports every other client's change on that connection, which is a failure too.
    """

    def __init__(self, switch: Switch) -> None:
        self._switch = switch
        self._connections: tuple[OpenFlowConnection, ControlConnection] | None = None
        self._flows: Mapping[FlowKey, bytes] | None = None  # None until all have been replaced
        self._rate_kbps: Mapping[int, float] = {}  # inf for a meter of another form
        self._expires_at_s = math.nan  # on the monotonic clock, as the switch's timer
        self._lock = asyncio.Lock()  # of the connections
        self._failure_count = 0  # since the switch's state was last known

    def invalidate_state(self) -> None:
        self._failure_count += 1

    async def check_program(self) -> None:
        """Raise an error if the switch may have lost the program. This also answers its probes."""
        if self._lock.locked() or self._failure_count or not self._connections:
            return  # ``install_program`` checks it, or will replace it.
        async with self._lock:
            self._failure_count += 1
            await self._connections[0].send_messages(b"")
            self._failure_count -= 1

    async def install_program(
        self, program: Program, expires_at_s: float, saturated_meters: Set[int]
    ) -> None:
        """Lower the rates, replace the flows atomically, and then raise the rates.

        A meter that is added or modified has a full token bucket, so each change would admit one
        more burst through ``saturated_meters``. Their buckets are drained.
        """
        async with self._lock:
            await self._write_program(program, expires_at_s, saturated_meters)

    async def _write_program(
        self, program: Program, expires_at_s: float, saturated_meters: Set[int]
    ) -> None:
        failure_count = self._failure_count
        self._failure_count += 1  # until this call has succeeded
        if failure_count or not self._connections:
            self._connections = await self._reconnect()
        connection, control = self._connections
        before, drains, after = self._encode_meter_changes(program, saturated_meters)
        if before:
            await connection.send_messages(before)
        flow_changes = self._encode_flow_changes(program)
        lease, expires_at_s = [], expires_at_s - node_clock.read_time() + time.monotonic()
        if not math.isclose(expires_at_s, self._expires_at_s, rel_tol=0, abs_tol=LEASE_TOLERANCE_S):
            lease, self._expires_at_s = [_encode_lease(expires_at_s)], expires_at_s
        if flow_changes or lease:
            # A request after the change could miss its round, and wait 0.5 s for the next.
            control.send_command("revalidator/wait")
            await connection.send_messages(openflow.encode_bundle(flow_changes + lease + drains))
            await control.wait_for_reply()
        if flow_changes:
            control.send_command("revalidator/purge")
            await control.wait_for_reply()
        await connection.send_messages(after)  # Even without any, this checks the program.
        self._flows, self._rate_kbps = program.flows, program.rate_kbps
        self._failure_count -= failure_count + 1

    async def _reconnect(self) -> tuple[OpenFlowConnection, ControlConnection]:
        if self._connections:
            self._connections[1].close()
            await self._connections[0].finish_writes()
            self._connections = None
        self._flows, self._expires_at_s = None, math.nan
        connection = await OpenFlowConnection.open(self._switch.openflow_path)
        try:
            await connection.watch_changes()
            self._rate_kbps = {
                meter_id: band[0]
                if band and band[1] == compute_burst(meter_id, band[0])
                else math.inf
                for meter_id, band in (await connection.read_meter_configs()).items()
            }
            return connection, await ControlConnection.open(self._switch.control_path)
        except BaseException:
            connection.close()
            raise

    def _encode_meter_changes(
        self, program: Program, saturated_meters: Set[int]
    ) -> tuple[bytes, list[bytes], bytes]:
        """Return the messages to send before the flows change, with them, and after."""
        before, drains, after = list[bytes](), list[bytes](), list[bytes]()
        for meter_id, rate_kbps in program.rate_kbps.items() - self._rate_kbps.items():
            drain = encode_bucket_drain(program, meter_id) if meter_id in saturated_meters else []
            if meter_id not in self._rate_kbps:
                before.append(encode_meter(MeterCommand.ADD, meter_id, rate_kbps))
                drains += drain
            elif meter_id >> METER_INDEX_BITS != MeterKind.CLASS_LIMIT:
                messages = before if rate_kbps < self._rate_kbps[meter_id] else after
                messages += encode_meter(MeterCommand.MODIFY, meter_id, rate_kbps), *drain
        for meter_id in self._rate_kbps.keys() - program.rate_kbps.keys():
            after.append(openflow.encode_meter(MeterCommand.DELETE, meter_id))
        return b"".join(before), drains, b"".join(after)

    def _encode_flow_changes(self, program: Program) -> list[bytes]:
        if program.flows is self._flows:
            return []
        flows = self._flows or {}
        return [
            *map(openflow.encode_flow_deletion, [None] if self._flows is None else []),
            *map(openflow.encode_flow_deletion, flows.keys() - program.flows.keys()),
            *(openflow.encode_flow(*flow) for flow in program.flows.items() - flows.items()),
        ]


def _encode_lease(expires_at_s: float) -> bytes:
    """The switch's timers count whole seconds, so the lease can end up to 1 s early."""
    remaining_s = expires_at_s - time.monotonic() - LEASE_MARGIN_S
    if remaining_s < 1:
        return openflow.encode_flow_deletion(LEASE_FLOW)
    timeout_s = 0 if remaining_s == math.inf else int(min(remaining_s, openflow.MAX_TIMEOUT_S))
    return openflow.encode_flow(LEASE_FLOW, LEASE_INSTRUCTIONS, timeout_s)
