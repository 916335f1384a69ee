import os
import resource
import shutil
import sqlite3
import time
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

from geltrun.model.errors import InputError
from geltrun.model.write_marker import WriteMarker
from geltrun.storage.marker_files import find_birth_time
from geltrun.storage.store import FORMAT_VERSION, SqliteStore, StoreError, forget_boot
from geltrun.storage.store_lineage import check_lineage

OWNER = "router-3 of cluster 0123456789abcdef"
RECORD = b"acknowledged plan"


def load_record(path):
    with closing(SqliteStore(path)) as store:
        return store.load()


@pytest.fixture
def path(tmp_path):
    with closing(SqliteStore(tmp_path / "store")) as store:
        assert store.load() is None
        store.save(b"earlier plan")
        store.save(RECORD)
    return tmp_path / "store"


def test_last_record_survives_reopening(path):
    assert load_record(path) == RECORD


@pytest.mark.parametrize(
    "damage_content",
    [
        lambda content: content.replace(RECORD, RECORD.upper()),
        lambda content: content[:5000],
        lambda content: b"x" * len(content),
        lambda content: content[:60].ljust(len(content), b"x"),  # from the format version on
    ],
)
def test_corrupt_store_is_renamed_and_counts_as_lost(path, damage_content):
    damaged = damage_content(path.read_bytes())
    path.write_bytes(damaged)
    assert load_record(path) is None
    assert [backup.read_bytes() for backup in path.parent.glob("*.corrupt-*")] == [damaged]


@pytest.mark.parametrize("intact_bytes", [0, -100])
def test_damaged_write_ahead_log_does_not_restore_an_earlier_record(path, tmp_path, intact_bytes):
    (tmp_path / "store-wal-spare").unlink(missing_ok=True)  # A reused log ends with unused bytes.
    with closing(SqliteStore(path)) as store:
        store.save(b"later plan")
        store.save(b"latest plan")
        crashed_directory = shutil.copytree(tmp_path, tmp_path / "crashed")
    log_path = crashed_directory / "store-wal"
    content = log_path.read_bytes()
    log_path.write_bytes(content[:intact_bytes].ljust(len(content), b"x"))
    assert load_record(crashed_directory / "store") is None


def test_damaged_last_write_in_a_reused_log_does_not_restore_an_earlier_record(path, tmp_path):
    with closing(SqliteStore(path)) as store:
        store.save(b"later plan")
        store.save(b"latest plan")
        crashed_directory = shutil.copytree(tmp_path, tmp_path / "crashed")
    assert load_record(shutil.copytree(crashed_directory, tmp_path / "intact") / "store")
    log_path = crashed_directory / "store-wal"
    log_path.write_bytes(log_path.read_bytes().replace(b"latest plan", b"x" * 11))
    assert load_record(crashed_directory / "store") is None


@pytest.mark.parametrize("content", [b"", bytes(8), (1).to_bytes(8, "little")])
def test_record_survives_the_loss_of_its_unsynced_write_count(path, content):
    path.with_name("store-count").write_bytes(content)
    assert load_record(path) == RECORD


def test_newer_format_is_refused_and_kept(path):
    with closing(sqlite3.connect(path)) as connection:
        for name in "user_version", "application_id":
            connection.execute(f"PRAGMA {name} = {FORMAT_VERSION + 1}")
    content = path.read_bytes()
    with pytest.raises(InputError, match=f"has format {FORMAT_VERSION + 1}"):
        SqliteStore(path)
    assert path.read_bytes() == content


@pytest.mark.parametrize("version", [0, 1, 2, 4, 6, 130, 258])
def test_store_with_a_damaged_format_number_counts_as_lost(path, version):
    with path.open("r+b") as file:
        file.seek(60)
        file.write(version.to_bytes(4, "big"))
    with closing(SqliteStore(path)) as store:
        assert store.load() is None
        store.save(b"next plan")
    assert load_record(path) == b"next plan"
    assert len(list(path.parent.glob("*.corrupt-*"))) == 1


