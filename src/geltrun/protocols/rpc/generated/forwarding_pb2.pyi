from geltrun.protocols.rpc.generated import control_pb2 as _control_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class WatchIngressRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class IngressAnnouncement(_message.Message):
    __slots__ = ("state", "lost_siblings")
    STATE_FIELD_NUMBER: _ClassVar[int]
    LOST_SIBLINGS_FIELD_NUMBER: _ClassVar[int]
    state: str
    lost_siblings: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, state: _Optional[str] = ..., lost_siblings: _Optional[_Iterable[int]] = ...) -> None: ...

class FlowUpdate(_message.Message):
    __slots__ = ("header", "rate_gbps", "segment", "min_generation", "site_count", "lease_generation", "lease_expires_at_s", "lease_kind")
    HEADER_FIELD_NUMBER: _ClassVar[int]
    RATE_GBPS_FIELD_NUMBER: _ClassVar[int]
    SEGMENT_FIELD_NUMBER: _ClassVar[int]
    MIN_GENERATION_FIELD_NUMBER: _ClassVar[int]
    SITE_COUNT_FIELD_NUMBER: _ClassVar[int]
    LEASE_GENERATION_FIELD_NUMBER: _ClassVar[int]
    LEASE_EXPIRES_AT_S_FIELD_NUMBER: _ClassVar[int]
    LEASE_KIND_FIELD_NUMBER: _ClassVar[int]
    header: bytes
    rate_gbps: bytes
    segment: bytes
    min_generation: bytes
    site_count: int
    lease_generation: bytes
    lease_expires_at_s: bytes
    lease_kind: int
    def __init__(self, header: _Optional[bytes] = ..., rate_gbps: _Optional[bytes] = ..., segment: _Optional[bytes] = ..., min_generation: _Optional[bytes] = ..., site_count: _Optional[int] = ..., lease_generation: _Optional[bytes] = ..., lease_expires_at_s: _Optional[bytes] = ..., lease_kind: _Optional[int] = ...) -> None: ...

class LinkStateUpdate(_message.Message):
    __slots__ = ("advertisements", "record_sequence", "witnessed_sequence", "needs_confirmation", "intent", "clock_s", "generations", "loan_revocations", "grant_resets", "frozen_shares", "share_records", "is_clock_provisional", "is_overloaded", "clock_vote_s", "clock_voters", "is_signal_unknown", "settle_duration_s", "clock_vote_offsets_s", "lost_sequence", "request_id", "response_id", "responds_in_stream", "is_signal_lost")
    class ClockVoteOffsetsSEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: float
        def __init__(self, key: _Optional[int] = ..., value: _Optional[float] = ...) -> None: ...
    ADVERTISEMENTS_FIELD_NUMBER: _ClassVar[int]
    RECORD_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    WITNESSED_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    NEEDS_CONFIRMATION_FIELD_NUMBER: _ClassVar[int]
    INTENT_FIELD_NUMBER: _ClassVar[int]
    CLOCK_S_FIELD_NUMBER: _ClassVar[int]
    GENERATIONS_FIELD_NUMBER: _ClassVar[int]
    LOAN_REVOCATIONS_FIELD_NUMBER: _ClassVar[int]
    GRANT_RESETS_FIELD_NUMBER: _ClassVar[int]
    FROZEN_SHARES_FIELD_NUMBER: _ClassVar[int]
    SHARE_RECORDS_FIELD_NUMBER: _ClassVar[int]
    IS_CLOCK_PROVISIONAL_FIELD_NUMBER: _ClassVar[int]
    IS_OVERLOADED_FIELD_NUMBER: _ClassVar[int]
    CLOCK_VOTE_S_FIELD_NUMBER: _ClassVar[int]
    CLOCK_VOTERS_FIELD_NUMBER: _ClassVar[int]
    IS_SIGNAL_UNKNOWN_FIELD_NUMBER: _ClassVar[int]
    SETTLE_DURATION_S_FIELD_NUMBER: _ClassVar[int]
    CLOCK_VOTE_OFFSETS_S_FIELD_NUMBER: _ClassVar[int]
    LOST_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    RESPONSE_ID_FIELD_NUMBER: _ClassVar[int]
    RESPONDS_IN_STREAM_FIELD_NUMBER: _ClassVar[int]
    IS_SIGNAL_LOST_FIELD_NUMBER: _ClassVar[int]
    advertisements: _containers.RepeatedScalarFieldContainer[bytes]
    record_sequence: int
    witnessed_sequence: int
    needs_confirmation: bool
    intent: _containers.RepeatedCompositeFieldContainer[_control_pb2.IntentRecord]
    clock_s: float
    generations: _containers.RepeatedScalarFieldContainer[bytes]
    loan_revocations: _containers.RepeatedScalarFieldContainer[bytes]
    grant_resets: _containers.RepeatedScalarFieldContainer[bytes]
    frozen_shares: _containers.RepeatedScalarFieldContainer[bytes]
    share_records: _containers.RepeatedScalarFieldContainer[bytes]
    is_clock_provisional: bool
    is_overloaded: bool
    clock_vote_s: float
    clock_voters: _containers.RepeatedScalarFieldContainer[int]
    is_signal_unknown: bool
    settle_duration_s: float
    clock_vote_offsets_s: _containers.ScalarMap[int, float]
    lost_sequence: int
    request_id: int
    response_id: int
    responds_in_stream: bool
    is_signal_lost: bool
    def __init__(self, advertisements: _Optional[_Iterable[bytes]] = ..., record_sequence: _Optional[int] = ..., witnessed_sequence: _Optional[int] = ..., needs_confirmation: bool = ..., intent: _Optional[_Iterable[_Union[_control_pb2.IntentRecord, _Mapping]]] = ..., clock_s: _Optional[float] = ..., generations: _Optional[_Iterable[bytes]] = ..., loan_revocations: _Optional[_Iterable[bytes]] = ..., grant_resets: _Optional[_Iterable[bytes]] = ..., frozen_shares: _Optional[_Iterable[bytes]] = ..., share_records: _Optional[_Iterable[bytes]] = ..., is_clock_provisional: bool = ..., is_overloaded: bool = ..., clock_vote_s: _Optional[float] = ..., clock_voters: _Optional[_Iterable[int]] = ..., is_signal_unknown: bool = ..., settle_duration_s: _Optional[float] = ..., clock_vote_offsets_s: _Optional[_Mapping[int, float]] = ..., lost_sequence: _Optional[int] = ..., request_id: _Optional[int] = ..., response_id: _Optional[int] = ..., responds_in_stream: bool = ..., is_signal_lost: bool = ...) -> None: ...

