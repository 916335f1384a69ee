"""What an operator's command returns. Field names are the keys of its ``--json`` output."""

from dataclasses import dataclass, field
from enum import StrEnum

from geltrun.model.errors import InputError, RunError


class Outcome(StrEnum):
    COMPLETED = "completed"
    DRY_RUN = "dry_run"  # it would be accepted
    REFUSED = "refused"
    FAILED = "failed"  # it may still take effect


@dataclass(frozen=True)
class PredictedLoss:
    offered_gbps: float
    lost_gbps: float
    lost_interactive_gbps: float


@dataclass(frozen=True)
class SliceMigrationRow:
    """The routers of one slice that are in the same state of a migration."""

    slice: int
    controller: str  # "planning", "frozen", "no response" or "has not loaded its deployment"
    router_count: int
    state: str  # "active", "prepared", "committed", "not_loaded" or "no_response"
    deployment_id: str | None = None  # the active one
    other_deployment_id: str | None = None  # prepared for, or committed from


@dataclass
class CommandResult:
    """A command fills it in as it runs."""

    command: str  # as in ``geltrun events``
    user: str
    reason: str
    outcome: Outcome = Outcome.COMPLETED
    error: str | None = None
    predicted_loss: PredictedLoss | None = None
    links: list[str] = field(default_factory=list)  # that it drains or undrains
    deployment_id: str | None = None  # the target of a migration or of a circuit's change
    slices: list[SliceMigrationRow] = field(default_factory=list)  # after a migration's step
    unresponsive_nodes: list[str] = field(default_factory=list)  # they catch up when they return
    messages: list[str] = field(default_factory=list)  # the lines that the command line prints


class CommandRefusedError(InputError):
    result: CommandResult


class CommandFailedError(RunError):
    result: CommandResult


class CommandInterrupt(KeyboardInterrupt):
    result: CommandResult
