from geltrun.protocols.rpc.generated import control_pb2 as _control_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class GetOperationalStateRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class OperationalState(_message.Message):
    __slots__ = ("active_deployment_id", "other_deployment_id", "is_prepared", "has_foreign_lease", "avoided_links", "transit_sites", "records", "boot_nonce", "live_neighbours", "share_mode", "software_version", "lacks_plan", "turn_age_s", "local_routers")
    ACTIVE_DEPLOYMENT_ID_FIELD_NUMBER: _ClassVar[int]
    OTHER_DEPLOYMENT_ID_FIELD_NUMBER: _ClassVar[int]
    IS_PREPARED_FIELD_NUMBER: _ClassVar[int]
    HAS_FOREIGN_LEASE_FIELD_NUMBER: _ClassVar[int]
    AVOIDED_LINKS_FIELD_NUMBER: _ClassVar[int]
    TRANSIT_SITES_FIELD_NUMBER: _ClassVar[int]
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    BOOT_NONCE_FIELD_NUMBER: _ClassVar[int]
    LIVE_NEIGHBOURS_FIELD_NUMBER: _ClassVar[int]
    SHARE_MODE_FIELD_NUMBER: _ClassVar[int]
    SOFTWARE_VERSION_FIELD_NUMBER: _ClassVar[int]
    LACKS_PLAN_FIELD_NUMBER: _ClassVar[int]
    TURN_AGE_S_FIELD_NUMBER: _ClassVar[int]
    LOCAL_ROUTERS_FIELD_NUMBER: _ClassVar[int]
    active_deployment_id: str
    other_deployment_id: str
    is_prepared: bool
    has_foreign_lease: bool
    avoided_links: _containers.RepeatedScalarFieldContainer[int]
    transit_sites: _containers.RepeatedScalarFieldContainer[int]
    records: _containers.RepeatedCompositeFieldContainer[_control_pb2.IntentRecord]
    boot_nonce: int
    live_neighbours: _containers.RepeatedScalarFieldContainer[int]
    share_mode: str
    software_version: str
    lacks_plan: bool
    turn_age_s: float
    local_routers: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, active_deployment_id: _Optional[str] = ..., other_deployment_id: _Optional[str] = ..., is_prepared: bool = ..., has_foreign_lease: bool = ..., avoided_links: _Optional[_Iterable[int]] = ..., transit_sites: _Optional[_Iterable[int]] = ..., records: _Optional[_Iterable[_Union[_control_pb2.IntentRecord, _Mapping]]] = ..., boot_nonce: _Optional[int] = ..., live_neighbours: _Optional[_Iterable[int]] = ..., share_mode: _Optional[str] = ..., software_version: _Optional[str] = ..., lacks_plan: bool = ..., turn_age_s: _Optional[float] = ..., local_routers: _Optional[_Iterable[int]] = ...) -> None: ...

class IntentWrite(_message.Message):
    __slots__ = ("records", "boot_nonce", "required_deployment_id", "origin")
    RECORDS_FIELD_NUMBER: _ClassVar[int]
    BOOT_NONCE_FIELD_NUMBER: _ClassVar[int]
    REQUIRED_DEPLOYMENT_ID_FIELD_NUMBER: _ClassVar[int]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    records: _containers.RepeatedCompositeFieldContainer[_control_pb2.IntentRecord]
    boot_nonce: int
    required_deployment_id: str
    origin: CommandOrigin
    def __init__(self, records: _Optional[_Iterable[_Union[_control_pb2.IntentRecord, _Mapping]]] = ..., boot_nonce: _Optional[int] = ..., required_deployment_id: _Optional[str] = ..., origin: _Optional[_Union[CommandOrigin, _Mapping]] = ...) -> None: ...

class CommandOrigin(_message.Message):
    __slots__ = ("command_id", "user", "command", "reason")
    COMMAND_ID_FIELD_NUMBER: _ClassVar[int]
    USER_FIELD_NUMBER: _ClassVar[int]
    COMMAND_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    command_id: int
    user: str
    command: str
    reason: str
    def __init__(self, command_id: _Optional[int] = ..., user: _Optional[str] = ..., command: _Optional[str] = ..., reason: _Optional[str] = ...) -> None: ...

class DeploymentFile(_message.Message):
    __slots__ = ("deployment_id", "name", "content")
    DEPLOYMENT_ID_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    CONTENT_FIELD_NUMBER: _ClassVar[int]
    deployment_id: str
    name: str
    content: bytes
    def __init__(self, deployment_id: _Optional[str] = ..., name: _Optional[str] = ..., content: _Optional[bytes] = ...) -> None: ...

class MissingFile(_message.Message):
    __slots__ = ("name",)
    NAME_FIELD_NUMBER: _ClassVar[int]
    name: str
    def __init__(self, name: _Optional[str] = ...) -> None: ...

class GetFreezeRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Freeze(_message.Message):
    __slots__ = ("is_frozen", "software_version", "deployment_id", "is_standby", "election_id")
    IS_FROZEN_FIELD_NUMBER: _ClassVar[int]
    SOFTWARE_VERSION_FIELD_NUMBER: _ClassVar[int]
    DEPLOYMENT_ID_FIELD_NUMBER: _ClassVar[int]
    IS_STANDBY_FIELD_NUMBER: _ClassVar[int]
    ELECTION_ID_FIELD_NUMBER: _ClassVar[int]
    is_frozen: bool
    software_version: str
    deployment_id: str
    is_standby: bool
    election_id: int
    def __init__(self, is_frozen: bool = ..., software_version: _Optional[str] = ..., deployment_id: _Optional[str] = ..., is_standby: bool = ..., election_id: _Optional[int] = ...) -> None: ...

class GetFrozenPlansRequest(_message.Message):
    __slots__ = ("sites",)
    SITES_FIELD_NUMBER: _ClassVar[int]
    sites: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, sites: _Optional[_Iterable[int]] = ...) -> None: ...

class Sites(_message.Message):
    __slots__ = ("sites",)
    SITES_FIELD_NUMBER: _ClassVar[int]
    sites: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, sites: _Optional[_Iterable[int]] = ...) -> None: ...

class FrozenPlans(_message.Message):
    __slots__ = ("plans",)
    PLANS_FIELD_NUMBER: _ClassVar[int]
    plans: _containers.RepeatedCompositeFieldContainer[_control_pb2.Plan]
    def __init__(self, plans: _Optional[_Iterable[_Union[_control_pb2.Plan, _Mapping]]] = ...) -> None: ...
