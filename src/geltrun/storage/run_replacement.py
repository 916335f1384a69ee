"""Replacing the run in an output directory, which may also hold the user's files.

A run owns two kinds of file, and no other file is deleted or overwritten:

- Its *copies* of the inputs, if they have the checksums that the lock file lists.
- Its *results*, by their names, if its manifest shows that such a run writes them.
"""

import fcntl
import hashlib
import os
import re
import shutil
import tempfile
from collections.abc import Collection, Iterable
from contextlib import suppress
from pathlib import Path

from geltrun.model.errors import InputError, RunError
from geltrun.storage.files import create_directory, hold_lock, stage_files
from geltrun.storage.run_directory import NODE_LOCK_NAME, RUN_SUPERVISOR_NAME, RunDirectory

# It has a line in the format of ``sha256sum`` for each copy. Release 0.4.0 left it empty.
LOCK_FILE_NAME = ".geltrun.lock"

_NODE = r"(router|controller|replayer)(-\d+)+"
# The files inside the result directories, relative to the run's directory.
RESULT_PATTERN = re.compile(
    rf"""(reference/(static/)?)?(run\.json|logs/({_NODE}|supervisor(-\d+)?)\.events(\.\d+)?)
    | (.+/)?\.staging-\w+/.+
    | trace/cycle-\d+\.npz
    | migration/({_NODE}\.json|[0-9a-f]{{16}}/(manifest\.json|[\w-]+\.msgpack\.zst))
    | nodes/{_NODE}/(
        store\.sqlite(\.corrupt-\d+)?(-(wal(-spare)?|shm|journal|count|lineage|marker-\d|reserve))?
        | node\.log(\.\d)? | (node|supervisor)\.lock | reads
        | \.?(wall-clock-offset|synced-log-size)\.json(\.tmp)?
    )""",
    re.VERBOSE,
)


