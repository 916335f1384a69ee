"""Conversions between model values and the messages of ``operations.proto``."""

from geltrun.model.errors import InputError
from geltrun.model.intent import (
    MAX_ORIGIN_TEXT_LENGTH,
    CommandOrigin,
    IntentWrite,
    OperationalState,
)
from geltrun.model.migration import LoadedDeployments
from geltrun.protocols.rpc.generated import operations_pb2
from geltrun.protocols.rpc.intent_messages import decode_intent, decode_share_mode, encode_intent
from geltrun.protocols.rpc.packed_arrays import decode_fields, encode_fields


def encode_intent_write(write: IntentWrite) -> operations_pb2.IntentWrite:
    origin = write.origin and encode_fields(write.origin, operations_pb2.CommandOrigin)
    records = encode_intent(write.records)
    return encode_fields(write, operations_pb2.IntentWrite, records=records, origin=origin)


def decode_intent_write(message: operations_pb2.IntentWrite) -> IntentWrite:
    records = decode_intent(message.records)
    for record in records:
        if not record.is_valid:
            raise InputError(f"{record} has a target, sequence or selections out of range")
    origin = decode_fields(message.origin, CommandOrigin) if message.HasField("origin") else None
    if origin and not origin.is_valid:
        raise InputError(f"field origin has a text of over {MAX_ORIGIN_TEXT_LENGTH} characters")
    return IntentWrite(records, message.boot_nonce, message.required_deployment_id, origin)


def encode_operational_state(state: OperationalState) -> operations_pb2.OperationalState:
    return encode_fields(
        state,
        operations_pb2.OperationalState,
        active_deployment_id=state.selection.active_id,
        other_deployment_id=state.selection.other_id,
        is_prepared=state.selection.is_prepared,
        records=encode_intent(state.records),
    )


def decode_operational_state(message: operations_pb2.OperationalState) -> OperationalState:
    return OperationalState(
        LoadedDeployments(
            message.active_deployment_id, message.other_deployment_id, message.is_prepared
        ),
        message.has_foreign_lease,
        frozenset(message.avoided_links),
        frozenset(message.transit_sites),
        decode_intent(message.records),
        message.boot_nonce,
        frozenset(message.live_neighbours),
        decode_share_mode(message.share_mode),
        message.software_version,
        message.lacks_plan,
        message.turn_age_s,
        frozenset(message.local_routers),
    )
