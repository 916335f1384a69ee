from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Refusal(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    REFUSAL_NONE: _ClassVar[Refusal]
    REFUSAL_FOREIGN: _ClassVar[Refusal]
    REFUSAL_FENCED: _ClassVar[Refusal]
    REFUSAL_STALE: _ClassVar[Refusal]
    REFUSAL_EXPIRED: _ClassVar[Refusal]
    REFUSAL_BOOT_NONCE: _ClassVar[Refusal]
    REFUSAL_MALFORMED: _ClassVar[Refusal]
    REFUSAL_OVER_LIMIT: _ClassVar[Refusal]
    REFUSAL_STORE_FAILED: _ClassVar[Refusal]

class ForwardingKind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    FORWARDING_KIND_UNSPECIFIED: _ClassVar[ForwardingKind]
    FORWARDING_KIND_PLAN: _ClassVar[ForwardingKind]
    FORWARDING_KIND_REPAIR: _ClassVar[ForwardingKind]
    FORWARDING_KIND_BRIDGE: _ClassVar[ForwardingKind]
    FORWARDING_KIND_SAFE: _ClassVar[ForwardingKind]
    FORWARDING_KIND_EMPTY: _ClassVar[ForwardingKind]
REFUSAL_NONE: Refusal
REFUSAL_FOREIGN: Refusal
REFUSAL_FENCED: Refusal
REFUSAL_STALE: Refusal
REFUSAL_EXPIRED: Refusal
REFUSAL_BOOT_NONCE: Refusal
REFUSAL_MALFORMED: Refusal
REFUSAL_OVER_LIMIT: Refusal
REFUSAL_STORE_FAILED: Refusal
FORWARDING_KIND_UNSPECIFIED: ForwardingKind
FORWARDING_KIND_PLAN: ForwardingKind
FORWARDING_KIND_REPAIR: ForwardingKind
FORWARDING_KIND_BRIDGE: ForwardingKind
FORWARDING_KIND_SAFE: ForwardingKind
FORWARDING_KIND_EMPTY: ForwardingKind

class RouterRequest(_message.Message):
    __slots__ = ("plan", "fence", "cursor", "base_version")
    PLAN_FIELD_NUMBER: _ClassVar[int]
    FENCE_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    BASE_VERSION_FIELD_NUMBER: _ClassVar[int]
    plan: Plan
    fence: Fence
    cursor: int
    base_version: int
    def __init__(self, plan: _Optional[_Union[Plan, _Mapping]] = ..., fence: _Optional[_Union[Fence, _Mapping]] = ..., cursor: _Optional[int] = ..., base_version: _Optional[int] = ...) -> None: ...

class PolicyTable(_message.Message):
    __slots__ = ("endpoint", "rate_limit_gbps", "policy_offset", "path_offset", "arc", "weight", "traffic_class")
    ENDPOINT_FIELD_NUMBER: _ClassVar[int]
    RATE_LIMIT_GBPS_FIELD_NUMBER: _ClassVar[int]
    POLICY_OFFSET_FIELD_NUMBER: _ClassVar[int]
    PATH_OFFSET_FIELD_NUMBER: _ClassVar[int]
    ARC_FIELD_NUMBER: _ClassVar[int]
    WEIGHT_FIELD_NUMBER: _ClassVar[int]
    TRAFFIC_CLASS_FIELD_NUMBER: _ClassVar[int]
    endpoint: bytes
    rate_limit_gbps: bytes
    policy_offset: bytes
    path_offset: bytes
    arc: bytes
    weight: bytes
    traffic_class: bytes
    def __init__(self, endpoint: _Optional[bytes] = ..., rate_limit_gbps: _Optional[bytes] = ..., policy_offset: _Optional[bytes] = ..., path_offset: _Optional[bytes] = ..., arc: _Optional[bytes] = ..., weight: _Optional[bytes] = ..., traffic_class: _Optional[bytes] = ...) -> None: ...

class Allowance(_message.Message):
    __slots__ = ("arc", "fraction")
    ARC_FIELD_NUMBER: _ClassVar[int]
    FRACTION_FIELD_NUMBER: _ClassVar[int]
    arc: bytes
    fraction: bytes
    def __init__(self, arc: _Optional[bytes] = ..., fraction: _Optional[bytes] = ...) -> None: ...

class Plan(_message.Message):
    __slots__ = ("deployment_id", "slice_index", "headend", "election_id", "version", "cycle", "bridge_at_s", "safe_at_s", "boot_nonce", "policies", "allowance", "drained_links", "settled_allowance")
    DEPLOYMENT_ID_FIELD_NUMBER: _ClassVar[int]
    SLICE_INDEX_FIELD_NUMBER: _ClassVar[int]
    HEADEND_FIELD_NUMBER: _ClassVar[int]
    ELECTION_ID_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    CYCLE_FIELD_NUMBER: _ClassVar[int]
    BRIDGE_AT_S_FIELD_NUMBER: _ClassVar[int]
    SAFE_AT_S_FIELD_NUMBER: _ClassVar[int]
    BOOT_NONCE_FIELD_NUMBER: _ClassVar[int]
    POLICIES_FIELD_NUMBER: _ClassVar[int]
    ALLOWANCE_FIELD_NUMBER: _ClassVar[int]
    DRAINED_LINKS_FIELD_NUMBER: _ClassVar[int]
    SETTLED_ALLOWANCE_FIELD_NUMBER: _ClassVar[int]
    deployment_id: str
    slice_index: int
    headend: int
    election_id: int
    version: int
    cycle: int
    bridge_at_s: float
    safe_at_s: float
    boot_nonce: int
    policies: PolicyTable
    allowance: Allowance
    drained_links: _containers.RepeatedScalarFieldContainer[int]
    settled_allowance: Allowance
    def __init__(self, deployment_id: _Optional[str] = ..., slice_index: _Optional[int] = ..., headend: _Optional[int] = ..., election_id: _Optional[int] = ..., version: _Optional[int] = ..., cycle: _Optional[int] = ..., bridge_at_s: _Optional[float] = ..., safe_at_s: _Optional[float] = ..., boot_nonce: _Optional[int] = ..., policies: _Optional[_Union[PolicyTable, _Mapping]] = ..., allowance: _Optional[_Union[Allowance, _Mapping]] = ..., drained_links: _Optional[_Iterable[int]] = ..., settled_allowance: _Optional[_Union[Allowance, _Mapping]] = ...) -> None: ...

class Fence(_message.Message):
    __slots__ = ("deployment_id", "slice_index", "headend", "election_id", "previous_election_id", "request_id", "generation", "next_generation_id", "active_election_id", "heartbeat_at_s", "announce_until_s", "may_be_volatile", "resumed_boot_nonce")
    DEPLOYMENT_ID_FIELD_NUMBER: _ClassVar[int]
    SLICE_INDEX_FIELD_NUMBER: _ClassVar[int]
    HEADEND_FIELD_NUMBER: _ClassVar[int]
    ELECTION_ID_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_ELECTION_ID_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    NEXT_GENERATION_ID_FIELD_NUMBER: _ClassVar[int]
    ACTIVE_ELECTION_ID_FIELD_NUMBER: _ClassVar[int]
    HEARTBEAT_AT_S_FIELD_NUMBER: _ClassVar[int]
    ANNOUNCE_UNTIL_S_FIELD_NUMBER: _ClassVar[int]
    MAY_BE_VOLATILE_FIELD_NUMBER: _ClassVar[int]
    RESUMED_BOOT_NONCE_FIELD_NUMBER: _ClassVar[int]
    deployment_id: str
    slice_index: int
    headend: int
    election_id: int
    previous_election_id: int
    request_id: int
    generation: Generation
    next_generation_id: int
    active_election_id: int
    heartbeat_at_s: float
    announce_until_s: float
    may_be_volatile: bool
    resumed_boot_nonce: int
    def __init__(self, deployment_id: _Optional[str] = ..., slice_index: _Optional[int] = ..., headend: _Optional[int] = ..., election_id: _Optional[int] = ..., previous_election_id: _Optional[int] = ..., request_id: _Optional[int] = ..., generation: _Optional[_Union[Generation, _Mapping]] = ..., next_generation_id: _Optional[int] = ..., active_election_id: _Optional[int] = ..., heartbeat_at_s: _Optional[float] = ..., announce_until_s: _Optional[float] = ..., may_be_volatile: bool = ..., resumed_boot_nonce: _Optional[int] = ...) -> None: ...

class Generation(_message.Message):
    __slots__ = ("slice_index", "generation_id", "until_s", "revoked_sites")
    SLICE_INDEX_FIELD_NUMBER: _ClassVar[int]
    GENERATION_ID_FIELD_NUMBER: _ClassVar[int]
    UNTIL_S_FIELD_NUMBER: _ClassVar[int]
    REVOKED_SITES_FIELD_NUMBER: _ClassVar[int]
    slice_index: int
    generation_id: int
    until_s: float
    revoked_sites: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, slice_index: _Optional[int] = ..., generation_id: _Optional[int] = ..., until_s: _Optional[float] = ..., revoked_sites: _Optional[_Iterable[int]] = ...) -> None: ...

