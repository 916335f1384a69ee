"""Conversions between model values and the messages of ``telemetry.proto``."""

import numpy as np

from geltrun.model.errors import InputError
from geltrun.model.traffic import CounterReads, Demands, DemandView, Telemetry, compute_pair_keys
from geltrun.protocols.rpc.generated import telemetry_pb2
from geltrun.protocols.rpc.packed_arrays import (
    FLOAT64,
    INT32,
    UINT64,
    check_range,
    pack_array,
    pack_classes,
    unpack_array,
    unpack_classes,
    unpack_rates,
)


def encode_telemetry(telemetry: Telemetry) -> telemetry_pb2.TelemetrySample:
    pairs = telemetry if isinstance(telemetry, CounterReads) else telemetry.demands
    message = telemetry_pb2.TelemetrySample(
        cycle=telemetry.cycle,
        source=pack_array(pairs.source, INT32),
        target=pack_array(pairs.target, INT32),
        traffic_class=pack_classes(pairs.traffic_class),
    )
    if isinstance(pairs, CounterReads):
        message.counter_reads.byte_count = pack_array(pairs.byte_count, UINT64)
        message.counter_reads.read_time_s = pack_array(pairs.read_time_s, FLOAT64)
    else:
        message.demand_view.rate_gbps = pack_array(pairs.rate_gbps, FLOAT64)
    return message


def decode_telemetry(message: telemetry_pb2.TelemetrySample, router_count: int) -> Telemetry:
    source = unpack_array(message, "source", INT32)
    target = unpack_array(message, "target", INT32, len(source))
    check_range(source, "source", router_count)
    check_range(target, "target", router_count)
    traffic_class = unpack_classes(message, len(source))
    if (np.diff(compute_pair_keys(source, target, traffic_class)) <= 0).any():
        raise InputError(f"the pairs of cycle {message.cycle} are not unique and sorted")
    if message.HasField("demand_view"):
        rate_gbps = unpack_rates(message.demand_view, "rate_gbps", len(source))
        return DemandView(message.cycle, Demands(source, target, rate_gbps, traffic_class))
    byte_count = unpack_array(message.counter_reads, "byte_count", UINT64, len(source))
    read_time_s = unpack_array(message.counter_reads, "read_time_s", FLOAT64, len(source))
    if not np.isfinite(read_time_s).all():
        raise InputError(f"field read_time_s of cycle {message.cycle} is not finite")
    return CounterReads(message.cycle, source, target, byte_count, read_time_s, traffic_class)
