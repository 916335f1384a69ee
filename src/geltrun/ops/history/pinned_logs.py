"""A view of a running cluster's logs that retention cannot change between two passes over them."""

import os
import resource
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from geltrun.storage.log_segments import get_segment_path, list_segment_indexes
from geltrun.storage.run_directory import RunDirectory


@dataclass(frozen=True)
class _PinnedDirectory(RunDirectory):
    link_directory: Path

    def get_event_log_path(self, writer: object) -> Path:
        path = super().get_event_log_path(str(writer))
        return link if (link := self.link_directory / path.name).is_symlink() else path


@contextmanager
def pin_log_segments(directory: RunDirectory, link_directory: Path) -> Iterator[RunDirectory]:
    """Hold the deletable segments open. Any process can then read them through ``/proc``.

    If they outnumber half of the file descriptors, the newest segments of each log are not held.
    """
    link_directory.mkdir()
    segments = [
        (age, get_segment_path(path, index))
        for path in directory.log_directory.glob("*.events")
        if len(indexes := list_segment_indexes(path)) > 1
        for age, index in enumerate(reversed(indexes))
    ]
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if segments:
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with ExitStack() as stack:
        for count, (_, path) in enumerate(sorted(segments, reverse=True)):
            target = path.absolute()
            with suppress(FileNotFoundError):
                if count < descriptor_limit // 2:
                    descriptor = stack.enter_context(path.open("rb", buffering=0)).fileno()
                    target = Path(f"/proc/{os.getpid()}/fd/{descriptor}")
                (link_directory / path.name).symlink_to(target)
        yield _PinnedDirectory(directory.root, link_directory)
