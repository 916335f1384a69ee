"""The result of checking one promise."""

from collections.abc import Iterable
from dataclasses import dataclass
from enum import StrEnum


class PromiseStatus(StrEnum):
    HELD = "held"
    VIOLATED = "violated"
    NOT_EXERCISED = "not_exercised"


@dataclass(frozen=True)
class Verdict:
    status: PromiseStatus
    detail: str


def build_verdict(violations: Iterable[str], evidence: str, is_exercised: bool) -> Verdict:
    """``evidence`` states what was checked, and is the detail unless there is a violation."""
    descriptions = list(violations)
    if not descriptions:
        status = PromiseStatus.HELD if is_exercised else PromiseStatus.NOT_EXERCISED
        return Verdict(status, evidence)
    suffix = f" (and {len(descriptions) - 1} more)" if len(descriptions) > 1 else ""
    return Verdict(PromiseStatus.VIOLATED, descriptions[0] + suffix)