class OutputLock:
    """Locks a directory until this process exits, unless a run would replace other files."""

    def __init__(self, directory: RunDirectory, input_paths: Collection[Path]) -> None:
        self._directory = directory
        _check_no_cluster(directory)
        for path in input_paths:
            if any(map(path.is_relative_to, directory.list_result_paths())):
                raise InputError(f"the input {path} would be deleted; choose another --output")
        lock_path = directory.root / LOCK_FILE_NAME
        try:
            self._checksums = _read_checksums(directory)
            self._check_ownership(input_paths)
            create_directory(directory.root)
            self._descriptor = os.open(lock_path, os.O_CREAT | os.O_WRONLY, 0o644)
            fcntl.lockf(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise InputError(f"another run is using {directory.root}") from error
        except OSError as error:
            raise InputError(f"cannot use {directory.root} as --output: {error}") from error

    def record_copies(self, staged_run: RunDirectory) -> None:
        """The earlier copies stay listed, since the replacement can be interrupted."""
        checksums = _compute_checksums(staged_run, _list_copies(staged_run))
        if os.fstat(self._descriptor).st_size == 0:
            self._protect_inputs(staged_run, checksums)
        checksums |= self._checksums
        content = b"".join(sorted(checksums))
        os.pwrite(self._descriptor, content, 0)
        os.ftruncate(self._descriptor, len(content))
        os.fsync(self._descriptor)

    def _protect_inputs(self, staged_run: RunDirectory, staged_checksums: set[bytes]) -> None:
        """Release 0.4.0 did not record whether the scenario was its copy, or the user's input."""
        run = self._directory
        scenario_checksums = _compute_checksums(run, [run.scenario_directory])
        if staged_run.scenario_directory.exists() and not scenario_checksums <= staged_checksums:
            with stage_files(
                Path(tempfile.mkdtemp(prefix="scenario.previous-", dir=run.root))
            ) as backup_directory:
                shutil.copytree(run.scenario_directory, backup_directory, dirs_exist_ok=True)
        if not staged_run.scenario_directory.exists():
            self._checksums -= scenario_checksums
        if not staged_run.deployment_directory.exists():
            self._checksums -= _compute_checksums(run, [run.deployment_directory])

    def _check_ownership(self, input_paths: Collection[Path]) -> None:
        directory = self._directory
        copies = _list_copies(directory)
        own_paths = _list_own_results(directory)
        if self._checksums:
            own_paths += (
                p for p in copies if _compute_checksums(directory, [p]) <= self._checksums
            )
        for path in directory.certificate_directory, *copies, *directory.list_result_paths():
            is_own = path in own_paths and not (path / LOCK_FILE_NAME).exists()
            if path.exists() and not is_own and path not in input_paths:
                raise InputError(
                    f"{path} exists and would be replaced, but it is not as an earlier run there"
                    " left it; choose another --output"
                )


def delete_results(directory: RunDirectory) -> None:
    """The manifest is last, because it shows that the other results are a run's."""
    for entry in sorted(directory.list_result_paths(), key=directory.manifest_path.__eq__):
        if not entry.is_dir():
            entry.unlink(missing_ok=True)
            continue
        for path in [*sorted(entry.rglob("*"), reverse=True), entry]:
            if path.is_dir():
                with suppress(OSError):  # It holds a file of the user's.
                    path.rmdir()
            elif RESULT_PATTERN.fullmatch(str(path.relative_to(directory.root))):
                path.unlink()


def _list_copies(run: RunDirectory) -> list[Path]:
    return [
        run.scenario_directory,
        run.deployment_directory,
        run.slice_list_path,
        run.identifier_path,
    ]


def _list_own_results(run: RunDirectory) -> list[Path]:
    if not (run.root / LOCK_FILE_NAME).exists():
        return []
    try:
        if not run.read_manifest().is_simulated:
            return run.list_result_paths()
    except InputError:
        return []
    files = [run.manifest_path, run.report_path, run.slice_list_path]
    return [*files, run.log_directory, run.reference_directory, run.trace_directory]


def _read_checksums(run: RunDirectory) -> set[bytes]:
    """Return the lines of the copies that are still as the earlier run wrote them."""
    if not (lock_path := run.root / LOCK_FILE_NAME).exists():
        return set()
    checksums = _compute_checksums(run, _list_copies(run))
    if not (content := lock_path.read_bytes()) and _list_own_results(run):
        if _is_scenario_edited(run):
            return checksums - _compute_checksums(run, [run.scenario_directory])
        return checksums
    return checksums.intersection(content.splitlines(keepends=True))


def _is_scenario_edited(run: RunDirectory) -> bool:
    """Release 0.4.0 wrote ``history.npz`` last of a scenario's files, and ``slices.csv`` later."""
    paths = run.scenario_directory / "history.npz", run.slice_list_path
    times_ns = [path.stat().st_mtime_ns for path in paths if path.exists()]
    return any(
        path.stat().st_mtime_ns > min(times_ns, default=0)
        for path in run.scenario_directory.glob("*")
    )


def _compute_checksums(run: RunDirectory, entries: Iterable[Path]) -> set[bytes]:
    lines = set()
    for path in (each for entry in entries for each in (entry, *entry.glob("*"))):
        if path.is_file():
            with path.open("rb") as file:
                digest = hashlib.file_digest(file, "sha256").hexdigest()
            lines.add(os.fsencode(f"{digest}  {path.relative_to(run.root)}\n"))
    return lines


def _check_no_cluster(run: RunDirectory) -> None:
    """A configured cluster may run on other machines, so it counts even if nothing is here."""
    is_run = run.get_event_log_path(RUN_SUPERVISOR_NAME).exists()
    was_started = any(run.log_directory.glob(f"{RUN_SUPERVISOR_NAME}-*"))
    if run.inventory_path.exists() and (was_started or not is_run):
        raise InputError(
            f"{run.root} is the directory of a cluster, which may be running;"
            " choose another --output"
        )
    for path in run.node_directory.glob(f"*/{NODE_LOCK_NAME}"):
        try:
            with hold_lock(path):
                pass
        except RunError as error:
            raise InputError(f"{error}; choose another --output") from error