class RouterReply(_message.Message):
    __slots__ = ("election_id", "version", "status", "refusal", "detail", "request_id", "policies", "allowance", "safe_allowance", "cursor", "is_delta")
    ELECTION_ID_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_FIELD_NUMBER: _ClassVar[int]
    DETAIL_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    POLICIES_FIELD_NUMBER: _ClassVar[int]
    ALLOWANCE_FIELD_NUMBER: _ClassVar[int]
    SAFE_ALLOWANCE_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    IS_DELTA_FIELD_NUMBER: _ClassVar[int]
    election_id: int
    version: int
    status: RouterStatus
    refusal: Refusal
    detail: str
    request_id: int
    policies: PolicyTable
    allowance: Allowance
    safe_allowance: Allowance
    cursor: int
    is_delta: bool
    def __init__(self, election_id: _Optional[int] = ..., version: _Optional[int] = ..., status: _Optional[_Union[RouterStatus, _Mapping]] = ..., refusal: _Optional[_Union[Refusal, str]] = ..., detail: _Optional[str] = ..., request_id: _Optional[int] = ..., policies: _Optional[_Union[PolicyTable, _Mapping]] = ..., allowance: _Optional[_Union[Allowance, _Mapping]] = ..., safe_allowance: _Optional[_Union[Allowance, _Mapping]] = ..., cursor: _Optional[int] = ..., is_delta: bool = ...) -> None: ...