class SiteConditions(_message.Message):
    __slots__ = ("effective_at_s", "offered_gbps", "down_links", "site_count", "has_classes", "reading_time_s", "reading_gbps", "short_reading_time_s", "short_reading_gbps", "share_faults")
    EFFECTIVE_AT_S_FIELD_NUMBER: _ClassVar[int]
    OFFERED_GBPS_FIELD_NUMBER: _ClassVar[int]
    DOWN_LINKS_FIELD_NUMBER: _ClassVar[int]
    SITE_COUNT_FIELD_NUMBER: _ClassVar[int]
    HAS_CLASSES_FIELD_NUMBER: _ClassVar[int]
    READING_TIME_S_FIELD_NUMBER: _ClassVar[int]
    READING_GBPS_FIELD_NUMBER: _ClassVar[int]
    SHORT_READING_TIME_S_FIELD_NUMBER: _ClassVar[int]
    SHORT_READING_GBPS_FIELD_NUMBER: _ClassVar[int]
    SHARE_FAULTS_FIELD_NUMBER: _ClassVar[int]
    effective_at_s: float
    offered_gbps: bytes
    down_links: _containers.RepeatedScalarFieldContainer[int]
    site_count: int
    has_classes: bool
    reading_time_s: bytes
    reading_gbps: bytes
    short_reading_time_s: bytes
    short_reading_gbps: bytes
    share_faults: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, effective_at_s: _Optional[float] = ..., offered_gbps: _Optional[bytes] = ..., down_links: _Optional[_Iterable[int]] = ..., site_count: _Optional[int] = ..., has_classes: bool = ..., reading_time_s: _Optional[bytes] = ..., reading_gbps: _Optional[bytes] = ..., short_reading_time_s: _Optional[bytes] = ..., short_reading_gbps: _Optional[bytes] = ..., share_faults: _Optional[_Iterable[str]] = ...) -> None: ...

class EmulatedShareEnvelope(_message.Message):
    __slots__ = ("message", "vector_clock")
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    VECTOR_CLOCK_FIELD_NUMBER: _ClassVar[int]
    message: bytes
    vector_clock: bytes
    def __init__(self, message: _Optional[bytes] = ..., vector_clock: _Optional[bytes] = ...) -> None: ...

class EmulatedLinkState(_message.Message):
    __slots__ = ("vector_clock",)
    VECTOR_CLOCK_FIELD_NUMBER: _ClassVar[int]
    vector_clock: bytes
    def __init__(self, vector_clock: _Optional[bytes] = ...) -> None: ...

class EncodedStatusAdvertisements(_message.Message):
    __slots__ = ("advertisements", "generations", "loan_revocations", "grant_resets", "frozen_shares", "share_records")
    ADVERTISEMENTS_FIELD_NUMBER: _ClassVar[int]
    GENERATIONS_FIELD_NUMBER: _ClassVar[int]
    LOAN_REVOCATIONS_FIELD_NUMBER: _ClassVar[int]
    GRANT_RESETS_FIELD_NUMBER: _ClassVar[int]
    FROZEN_SHARES_FIELD_NUMBER: _ClassVar[int]
    SHARE_RECORDS_FIELD_NUMBER: _ClassVar[int]
    advertisements: _containers.RepeatedScalarFieldContainer[bytes]
    generations: _containers.RepeatedScalarFieldContainer[bytes]
    loan_revocations: _containers.RepeatedScalarFieldContainer[bytes]
    grant_resets: _containers.RepeatedScalarFieldContainer[bytes]
    frozen_shares: _containers.RepeatedScalarFieldContainer[bytes]
    share_records: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, advertisements: _Optional[_Iterable[bytes]] = ..., generations: _Optional[_Iterable[bytes]] = ..., loan_revocations: _Optional[_Iterable[bytes]] = ..., grant_resets: _Optional[_Iterable[bytes]] = ..., frozen_shares: _Optional[_Iterable[bytes]] = ..., share_records: _Optional[_Iterable[bytes]] = ...) -> None: ...

class StreamSummary(_message.Message):
    __slots__ = ("discarded_count", "last_error")
    DISCARDED_COUNT_FIELD_NUMBER: _ClassVar[int]
    LAST_ERROR_FIELD_NUMBER: _ClassVar[int]
    discarded_count: int
    last_error: str
    def __init__(self, discarded_count: _Optional[int] = ..., last_error: _Optional[str] = ...) -> None: ...
