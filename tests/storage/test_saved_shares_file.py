import os

import pytest

from geltrun.model.shares import MAX_SAVED_SHARES_AGE_S, SavedShares
from geltrun.storage import saved_shares
from geltrun.storage.saved_shares import SavedSharesFile

SHARES = SavedShares(b"\1\2", b"hash", frozenset({7}))


@pytest.fixture
def path(tmp_path, monkeypatch):
    """Return the file, which has ``SHARES``."""
    monkeypatch.setattr(saved_shares, "MEMORY_DIRECTORY", tmp_path)
    monkeypatch.setattr(saved_shares, "_read_uptime", lambda: 100.0)
    file = SavedSharesFile("router")
    file.write_shares(SavedShares(bytes(100), b"", frozenset()))
    file.write_shares(SHARES)
    [path] = tmp_path.iterdir()
    return path


def take_shares(owner="router"):
    return SavedSharesFile(owner).take_shares()


def test_only_the_routers_next_process_gets_the_last_shares(path):
    assert [take_shares("another"), take_shares(), take_shares()] == [None, SHARES, None]


@pytest.mark.parametrize("uptime_s", [99.0, 100.0 + MAX_SAVED_SHARES_AGE_S])
def test_shares_from_another_time_are_ignored(path, monkeypatch, uptime_s):
    monkeypatch.setattr(saved_shares, "_read_uptime", lambda: uptime_s)
    assert take_shares() is None


def test_an_incomplete_file_is_ignored(path):
    path.write_bytes(path.read_bytes()[:-1])
    assert take_shares() is None


@pytest.mark.skipif(os.geteuid() != 0, reason="chown needs root")
def test_the_file_of_another_user_is_ignored(path):
    os.chown(path, 12345, -1)
    assert take_shares() is None


def test_an_abandoned_file_is_deleted(path):
    os.utime(path, (0, 0))
    take_shares("another")
    assert not path.exists()


def test_a_failed_write_deletes_the_outdated_shares(path, monkeypatch):
    def refuse_open(*_):
        raise OSError

    with monkeypatch.context() as patch:
        patch.setattr(saved_shares.os, "open", refuse_open)
        SavedSharesFile("router").write_shares(None)
    assert take_shares() is None
