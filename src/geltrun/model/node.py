"""The identity of a node. Its name is safe in file names and certificates, unlike a router's."""

import re
from dataclasses import dataclass
from enum import StrEnum

from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_CONTROLLERS_PER_SLICE


class Role(StrEnum):
    CONTROLLER = "controller"
    ROUTER = "router"
    REPLAYER = "replayer"


@dataclass(frozen=True, order=True)
class NodeId:
    role: Role
    index: int  # the index of a router; the slice of a controller or replayer
    instance: int = 0  # which of a slice's controllers

    @classmethod
    def from_name(cls, name: str) -> "NodeId":
        match = re.fullmatch(rf"({'|'.join(Role)})-([0-9]{{1,6}})", strip_instance(name.lower()))
        if match is None:
            raise InputError(
                f"node {name!r} is not controller-N, router-N, replayer-N,"
                f" or controller-N-I with I from 1 to {MAX_CONTROLLERS_PER_SLICE - 1}"
            )
        return cls(Role(match[1]), int(match[2]), int(name[match.end() + 1 :] or 0))

    def __str__(self) -> str:
        suffix = f"-{self.instance}" if self.instance else ""
        return f"{self.role}-{self.index}{suffix}"


@dataclass(frozen=True)
class Instance:
    """One run of one of a slice's controllers."""

    nonce: int  # differs between the runs of all of them
    index: int = 0  # of several that could take over, the lowest one does
    count: int = 1  # the slice's controllers in the inventory
    was_leader: bool = False  # before this process restarted its core, as for a migration
    is_new_process: bool | None = None  # only for the log; False if a core ran in this process
    follows_reduction: bool = False  # see ``Controller.is_reduced_by``


def strip_instance(name: str) -> str:
    """Return ``controller-N`` for ``controller-N-I``, and any other name unchanged."""
    match = re.fullmatch(rf"(controller-[0-9]+)-[1-{MAX_CONTROLLERS_PER_SLICE - 1}]", name)
    return match[1] if match else name