def test_store_of_format_2_gets_a_format_that_earlier_versions_refuse(path):
    def read_versions():
        with closing(sqlite3.connect(path)) as connection:
            names = "user_version", "application_id"
            return [connection.execute(f"PRAGMA {name}").fetchone()[0] for name in names]

    with closing(sqlite3.connect(path)) as connection:
        connection.executescript("PRAGMA user_version = 2; PRAGMA application_id = 0")
    with closing(SqliteStore(path)) as store:
        assert (store.load(), store.is_converted) == (RECORD, False)
        assert store.marker is not WriteMarker.INVALID
        store.save(b"next plan")
    assert read_versions() == [3, 3]
    assert load_record(path) == b"next plan"


def test_later_format_that_repeats_its_number_is_refused(path):
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript("PRAGMA user_version = 6; PRAGMA application_id = 6")
    with pytest.raises(InputError, match="has format 6"):
        SqliteStore(path)


def test_full_disk_raises_and_keeps_the_previous_record(path):
    with closing(SqliteStore(path)) as store:
        store._connection.execute("PRAGMA max_page_count = 4")
        with pytest.raises(StoreError, match="full"):
            store.save(bytes(1_000_000))
    assert load_record(path) == RECORD


@contextmanager
def forbid_writes():
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def test_new_store_opens_while_no_file_can_be_written(tmp_path):
    with forbid_writes():
        store = SqliteStore(tmp_path / "store")
        store.bind_owner(OWNER)
        with pytest.raises(StoreError):
            store.save(b"refused plan")
    with closing(store):
        store.save(RECORD)
    assert load_record(store.path) == RECORD
    assert read_marker(store.path) is WriteMarker.CURRENT_BOOT


@pytest.mark.parametrize("has_wal", [False, True])
def test_record_is_loaded_while_the_file_cannot_be_opened_for_writing(path, monkeypatch, has_wal):
    def connect_read_only(name, connect=sqlite3.connect, **options):
        return connect(name if "mode=ro" in name else f"file:{path}/missing", **options)

    with closing(SqliteStore(path)) as store:
        store.save(b"later plan")
        if has_wal:
            path = shutil.copytree(path.parent, path.parent / "crashed") / "store"
    monkeypatch.setattr(sqlite3, "connect", connect_read_only)
    assert load_record(path) == b"later plan"


def test_record_is_loaded_while_no_file_can_be_written(path):
    with forbid_writes():
        store = SqliteStore(path)
        with pytest.raises(StoreError):
            store.save(b"refused plan")
    with closing(store):
        assert store.load() == RECORD
        store.save(b"later plan")
    assert load_record(path) == b"later plan"


def test_opening_syncs_the_write_ahead_log_and_new_directories(tmp_path, monkeypatch):
    synced_inodes = set()
    monkeypatch.setattr(os, "fsync", lambda file: synced_inodes.add(os.fstat(file).st_ino))
    with closing(SqliteStore(tmp_path / "nodes/router/store")):
        names = ("", "nodes", "nodes/router", "nodes/router/store-wal")
        assert {(tmp_path / name).stat().st_ino for name in names} <= synced_inodes


def read_marker(path):
    with closing(SqliteStore(path)) as store:
        return store.marker


def test_marker_survives_restarts_and_reboots(path):
    assert [read_marker(path), read_marker(path)] == [WriteMarker.CURRENT_BOOT] * 2
    forget_boot(path)
    assert read_marker(path) is WriteMarker.EARLIER_BOOT


@pytest.mark.parametrize("write_count", [1, 2])
@pytest.mark.parametrize("kept_pattern", ["", "*marker*"])
def test_no_restore_of_the_files_has_a_valid_marker(
    path, tmp_path_factory, write_count, kept_pattern
):
    backup = tmp_path_factory.mktemp("backup")
    shutil.copytree(
        path.parent, backup, ignore=shutil.ignore_patterns(kept_pattern), dirs_exist_ok=True
    )
    time.sleep(0.02)  # The kernel's file timestamps advance once per timer tick.
    with closing(SqliteStore(path)) as store:
        for _ in range(write_count):
            store.save(b"later plan")
    shutil.copytree(backup, path.parent, dirs_exist_ok=True)
    assert (load_record(path), read_marker(path)) == (RECORD, WriteMarker.INVALID)


