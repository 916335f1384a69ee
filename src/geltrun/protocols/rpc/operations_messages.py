"""Conversions between model values and the messages of ``operations.proto``."""

from geltrun.model.migration import OperationalState, Selection
from geltrun.protocols.rpc.generated import operations_pb2


def encode_operational_state(state: OperationalState) -> operations_pb2.OperationalState:
    return operations_pb2.OperationalState(
        active_deployment_id=state.selection.active_id,
        other_deployment_id=state.selection.other_id,
        is_prepared=state.selection.is_prepared,
        has_foreign_lease=state.has_foreign_lease,
        avoided_links=state.avoided_links,
        transit_sites=state.transit_sites,
    )


def decode_operational_state(message: operations_pb2.OperationalState) -> OperationalState:
    return OperationalState(
        Selection(message.active_deployment_id, message.other_deployment_id, message.is_prepared),
        message.has_foreign_lease,
        frozenset(message.avoided_links),
        frozenset(message.transit_sites),
    )
