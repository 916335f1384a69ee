"""One solve, which an adapter runs outside the controller core."""

from dataclasses import dataclass


@dataclass(frozen=True)
class PlanningResult:
    pass


@dataclass(frozen=True)
class PlanningJob:
    cycle: int

    def run(self) -> PlanningResult:
        raise NotImplementedError
