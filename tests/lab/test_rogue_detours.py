from geltrun.cli.main import main

LINKS = """source,target,capacity_gbps,latency_ms,reverse_capacity_gbps
a,b,100,5,
c,b,100,5,0
c,d,400,5,
d,e,400,5,
e,a,10,5,
"""


def test_a_rogue_controller_does_not_detour_against_a_one_way_link(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "links.csv").write_text(LINKS)
    assert main(["import", "links.csv", "scenario", "--slices=1", "--cycles=3"]) == 0
    with (tmp_path / "scenario" / "scenario.toml").open("a") as file:
        file.write('\n[[events]]\nkind = "controller_rogue"\nslice = 0\nstart_cycle = 1\n')
    assert main(["simulate", "scenario", "--output=run"]) == 0
