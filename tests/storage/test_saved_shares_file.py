import pytest

from geltrun.model.shares import SavedShares
from geltrun.storage import saved_shares
from geltrun.storage.saved_shares import MAX_AGE_S, SavedSharesFile

SHARES = SavedShares(b"\1\2", b"hash", frozenset({7}))


@pytest.fixture
def store_path(tmp_path, monkeypatch):
    monkeypatch.setattr(saved_shares, "_read_uptime", lambda: 100.0)
    file = SavedSharesFile(tmp_path / "store")
    file.write_shares(SavedShares(bytes(100), b"", frozenset()))
    file.write_shares(SHARES)
    return tmp_path / "store"


def test_only_the_next_process_gets_the_last_shares(store_path):
    assert [SavedSharesFile(store_path).take_shares() for _ in range(2)] == [SHARES, None]


@pytest.mark.parametrize("uptime_s", [99.0, 100.0 + MAX_AGE_S])
def test_shares_from_another_time_are_ignored(store_path, monkeypatch, uptime_s):
    monkeypatch.setattr(saved_shares, "_read_uptime", lambda: uptime_s)
    assert SavedSharesFile(store_path).take_shares() is None


def test_shares_from_another_boot_are_ignored(store_path, monkeypatch, tmp_path):
    (path := tmp_path / "boot_id").write_text("another")
    monkeypatch.setattr(saved_shares, "BOOT_ID_PATH", path)
    assert SavedSharesFile(store_path).take_shares() is None


def test_a_failed_write_deletes_the_outdated_shares(store_path, monkeypatch):
    def refuse_open(*_):
        raise OSError

    with monkeypatch.context() as patch:
        patch.setattr(saved_shares.os, "open", refuse_open)
        SavedSharesFile(store_path).write_shares(None)
    assert SavedSharesFile(store_path).take_shares() is None
