"""Runs the cluster, and records what its routers report and what its processes use."""

import asyncio
import json
import os
import struct
import subprocess
import sys
import time
import zlib
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

from experiments.fault_costs.instrumentation.sitecustomize import KIND_NAMES, SLOT_COUNT
from experiments.fault_costs.schedule import (
    LEASE_STATES,
    RESOURCE_INTERVAL_S,
    RPC_TIMEOUT_S,
    read_epoch,
    run_geltrun,
)

USAGE_INTERVAL_S = 0.5
MIN_STATUS_PHASE_S = 60


def decode_fields(payload: bytes, last_field: int = 1000) -> dict:
    """Return the protobuf fields of `payload` up to `last_field`. Fixed64 is a double."""
    fields, position = {}, 0

    def read_varint() -> int:
        nonlocal position
        value = shift = 0
        while True:
            byte = payload[position]
            position += 1
            value |= (byte & 127) << shift
            shift += 7
            if byte < 128:
                return value

    while position < len(payload):
        number, wire_type = divmod(read_varint(), 8)
        if number > last_field:
            break
        if wire_type == 0:
            fields[number] = read_varint()
            continue
        length = read_varint() if wire_type == 2 else {1: 8, 5: 4}[wire_type]
        content = payload[position : position + length]
        fields[number] = struct.unpack("<d", content)[0] if wire_type == 1 else content
        position += length
    return fields


def summarize_state(payload: bytes) -> dict:
    """Reduce a RouterState message of control.proto to the values that the checks use."""
    state = decode_fields(payload)
    status, policies = decode_fields(state[1], last_field=8), decode_fields(state.get(2, b""))
    offered_gbps, capacity_gbps = np.frombuffer(state.get(5, b"")), np.frombuffer(state.get(9, b""))
    load_gbps = np.frombuffer(state.get(10, b"")).reshape(state[15], -1).sum(axis=0)
    endpoint, limit_gbps = (
        np.frombuffer(policies.get(1, b""), "<i4"),
        np.frombuffer(policies.get(2, b"")),
    )
    is_live = capacity_gbps > 0
    return {
        "boot_nonce": status.get(3, 0),
        "version": status.get(5, 0),
        "state": LEASE_STATES[status.get(6, 0)],
        "safe_at_s": status.get(8, 0.0),
        "policy_checksum": zlib.crc32(state.get(2, b"")),
        "offered_gbps": round(offered_gbps.sum(), 1),
        "delivered_gbps": round(state.get(14, 0.0), 1),
        "admitted_gbps": round(np.minimum(offered_gbps[endpoint], limit_gbps).sum(), 1),
        "utilization": round((load_gbps[is_live] / capacity_gbps[is_live]).max(initial=0), 5),
        "policed_gbps": round(np.frombuffer(state.get(11, b"")).sum(), 1),
        "ungranted_arc_count": state.get(18, 0),
    }


