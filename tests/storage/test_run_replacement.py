"""A run in a used output directory deletes and overwrites only an earlier run's files."""

import shutil

import pytest

from tests.commands import run_command


@pytest.fixture(scope="module")
def earlier_run(tmp_path_factory):
    output_directory = tmp_path_factory.mktemp("run")
    assert run_command("simulate", "--cycles", 2, "--trace", "--output", output_directory) == 0
    return output_directory


@pytest.fixture
def output_directory(earlier_run, tmp_path):
    return shutil.copytree(earlier_run, tmp_path / "output")


@pytest.fixture
def simulate(earlier_run):
    options = "--cycles", 1, "--deployment", earlier_run / "deployment"
    return lambda output, *others: run_command("simulate", *options, *others, "--output", output)


def write_user_file(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("user content")
    return path


def test_user_files_in_result_directories_are_kept(output_directory, simulate):
    names = "logs/syslog", "logs/router-0.events.bak", "reference/contract.txt", "trace/a/b.pcap"
    paths = [write_user_file(output_directory / name) for name in names]
    assert simulate(output_directory) == 0
    assert {path.read_text() for path in paths} == {"user content"}
    assert not list(output_directory.glob("trace/*.npz"))


@pytest.mark.parametrize(
    "name", ["migration/runbook.md", "nodes/cluster.key", "faults.json", "scenario/links.csv"]
)
def test_a_user_file_with_a_reserved_name_is_not_replaced(output_directory, simulate, name):
    path = write_user_file(output_directory / name)
    assert simulate(output_directory) == 2
    assert path.read_text() == "user content"


def test_a_lock_file_alone_shows_no_ownership(tmp_path, simulate):
    (tmp_path / ".geltrun.lock").touch()
    path = write_user_file(tmp_path / "report.json")
    assert simulate(tmp_path) == 2
    assert path.read_text() == "user content"


@pytest.mark.parametrize("name", ["scenario", "deployment"])
def test_the_input_of_an_earlier_run_is_not_replaced(earlier_run, tmp_path, simulate, name):
    path = shutil.copytree(earlier_run / name, tmp_path / name)
    arguments = [path] if name == "scenario" else ["--deployment", path]
    for _ in range(2):
        assert run_command("simulate", *arguments, "--cycles", 1, "--output", tmp_path) == 0
    assert simulate(tmp_path) == 2


def test_a_run_of_an_earlier_release_is_replaced(output_directory, simulate):
    (output_directory / ".geltrun.lock").write_text("")
    traffic = (output_directory / "scenario/traffic.npz").read_bytes()
    assert [simulate(output_directory), simulate(output_directory)] == [0, 0]
    assert not (output_directory / "trace").exists()
    backups = output_directory.glob("scenario.previous-*/traffic.npz")
    assert [path.read_bytes() for path in backups] == [traffic]


def test_an_edited_scenario_in_a_run_of_an_earlier_release_is_kept(output_directory, simulate):
    (output_directory / ".geltrun.lock").write_text("")
    path = output_directory / "scenario/scenario.toml"
    path.write_text(content := path.read_text() + "# edited\n")
    assert simulate(output_directory) == 2
    assert run_command("simulate", path.parent, "--cycles", 1, "--output", output_directory) == 0
    assert simulate(output_directory) == 2
    assert path.read_text() == content


def test_a_run_as_processes_is_replaced_whole(output_directory, simulate):
    arguments = "--cycles", 1, "--deployment", output_directory / "deployment"
    run_command("run", *arguments, "--output", output_directory)
    assert (output_directory / "nodes/router-0/store.sqlite").exists()
    (output_directory / "nodes/router-0/store.sqlite-lineage").touch()  # as after a lost disk
    assert simulate(output_directory) == 0
    assert not list(output_directory.glob("nodes/**/*"))
    assert simulate(output_directory) == 0
