"""The identity of a node. Its name is safe in file names and certificates, unlike a site's."""

import re
from dataclasses import dataclass
from enum import StrEnum

from geltrun.model.errors import InputError


class Role(StrEnum):
    CONTROLLER = "controller"
    ROUTER = "router"
    REPLAYER = "replayer"


@dataclass(frozen=True, order=True)
class NodeId:
    role: Role
    index: int  # the site of a router; the slice of a controller or replayer

    @classmethod
    def from_name(cls, name: str) -> "NodeId":
        match = re.fullmatch(rf"({'|'.join(Role)})-([0-9]{{1,6}})", name.lower())
        if match is None:
            raise InputError(f"node {name!r} is not controller-N, router-N or replayer-N")
        return cls(Role(match[1]), int(match[2]))

    def __str__(self) -> str:
        return f"{self.role}-{self.index}"
