from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ReadRequest(_message.Message):
    __slots__ = ("first_cycle", "last_cycle", "offset_s")
    FIRST_CYCLE_FIELD_NUMBER: _ClassVar[int]
    LAST_CYCLE_FIELD_NUMBER: _ClassVar[int]
    OFFSET_S_FIELD_NUMBER: _ClassVar[int]
    first_cycle: int
    last_cycle: int
    offset_s: float
    def __init__(self, first_cycle: _Optional[int] = ..., last_cycle: _Optional[int] = ..., offset_s: _Optional[float] = ...) -> None: ...

class TelemetrySample(_message.Message):
    __slots__ = ("cycle", "source", "target", "counter_reads", "demand_view", "traffic_class")
    CYCLE_FIELD_NUMBER: _ClassVar[int]
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    COUNTER_READS_FIELD_NUMBER: _ClassVar[int]
    DEMAND_VIEW_FIELD_NUMBER: _ClassVar[int]
    TRAFFIC_CLASS_FIELD_NUMBER: _ClassVar[int]
    cycle: int
    source: bytes
    target: bytes
    counter_reads: CounterReads
    demand_view: DemandView
    traffic_class: bytes
    def __init__(self, cycle: _Optional[int] = ..., source: _Optional[bytes] = ..., target: _Optional[bytes] = ..., counter_reads: _Optional[_Union[CounterReads, _Mapping]] = ..., demand_view: _Optional[_Union[DemandView, _Mapping]] = ..., traffic_class: _Optional[bytes] = ...) -> None: ...

class CounterReads(_message.Message):
    __slots__ = ("byte_count", "read_time_s")
    BYTE_COUNT_FIELD_NUMBER: _ClassVar[int]
    READ_TIME_S_FIELD_NUMBER: _ClassVar[int]
    byte_count: bytes
    read_time_s: bytes
    def __init__(self, byte_count: _Optional[bytes] = ..., read_time_s: _Optional[bytes] = ...) -> None: ...

class DemandView(_message.Message):
    __slots__ = ("rate_gbps",)
    RATE_GBPS_FIELD_NUMBER: _ClassVar[int]
    rate_gbps: bytes
    def __init__(self, rate_gbps: _Optional[bytes] = ...) -> None: ...