class LinkAdvertisement(_message.Message):
    __slots__ = ("origin", "sequence", "down_links", "generation_ids", "unverified_links", "healing_links")
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    DOWN_LINKS_FIELD_NUMBER: _ClassVar[int]
    GENERATION_IDS_FIELD_NUMBER: _ClassVar[int]
    UNVERIFIED_LINKS_FIELD_NUMBER: _ClassVar[int]
    HEALING_LINKS_FIELD_NUMBER: _ClassVar[int]
    origin: int
    sequence: int
    down_links: _containers.RepeatedScalarFieldContainer[int]
    generation_ids: _containers.RepeatedScalarFieldContainer[int]
    unverified_links: _containers.RepeatedScalarFieldContainer[int]
    healing_links: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, origin: _Optional[int] = ..., sequence: _Optional[int] = ..., down_links: _Optional[_Iterable[int]] = ..., generation_ids: _Optional[_Iterable[int]] = ..., unverified_links: _Optional[_Iterable[int]] = ..., healing_links: _Optional[_Iterable[int]] = ...) -> None: ...

class IntentRecord(_message.Message):
    __slots__ = ("kind", "target", "sequence", "nonce", "step", "is_set", "selections", "share_mode")
    KIND_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    NONCE_FIELD_NUMBER: _ClassVar[int]
    STEP_FIELD_NUMBER: _ClassVar[int]
    IS_SET_FIELD_NUMBER: _ClassVar[int]
    SELECTIONS_FIELD_NUMBER: _ClassVar[int]
    SHARE_MODE_FIELD_NUMBER: _ClassVar[int]
    kind: str
    target: int
    sequence: int
    nonce: int
    step: int
    is_set: bool
    selections: _containers.RepeatedCompositeFieldContainer[LoadedDeployments]
    share_mode: str
    def __init__(self, kind: _Optional[str] = ..., target: _Optional[int] = ..., sequence: _Optional[int] = ..., nonce: _Optional[int] = ..., step: _Optional[int] = ..., is_set: bool = ..., selections: _Optional[_Iterable[_Union[LoadedDeployments, _Mapping]]] = ..., share_mode: _Optional[str] = ...) -> None: ...

class LoadedDeployments(_message.Message):
    __slots__ = ("active_id", "other_id", "is_prepared")
    ACTIVE_ID_FIELD_NUMBER: _ClassVar[int]
    OTHER_ID_FIELD_NUMBER: _ClassVar[int]
    IS_PREPARED_FIELD_NUMBER: _ClassVar[int]
    active_id: str
    other_id: str
    is_prepared: bool
    def __init__(self, active_id: _Optional[str] = ..., other_id: _Optional[str] = ..., is_prepared: bool = ...) -> None: ...

