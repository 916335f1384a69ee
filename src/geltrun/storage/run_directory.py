"""The layout of a run's output directory, which is all that evaluation reads."""

from dataclasses import dataclass
from pathlib import Path

import msgspec

from geltrun.model.errors import InputError
from geltrun.model.node import NodeId
from geltrun.model.settings import ClusterSettings


@dataclass(frozen=True)
class RunManifest:
    settings: ClusterSettings
    cycle_count: int
    is_simulated: bool


@dataclass(frozen=True)
class RunDirectory:
    root: Path

    @property
    def scenario_directory(self) -> Path:
        return self.root / "scenario"

    @property
    def deployment_directory(self) -> Path:
        return self.root / "deployment"

    @property
    def log_directory(self) -> Path:
        return self.root / "logs"

    @property
    def reference(self) -> "RunDirectory":
        """The manifest and logs of the same run without its controller faults, if it was made."""
        return RunDirectory(self.root / "reference")

    @property
    def manifest_path(self) -> Path:
        return self.root / "run.json"

    @property
    def inventory_path(self) -> Path:
        return self.root / "inventory.json"

    @property
    def certificate_directory(self) -> Path:
        return self.root / "certificates"

    def get_event_log_path(self, writer: NodeId | str) -> Path:
        """``writer`` is a node, or a name that starts with ``supervisor``."""
        return self.log_directory / f"{writer}.events"

    def write_manifest(self, manifest: RunManifest) -> None:
        self.manifest_path.write_bytes(msgspec.json.format(msgspec.json.encode(manifest)))

    def read_manifest(self) -> RunManifest:
        try:
            return msgspec.json.decode(self.manifest_path.read_bytes(), type=RunManifest)
        except (OSError, msgspec.DecodeError) as error:
            raise InputError(f"{self.manifest_path} is not a run manifest: {error}") from error
