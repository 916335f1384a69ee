import os

from geltrun.storage.run_directory import write_json


def test_a_json_file_is_synced_before_its_rename_and_its_directories_after(tmp_path, monkeypatch):
    path, syncs = tmp_path / "cluster" / "inventory.json", set()
    monkeypatch.setattr(os, "fsync", lambda file: syncs.add((os.fstat(file).st_ino, path.exists())))
    write_json({"entries": {}}, path)
    expected_syncs = {(path, False), (path.parent, True), (tmp_path, False)}
    assert syncs >= {(each.stat().st_ino, is_renamed) for each, is_renamed in expected_syncs}