class LoanRevocation(_message.Message):
    __slots__ = ("origin", "mode_version", "until_s", "released_until_s", "sequence")
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    MODE_VERSION_FIELD_NUMBER: _ClassVar[int]
    UNTIL_S_FIELD_NUMBER: _ClassVar[int]
    RELEASED_UNTIL_S_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    origin: int
    mode_version: _containers.RepeatedScalarFieldContainer[int]
    until_s: float
    released_until_s: float
    sequence: int
    def __init__(self, origin: _Optional[int] = ..., mode_version: _Optional[_Iterable[int]] = ..., until_s: _Optional[float] = ..., released_until_s: _Optional[float] = ..., sequence: _Optional[int] = ...) -> None: ...

class GrantReset(_message.Message):
    __slots__ = ("origin", "time_s", "is_isolated", "is_dynamic")
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    TIME_S_FIELD_NUMBER: _ClassVar[int]
    IS_ISOLATED_FIELD_NUMBER: _ClassVar[int]
    IS_DYNAMIC_FIELD_NUMBER: _ClassVar[int]
    origin: int
    time_s: float
    is_isolated: bool
    is_dynamic: bool
    def __init__(self, origin: _Optional[int] = ..., time_s: _Optional[float] = ..., is_isolated: bool = ..., is_dynamic: bool = ...) -> None: ...

class FrozenShares(_message.Message):
    __slots__ = ("origin", "sequence", "freeze_ids", "share_units")
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    FREEZE_IDS_FIELD_NUMBER: _ClassVar[int]
    SHARE_UNITS_FIELD_NUMBER: _ClassVar[int]
    origin: int
    sequence: int
    freeze_ids: _containers.RepeatedScalarFieldContainer[int]
    share_units: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, origin: _Optional[int] = ..., sequence: _Optional[int] = ..., freeze_ids: _Optional[_Iterable[int]] = ..., share_units: _Optional[_Iterable[bytes]] = ...) -> None: ...

class ShareRecord(_message.Message):
    __slots__ = ("origin", "kind", "sequence", "payload")
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    origin: int
    kind: int
    sequence: int
    payload: bytes
    def __init__(self, origin: _Optional[int] = ..., kind: _Optional[int] = ..., sequence: _Optional[int] = ..., payload: _Optional[bytes] = ...) -> None: ...

class WatchStatusRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class StepReport(_message.Message):
    __slots__ = ("time_s", "rates_gbps", "is_complete")
    class RatesGbpsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: float
        def __init__(self, key: _Optional[int] = ..., value: _Optional[float] = ...) -> None: ...
    TIME_S_FIELD_NUMBER: _ClassVar[int]
    RATES_GBPS_FIELD_NUMBER: _ClassVar[int]
    IS_COMPLETE_FIELD_NUMBER: _ClassVar[int]
    time_s: float
    rates_gbps: _containers.ScalarMap[int, float]
    is_complete: bool
    def __init__(self, time_s: _Optional[float] = ..., rates_gbps: _Optional[_Mapping[int, float]] = ..., is_complete: bool = ...) -> None: ...

