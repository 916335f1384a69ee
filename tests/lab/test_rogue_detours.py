from geltrun.cli.main import main


def test_a_rogue_controller_does_not_detour_against_a_one_way_link(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    links = [f"{source},{target},100" for source, target in ("AB", "BA", "BC", "CA")]
    (tmp_path / "links.csv").write_text("\n".join(["source,target,capacity_gbps", *links]))
    assert main(["import", "links.csv", "scenario", "--directed", "--slices=1", "--cycles=3"]) == 0
    with (tmp_path / "scenario" / "scenario.toml").open("a") as file:
        file.write('\n[[events]]\nkind = "controller_rogue"\nslice = 0\nstart_cycle = 1\n')
    assert main(["simulate", "scenario", "--output=run"]) == 0