def test_failed_write_keeps_the_marker_of_the_previous_record(path):
    with closing(SqliteStore(path)) as store:
        store._connection.execute("PRAGMA max_page_count = 4")
        with pytest.raises(StoreError):
            store.save(bytes(1_000_000))
    assert read_marker(path) is WriteMarker.CURRENT_BOOT


@pytest.mark.parametrize(
    "change_metadata",
    [
        lambda file: file.chmod(0o600),
        lambda file: os.chown(file, os.getuid(), os.getgid()),
        lambda file: os.link(file, f"{file}.backup"),
        lambda file: file.rename(f"{file}.moved").rename(file),
    ],
    ids=["chmod", "chown", "link", "rename"],
)
def test_marker_survives_a_change_of_metadata(path, change_metadata):
    time.sleep(0.02)
    for file in list(path.parent.iterdir()):
        change_metadata(file)
    assert read_marker(path) is WriteMarker.CURRENT_BOOT


def test_marker_that_was_saved_with_its_change_time_is_valid(path):
    time.sleep(0.02)
    (marker_path := path.with_name("store-marker-0")).touch()
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("UPDATE state SET marker_time_ns = ?", [marker_path.stat().st_ctime_ns])
    assert read_marker(path) is WriteMarker.CURRENT_BOOT


def test_hard_link_to_the_marker_of_an_earlier_record_is_invalid(path):
    def copy_file(source, target):
        (os.link if "-marker-" in target else shutil.copy)(source, target)

    backup = shutil.copytree(path.parent, path.parent / "backup", copy_function=copy_file)
    with closing(SqliteStore(path)) as store:
        store.save(b"later plan")
    assert read_marker(backup / "store") is WriteMarker.INVALID


def test_commit_that_reports_a_failure_but_is_recovered_has_a_valid_marker(path, monkeypatch):
    class FailingConnection(sqlite3.Connection):
        def __exit__(self, *_):
            self.commit()
            time.sleep(0.02)
            self.execute(f"ATTACH '{path}/missing' AS missing")

    with monkeypatch.context() as patch:
        patch.setattr(sqlite3, "connect", FailingConnection)
        with closing(SqliteStore(path)) as store, pytest.raises(StoreError):
            store.save(b"refused plan")
    assert read_marker(path) is WriteMarker.CURRENT_BOOT


@pytest.mark.parametrize("continues_on_copy", [False, True])
def test_store_that_was_set_aside_and_moved_back_is_invalid(tmp_path, continues_on_copy):
    def start_router(is_first_start=False):
        with closing(SqliteStore(directory / "store")) as store:
            check_lineage(store, str(tmp_path), is_first_start)
        with closing(SqliteStore(directory / "store")) as store:
            store.save(RECORD)
        time.sleep(0.02)
        return store.marker is not WriteMarker.INVALID

    directory = tmp_path / "router"
    start_router(is_first_start=True)
    directory.rename(tmp_path / "original").rename(directory)
    assert start_router()
    original = directory.rename(tmp_path / "original")
    if continues_on_copy:
        shutil.copytree(original, directory)
    assert [start_router(), start_router()] == [False, True]
    shutil.rmtree(directory)
    original.rename(directory)
    assert [start_router(), start_router()] == [False, True]


def flip_bit(content, offset, mask=0x40):
    return content[:offset] + bytes([content[offset] ^ mask]) + content[offset + 1 :]


@pytest.mark.parametrize(
    "damage_content",
    [
        lambda content: content[:-1],
        lambda content: content[:-512],
        lambda content: content[:-512] + bytes(512),
        lambda content: flip_bit(content, content.index(OWNER.encode()), 0x80),
        lambda content: flip_bit(content, 18),  # the write version
        lambda content: flip_bit(content, 39),  # the number of free pages
        lambda content: flip_bit(content, 61),  # the format version
    ],
)
def test_damaged_store_opens_and_takes_the_next_record(path, damage_content):
    with closing(SqliteStore(path)) as store:
        store.bind_owner(OWNER)
    path.write_bytes(damage_content(path.read_bytes()))
    with closing(SqliteStore(path)) as store:
        store.bind_owner(OWNER)
        assert store.load() in (None, RECORD)
        store.save(bytes(10_000))
    assert load_record(path) == bytes(10_000)