class RouterStatus(_message.Message):
    __slots__ = ("site", "deployment_id", "boot_nonce", "election_id", "version", "kind", "bridge_at_s", "safe_at_s", "advertisements", "clock_s", "intent", "software_version", "granted_units", "abstains", "generations", "heartbeat_age_s", "step_report", "loan_revocations", "grant_resets", "frozen_shares", "share_records", "has_failed_write", "resumable_bridge_at_s", "has_idle_plan")
    SITE_FIELD_NUMBER: _ClassVar[int]
    DEPLOYMENT_ID_FIELD_NUMBER: _ClassVar[int]
    BOOT_NONCE_FIELD_NUMBER: _ClassVar[int]
    ELECTION_ID_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    BRIDGE_AT_S_FIELD_NUMBER: _ClassVar[int]
    SAFE_AT_S_FIELD_NUMBER: _ClassVar[int]
    ADVERTISEMENTS_FIELD_NUMBER: _ClassVar[int]
    CLOCK_S_FIELD_NUMBER: _ClassVar[int]
    INTENT_FIELD_NUMBER: _ClassVar[int]
    SOFTWARE_VERSION_FIELD_NUMBER: _ClassVar[int]
    GRANTED_UNITS_FIELD_NUMBER: _ClassVar[int]
    ABSTAINS_FIELD_NUMBER: _ClassVar[int]
    GENERATIONS_FIELD_NUMBER: _ClassVar[int]
    HEARTBEAT_AGE_S_FIELD_NUMBER: _ClassVar[int]
    STEP_REPORT_FIELD_NUMBER: _ClassVar[int]
    LOAN_REVOCATIONS_FIELD_NUMBER: _ClassVar[int]
    GRANT_RESETS_FIELD_NUMBER: _ClassVar[int]
    FROZEN_SHARES_FIELD_NUMBER: _ClassVar[int]
    SHARE_RECORDS_FIELD_NUMBER: _ClassVar[int]
    HAS_FAILED_WRITE_FIELD_NUMBER: _ClassVar[int]
    RESUMABLE_BRIDGE_AT_S_FIELD_NUMBER: _ClassVar[int]
    HAS_IDLE_PLAN_FIELD_NUMBER: _ClassVar[int]
    site: int
    deployment_id: str
    boot_nonce: int
    election_id: int
    version: int
    kind: ForwardingKind
    bridge_at_s: float
    safe_at_s: float
    advertisements: _containers.RepeatedCompositeFieldContainer[LinkAdvertisement]
    clock_s: float
    intent: _containers.RepeatedCompositeFieldContainer[IntentRecord]
    software_version: str
    granted_units: bytes
    abstains: bool
    generations: _containers.RepeatedCompositeFieldContainer[Generation]
    heartbeat_age_s: float
    step_report: StepReport
    loan_revocations: _containers.RepeatedCompositeFieldContainer[LoanRevocation]
    grant_resets: _containers.RepeatedCompositeFieldContainer[GrantReset]
    frozen_shares: _containers.RepeatedCompositeFieldContainer[FrozenShares]
    share_records: _containers.RepeatedCompositeFieldContainer[ShareRecord]
    has_failed_write: bool
    resumable_bridge_at_s: float
    has_idle_plan: bool
    def __init__(self, site: _Optional[int] = ..., deployment_id: _Optional[str] = ..., boot_nonce: _Optional[int] = ..., election_id: _Optional[int] = ..., version: _Optional[int] = ..., kind: _Optional[_Union[ForwardingKind, str]] = ..., bridge_at_s: _Optional[float] = ..., safe_at_s: _Optional[float] = ..., advertisements: _Optional[_Iterable[_Union[LinkAdvertisement, _Mapping]]] = ..., clock_s: _Optional[float] = ..., intent: _Optional[_Iterable[_Union[IntentRecord, _Mapping]]] = ..., software_version: _Optional[str] = ..., granted_units: _Optional[bytes] = ..., abstains: bool = ..., generations: _Optional[_Iterable[_Union[Generation, _Mapping]]] = ..., heartbeat_age_s: _Optional[float] = ..., step_report: _Optional[_Union[StepReport, _Mapping]] = ..., loan_revocations: _Optional[_Iterable[_Union[LoanRevocation, _Mapping]]] = ..., grant_resets: _Optional[_Iterable[_Union[GrantReset, _Mapping]]] = ..., frozen_shares: _Optional[_Iterable[_Union[FrozenShares, _Mapping]]] = ..., share_records: _Optional[_Iterable[_Union[ShareRecord, _Mapping]]] = ..., has_failed_write: bool = ..., resumable_bridge_at_s: _Optional[float] = ..., has_idle_plan: bool = ...) -> None: ...

class GetTimeRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class RouterTime(_message.Message):
    __slots__ = ("clock_s",)
    CLOCK_S_FIELD_NUMBER: _ClassVar[int]
    clock_s: float
    def __init__(self, clock_s: _Optional[float] = ...) -> None: ...

class GetStateRequest(_message.Message):
    __slots__ = ("allows_unmeasured",)
    ALLOWS_UNMEASURED_FIELD_NUMBER: _ClassVar[int]
    allows_unmeasured: bool
    def __init__(self, allows_unmeasured: bool = ...) -> None: ...

