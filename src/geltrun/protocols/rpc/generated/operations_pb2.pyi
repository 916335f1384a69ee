from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Optional as _Optional

DESCRIPTOR: _descriptor.FileDescriptor

class GetOperationalStateRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class OperationalState(_message.Message):
    __slots__ = ("active_deployment_id", "other_deployment_id", "is_prepared", "has_foreign_lease", "avoided_links", "transit_sites")
    ACTIVE_DEPLOYMENT_ID_FIELD_NUMBER: _ClassVar[int]
    OTHER_DEPLOYMENT_ID_FIELD_NUMBER: _ClassVar[int]
    IS_PREPARED_FIELD_NUMBER: _ClassVar[int]
    HAS_FOREIGN_LEASE_FIELD_NUMBER: _ClassVar[int]
    AVOIDED_LINKS_FIELD_NUMBER: _ClassVar[int]
    TRANSIT_SITES_FIELD_NUMBER: _ClassVar[int]
    active_deployment_id: str
    other_deployment_id: str
    is_prepared: bool
    has_foreign_lease: bool
    avoided_links: _containers.RepeatedScalarFieldContainer[int]
    transit_sites: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, active_deployment_id: _Optional[str] = ..., other_deployment_id: _Optional[str] = ..., is_prepared: bool = ..., has_foreign_lease: bool = ..., avoided_links: _Optional[_Iterable[int]] = ..., transit_sites: _Optional[_Iterable[int]] = ...) -> None: ...

class DrainRequest(_message.Message):
    __slots__ = ("links", "includes_site", "is_drained")
    LINKS_FIELD_NUMBER: _ClassVar[int]
    INCLUDES_SITE_FIELD_NUMBER: _ClassVar[int]
    IS_DRAINED_FIELD_NUMBER: _ClassVar[int]
    links: _containers.RepeatedScalarFieldContainer[int]
    includes_site: bool
    is_drained: bool
    def __init__(self, links: _Optional[_Iterable[int]] = ..., includes_site: bool = ..., is_drained: bool = ...) -> None: ...

class MigrationStepRequest(_message.Message):
    __slots__ = ("step", "deployment_id")
    STEP_FIELD_NUMBER: _ClassVar[int]
    DEPLOYMENT_ID_FIELD_NUMBER: _ClassVar[int]
    step: str
    deployment_id: str
    def __init__(self, step: _Optional[str] = ..., deployment_id: _Optional[str] = ...) -> None: ...

class GetFreezeRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Freeze(_message.Message):
    __slots__ = ("is_frozen", "software_version")
    IS_FROZEN_FIELD_NUMBER: _ClassVar[int]
    SOFTWARE_VERSION_FIELD_NUMBER: _ClassVar[int]
    is_frozen: bool
    software_version: str
    def __init__(self, is_frozen: bool = ..., software_version: _Optional[str] = ...) -> None: ...