def test_one_failed_read_does_not_discard_the_store(path, monkeypatch):
    """SQLite reports EIO as corruption."""

    def fail_once(store, connection):
        monkeypatch.undo()
        raise sqlite3.DatabaseError("database disk image is malformed")

    monkeypatch.setattr(SqliteStore, "_load_tables", fail_once)
    assert load_record(path) == RECORD
    assert not list(path.parent.glob("*.corrupt-*"))


def test_store_is_kept_while_its_reads_fail(path, monkeypatch):
    def raise_error(error, *_):
        raise error

    with monkeypatch.context() as patch:
        corruption = sqlite3.DatabaseError("database disk image is malformed")
        patch.setattr(SqliteStore, "_load_tables", lambda *_: raise_error(corruption))
        patch.setattr(
            type(path),
            "read_bytes",
            lambda each: (
                b"boot" if each.name == "boot_id" else raise_error(OSError(5, "I/O error"))
            ),
        )
        with pytest.raises(StoreError, match="I/O error"):
            SqliteStore(path)
    assert load_record(path) == RECORD


@pytest.mark.parametrize("is_confirmed", [True, False])
def test_confirmed_record_loads_while_fsync_fails(path, tmp_path, monkeypatch, is_confirmed):
    def fail_sync(_):
        raise OSError(5, "I/O error")

    with closing(SqliteStore(path)) as store:
        count = path.with_name("store-count").read_bytes()
        store.save(b"later plan")
        crashed_path = shutil.copytree(tmp_path, tmp_path / "crashed") / "store"
    monkeypatch.setattr("os.fsync", fail_sync)
    monkeypatch.setattr(SqliteStore, "_open_for_writing", fail_sync)
    if is_confirmed:
        assert load_record(crashed_path) == b"later plan"
    else:  # The process was killed before the commit's fsync had returned.
        crashed_path.with_name("store-count").write_bytes(count)
        with pytest.raises(StoreError, match="I/O error"):
            SqliteStore(crashed_path)


def test_opening_a_store_is_no_write(tmp_path):
    path = tmp_path / "store.sqlite"
    with closing(SqliteStore(path)) as store:
        store.save(b"record")
    changed_at_ns = Path(f"{path}-count").stat().st_ctime_ns
    time.sleep(0.02)  # File times have the resolution of a scheduler tick.
    with closing(SqliteStore(path)) as store:
        assert store.read_write_age() >= 0.02
    assert Path(f"{path}-count").stat().st_ctime_ns == changed_at_ns


@pytest.mark.parametrize("change_file", [lambda path: path.chmod(0o640), Path.unlink])
@pytest.mark.parametrize("suffix", ["count", "marker-0"])
def test_new_metadata_or_a_missing_file_is_no_restore(path, change_file, suffix):
    time.sleep(0.3)
    change_file(Path(f"{path}-{suffix}"))
    with closing(SqliteStore(path)) as store:
        assert store.read_write_age() >= 0.3
        assert not store.has_copied_marker()


@pytest.mark.parametrize("copy_file", [shutil.copy, shutil.copy2])
def test_a_restore_in_place_shows_in_the_marker(path, tmp_path_factory, copy_file):
    if not find_birth_time(path):
        pytest.skip("the file system keeps no birth times")
    backup = shutil.copytree(path.parent, tmp_path_factory.mktemp("backup") / "files")
    time.sleep(0.02)
    with closing(SqliteStore(path)) as store:
        store.save(b"later plan")
    time.sleep(0.02)
    shutil.copytree(backup, path.parent, copy_function=copy_file, dirs_exist_ok=True)
    with closing(SqliteStore(path)) as store:
        assert (store.load(), store.has_copied_marker()) == (RECORD, True)


def test_write_succeeds_after_the_markers_of_an_open_store_are_deleted(path):
    with closing(SqliteStore(path)) as store:
        for marker_path in list(path.parent.glob("*marker*")):
            marker_path.unlink()
        store.save(b"later plan")
    assert (load_record(path), read_marker(path)) == (b"later plan", WriteMarker.CURRENT_BOOT)