class RouterState(_message.Message):
    __slots__ = ("status", "policies", "allowance", "time_s", "offered_gbps", "offered_byte_count", "admitted_byte_count", "outgoing_arc", "capacity_gbps", "slice_load_gbps", "policer_drop_gbps", "sent_byte_count", "dropped_byte_count", "delivered_gbps", "slice_count", "has_classes", "policer_share", "ungranted_arc_count", "expired_policies", "expired_allowance", "data_plane_error", "device_lag_s", "device_error", "admitted_gbps")
    STATUS_FIELD_NUMBER: _ClassVar[int]
    POLICIES_FIELD_NUMBER: _ClassVar[int]
    ALLOWANCE_FIELD_NUMBER: _ClassVar[int]
    TIME_S_FIELD_NUMBER: _ClassVar[int]
    OFFERED_GBPS_FIELD_NUMBER: _ClassVar[int]
    OFFERED_BYTE_COUNT_FIELD_NUMBER: _ClassVar[int]
    ADMITTED_BYTE_COUNT_FIELD_NUMBER: _ClassVar[int]
    OUTGOING_ARC_FIELD_NUMBER: _ClassVar[int]
    CAPACITY_GBPS_FIELD_NUMBER: _ClassVar[int]
    SLICE_LOAD_GBPS_FIELD_NUMBER: _ClassVar[int]
    POLICER_DROP_GBPS_FIELD_NUMBER: _ClassVar[int]
    SENT_BYTE_COUNT_FIELD_NUMBER: _ClassVar[int]
    DROPPED_BYTE_COUNT_FIELD_NUMBER: _ClassVar[int]
    DELIVERED_GBPS_FIELD_NUMBER: _ClassVar[int]
    SLICE_COUNT_FIELD_NUMBER: _ClassVar[int]
    HAS_CLASSES_FIELD_NUMBER: _ClassVar[int]
    POLICER_SHARE_FIELD_NUMBER: _ClassVar[int]
    UNGRANTED_ARC_COUNT_FIELD_NUMBER: _ClassVar[int]
    EXPIRED_POLICIES_FIELD_NUMBER: _ClassVar[int]
    EXPIRED_ALLOWANCE_FIELD_NUMBER: _ClassVar[int]
    DATA_PLANE_ERROR_FIELD_NUMBER: _ClassVar[int]
    DEVICE_LAG_S_FIELD_NUMBER: _ClassVar[int]
    DEVICE_ERROR_FIELD_NUMBER: _ClassVar[int]
    ADMITTED_GBPS_FIELD_NUMBER: _ClassVar[int]
    status: RouterStatus
    policies: PolicyTable
    allowance: Allowance
    time_s: float
    offered_gbps: bytes
    offered_byte_count: bytes
    admitted_byte_count: bytes
    outgoing_arc: bytes
    capacity_gbps: bytes
    slice_load_gbps: bytes
    policer_drop_gbps: bytes
    sent_byte_count: bytes
    dropped_byte_count: bytes
    delivered_gbps: float
    slice_count: int
    has_classes: bool
    policer_share: bytes
    ungranted_arc_count: int
    expired_policies: PolicyTable
    expired_allowance: Allowance
    data_plane_error: str
    device_lag_s: float
    device_error: str
    admitted_gbps: bytes
    def __init__(self, status: _Optional[_Union[RouterStatus, _Mapping]] = ..., policies: _Optional[_Union[PolicyTable, _Mapping]] = ..., allowance: _Optional[_Union[Allowance, _Mapping]] = ..., time_s: _Optional[float] = ..., offered_gbps: _Optional[bytes] = ..., offered_byte_count: _Optional[bytes] = ..., admitted_byte_count: _Optional[bytes] = ..., outgoing_arc: _Optional[bytes] = ..., capacity_gbps: _Optional[bytes] = ..., slice_load_gbps: _Optional[bytes] = ..., policer_drop_gbps: _Optional[bytes] = ..., sent_byte_count: _Optional[bytes] = ..., dropped_byte_count: _Optional[bytes] = ..., delivered_gbps: _Optional[float] = ..., slice_count: _Optional[int] = ..., has_classes: bool = ..., policer_share: _Optional[bytes] = ..., ungranted_arc_count: _Optional[int] = ..., expired_policies: _Optional[_Union[PolicyTable, _Mapping]] = ..., expired_allowance: _Optional[_Union[Allowance, _Mapping]] = ..., data_plane_error: _Optional[str] = ..., device_lag_s: _Optional[float] = ..., device_error: _Optional[str] = ..., admitted_gbps: _Optional[bytes] = ...) -> None: ...
