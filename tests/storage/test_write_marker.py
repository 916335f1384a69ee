import shutil
from contextlib import closing, suppress

import pytest

from geltrun.storage import write_marker
from geltrun.storage.store import SqliteStore, StoreError
from geltrun.storage.write_marker import MarkedStore


@pytest.fixture
def store(tmp_path, monkeypatch):
    """It holds ``b"new"``, and held ``b"old"`` before."""
    monkeypatch.setattr(write_marker, "MARKER_ROOT", tmp_path)
    with closing(SqliteStore(tmp_path / "store")) as store:
        for record in b"old", b"new":
            MarkedStore(store, tmp_path).save(record)
        yield store


def test_a_store_is_current_after_a_restart_of_the_process(store, tmp_path):
    assert MarkedStore(store, tmp_path).is_current


def test_a_restored_store_is_not_current(store, tmp_path):
    store.save(b"old")
    assert not MarkedStore(store, tmp_path).is_current


def test_a_restart_of_the_machine_leaves_no_proof(store, tmp_path):
    shutil.rmtree(write_marker.get_marker_directory(tmp_path))
    assert not MarkedStore(store, tmp_path).is_current


@pytest.mark.parametrize("surviving_record", [b"new", b"newest"])
def test_either_outcome_of_an_interrupted_write_is_current(
    store, tmp_path, monkeypatch, surviving_record
):
    def fail_write(_):
        SqliteStore.save(store, surviving_record)
        raise StoreError("interrupted")

    monkeypatch.setattr(store, "save", fail_write)
    with suppress(StoreError):
        MarkedStore(store, tmp_path).save(b"newest")
    assert MarkedStore(store, tmp_path).is_current


def test_a_machine_without_the_file_system_still_saves(store, tmp_path, monkeypatch):
    monkeypatch.setattr(write_marker, "MARKER_ROOT", tmp_path / "absent")
    MarkedStore(store, tmp_path).save(b"newest")
    assert (store.load(), MarkedStore(store, tmp_path).is_current) == (b"newest", False)
