"""A store on a real file system that another file keeps full."""

import errno
import shutil
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from geltrun.model.write_marker import WriteMarker
from geltrun.storage import reserved_space
from geltrun.storage.store import SqliteStore

MOUNT_COMMAND = 'mount -t tmpfs -o size=8m tmpfs "$0" && exec "$@"'
SCRIPT = """
import contextlib, gc, pathlib, sys
from geltrun.storage.store import SqliteStore

directory, record_size = pathlib.Path(sys.argv[1]), int(sys.argv[2])
store = SqliteStore(directory / "store")
store.save(bytes(record_size))
with (directory / "filler").open("ab", buffering=0) as filler:
    for index in range(1, 40):
        if is_reopened := index % 13 == 0:
            if index > 13:
                store.close()
            del store  # as at the exit of a router, which does not close its store
            gc.collect()
        with contextlib.suppress(OSError):
            while True:
                filler.write(bytes(2**16))
        if is_reopened:
            store = SqliteStore(directory / "store")
            assert store.load() == record
        record = bytes([index]) * int(record_size * (1 + index % 4 / 4))
        store.save(record)
store.close()
assert SqliteStore(directory / "store").load() == record
"""


@pytest.mark.parametrize("record_size", [5_000, 200_000])
def test_a_store_saves_growing_records_on_a_full_disk(tmp_path, record_size):
    prefix = "unshare", "--map-root-user", "--mount", "sh", "-c", MOUNT_COMMAND, tmp_path
    if subprocess.run([*prefix, "true"], capture_output=True).returncode:
        pytest.skip("this user cannot mount a tmpfs")
    command = *prefix, sys.executable, "-c", SCRIPT, tmp_path, str(record_size)
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("write_count", range(3))
def test_a_reused_log_restores_no_earlier_record_after_a_crash(tmp_path, write_count):
    path, record = tmp_path / "data/store", b""
    for count in 6, write_count:
        with closing(SqliteStore(path)) as store:
            for index in range(count):
                store.save(record := bytes([count, index]) * 3000)
            shutil.copytree(path.parent, tmp_path / f"crash-{count}")
    with closing(SqliteStore(tmp_path / f"crash-{write_count}/store")) as store:
        assert store.load() == record


def test_a_store_saves_on_a_file_system_that_needs_free_blocks_for_a_new_file(
    tmp_path, monkeypatch
):
    """The case tools/full-xfs-stops-plans shows the same on XFS itself."""

    def create_file(path, **options):
        if not reserve_path.exists() or reserve_path.stat().st_size:
            raise OSError(errno.ENOSPC, "No space left on device")
        touch(path, **options)

    reserve_path, touch = tmp_path / "store-reserve", Path.touch
    monkeypatch.setattr(reserved_space, "_is_on_xfs", lambda _: True, raising=False)
    with closing(SqliteStore(tmp_path / "store")) as store:
        monkeypatch.setattr(Path, "touch", create_file)
        for index in range(4):
            store.save(bytes([index]))
    with closing(SqliteStore(tmp_path / "store")) as store:
        assert (store.load(), store.marker) == (b"\3", WriteMarker.CURRENT_BOOT)