def read_busy_seconds() -> float:
    """Return the busy time of the CPUs in this process's affinity mask."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = np.array([row[1:8] for row in rows if row[0] in names], int).sum(axis=0)
    return float(ticks.sum() - ticks[3] - ticks[4]) / os.sysconf("SC_CLK_TCK")


class UsageSampler:
    """Sums CPU seconds by role, and the routers' received messages by kind.

    The role `other` is the rest of the CPUs' busy time: replayers, supervisors, the relays'
    solvers, this recorder, and what a process used between its last sample and its exit.
    """

    def __init__(self, options) -> None:
        self._process_list_path = options.cluster_directory / "processes.json"
        self._counters_path = options.output_directory / "counters"
        self._cpu_s: dict[tuple[str, int], float] = {}  # by node and process ID

    def read_sample(self) -> dict:
        new_processes = {}
        with suppress(OSError, ValueError):
            for entry in json.loads(self._process_list_path.read_text()):
                with suppress(OSError):
                    key = node, process_id = entry["node"], entry["pid"]
                    # The ID of the process's CPU clock, as clock_getcpuclockid(3) computes it.
                    cpu_s = time.clock_gettime(~process_id << 3 | 2)
                    if key not in self._cpu_s:
                        new_processes[process_id] = node
                    self._cpu_s[key] = cpu_s
        sample = {
            role: sum(cpu_s for (node, _), cpu_s in self._cpu_s.items() if node.startswith(role))
            for role in ("router", "controller")
        }
        sample["other"] = read_busy_seconds() - sum(sample.values())
        counts = np.fromfile(self._counters_path, np.int64).reshape(SLOT_COUNT, -1).sum(axis=0)
        sample |= zip(KIND_NAMES, counts.tolist(), strict=True)
        return sample | {"new_processes": new_processes}


def read_scheduler_times(cluster_directory: Path) -> dict[str, list]:
    """Return, by node, its process ID and three cumulative times in seconds.

    They are the CPU time of all threads, the part of it in the kernel, and the time for which
    the main thread was runnable without a core.
    """
    times, tick_s = {}, 1 / os.sysconf("SC_CLK_TCK")
    for entry in json.loads((cluster_directory / "processes.json").read_text()):
        with suppress(OSError, TypeError):
            process_id = entry["pid"]
            cpu_s = time.clock_gettime(~process_id << 3 | 2)
            fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
            queued_ns = int(Path(f"/proc/{process_id}/schedstat").read_text().split()[1])
            values = cpu_s, int(fields[12]) * tick_s, queued_ns / 1e9
            times[entry["node"]] = [process_id, *(round(value, 4) for value in values)]
    return times


def sample_resources(cluster_directory: Path) -> list[dict]:
    samples = []
    for entry in json.loads((cluster_directory / "processes.json").read_text()):
        with suppress(psutil.Error, OSError):
            process, node = psutil.Process(entry["pid"]), entry["node"]
            node_paths = list((cluster_directory / "nodes" / node).iterdir())
            samples.append(
                {
                    "node": node,
                    "pid": process.pid,
                    "rss_bytes": process.memory_info().rss,
                    "descriptor_count": process.num_fds(),
                    "thread_count": process.num_threads(),
                    "cpu_s": sum(process.cpu_times()[:2]),
                    "event_log_bytes": (cluster_directory / f"logs/{node}.events").stat().st_size,
                    "text_log_bytes": sum(
                        path.stat().st_size for path in node_paths if "node.log" in path.name
                    ),
                    "store_bytes": sum(
                        path.stat().st_size for path in node_paths if "store" in path.name
                    ),
                }
            )
    return samples


async def record_cluster(options, schedule: dict, addresses: dict[str, str], record_file) -> None:
    """Append routers' states, `geltrun status` and resource samples to `record_file`."""
    import grpc

    epoch_s = read_epoch(options)

    def write_record(kind: str, **fields) -> None:
        record_file.write(
            json.dumps({"kind": kind, "time_s": round(time.time() - epoch_s, 3), **fields}) + "\n"
        )

    async def poll_router(site: int, phase_s: float) -> None:
        channel_options = [
            ("grpc.initial_reconnect_backoff_ms", 200),
            ("grpc.max_reconnect_backoff_ms", 400),
            ("grpc.enable_http_proxy", 0),
        ]
        async with grpc.aio.insecure_channel(
            addresses[f"router-{site}"], channel_options
        ) as channel:
            get_state = channel.unary_unary("/geltrun.v1.Router/GetState")
            while True:
                await asyncio.sleep(
                    options.poll_interval
                    - (time.time() - epoch_s - phase_s) % options.poll_interval
                )
                sent_s = round(time.time() - epoch_s, 3)
                try:
                    payload = await get_state(b"", timeout=RPC_TIMEOUT_S)
                    write_record("state", site=site, sent_s=sent_s, **summarize_state(payload))
                except grpc.aio.AioRpcError as error:
                    write_record("error", site=site, sent_s=sent_s, code=error.code().name)

    async def poll_usage() -> None:
        sampler = UsageSampler(options)
        while True:
            await asyncio.sleep(USAGE_INTERVAL_S - (time.time() - epoch_s) % USAGE_INTERVAL_S)
            write_record("usage", **sampler.read_sample())
            record_file.flush()

    async def poll_scheduler() -> None:
        while True:
            await asyncio.sleep(1 - (time.time() - epoch_s) % 1)
            with suppress(OSError, ValueError):
                write_record("scheduler", nodes=read_scheduler_times(options.cluster_directory))

    async def poll_resources() -> None:
        while True:
            with suppress(OSError, ValueError):
                write_record(
                    "resources",
                    nodes=await asyncio.to_thread(sample_resources, options.cluster_directory),
                )
            await asyncio.sleep(RESOURCE_INTERVAL_S)

    async def poll_status() -> None:
        for phase in schedule["phases"]:
            if phase["end_s"] - phase["start_s"] >= MIN_STATUS_PHASE_S:
                await asyncio.sleep(epoch_s + phase["end_s"] - 12 - time.time())
                output = await asyncio.to_thread(
                    run_geltrun,
                    options,
                    "status",
                    options.cluster_directory,
                    allowed_statuses=(0, 1, 2, 3),
                )
                write_record("status", phase=phase["name"], output=output)

    await asyncio.sleep(epoch_s - 2 - time.time())
    site_count = sum(node.startswith("router") for node in addresses)
    pollers = [
        poll_router(site, options.poll_interval * site / site_count) for site in range(site_count)
    ]
    duration_s = epoch_s + schedule["cycle_count"] * schedule["cycle_s"] + 2 - time.time()
    with suppress(TimeoutError):
        await asyncio.wait_for(
            asyncio.gather(
                *pollers, poll_usage(), poll_scheduler(), poll_resources(), poll_status()
            ),
            duration_s,
        )


def run_cluster(options, schedule: dict, addresses: dict[str, str]) -> None:
    supervisors, counters_path = [], options.output_directory / "counters"
    np.zeros((SLOT_COUNT, len(KIND_NAMES)), np.int64).tofile(counters_path)
    environment = os.environ | {
        "PYTHONPATH": str(Path(__file__).with_name("instrumentation")),
        "FAULT_COSTS_COUNTERS": str(counters_path),
        "FAULT_COSTS_SPANS": str(options.output_directory / "spans"),
    }
    if options.save_delay:
        environment["FAULT_COSTS_SAVE_DELAY_S"] = str(options.save_delay)
    if options.record_jobs:
        (options.output_directory / "jobs").mkdir()
        environment["FAULT_COSTS_JOBS"] = str(options.output_directory / "jobs")
    if options.profile:
        (options.output_directory / "profile").mkdir()
        environment["FAULT_COSTS_PROFILE"] = str(options.output_directory / "profile")
    busy_command = [sys.executable, "-c", "while True: pass"]
    busy_processes = [subprocess.Popen(busy_command) for _ in range(options.busy_processes)]
    try:
        for host in sorted({address.split(":")[0] for address in addresses.values()}):
            with (options.output_directory / f"supervisor-{host}.log").open("w") as log_file:
                command = [options.executable, "start", options.cluster_directory, "--host", host]
                supervisors.append(
                    subprocess.Popen(command, stdout=log_file, stderr=log_file, env=environment)
                )
        with (options.output_directory / "record.jsonl").open("w") as record_file:
            asyncio.run(record_cluster(options, schedule, addresses, record_file))
    finally:
        for process in supervisors + busy_processes:
            process.terminate()
        for process in supervisors + busy_processes:
            process.wait()
