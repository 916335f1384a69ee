"""The policy file, the tags that it names, and the commands that read both."""

import json

import pytest

from geltrun import api
from geltrun.ops.formats.topology_csv import read_topology, write_topology
from geltrun.storage.deployment import read_manifest, read_network
from tests.commands import read_view, run_command
from tests.policy_network import (
    EXCLUSION,
    HARD_CEILING,
    write_policy,
    write_tagged_scenario,
)

CLASSES = "interactive", "default", "bulk"
EVERY_KEY = """
    format_version = 1
    name = "production"
    [[ceilings]]
    max_utilization = 0.75
    [[ceilings]]
    max_utilization = 0.5
    hard = true
    circuits = ["EU-1"]
    tags = ["Leased"]
    between = ["bos", "nyc"]
    [[exclusions]]
    tags = ["untrusted"]
    classes = ["bulk", "interactive"]
    between = [["fra", "ams"], "nyc"]
    [[latency_bounds]]
    between = ["fra"]
    max_latency_ms = 40
"""


@pytest.fixture
def scenario(tmp_path):
    return write_tagged_scenario(tmp_path / "scenario", CLASSES)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
def test_every_key_is_read(tmp_path, encoding):
    (tmp_path / "policy.toml").write_text(EVERY_KEY, encoding, newline="\r\n")
    policy = api.read_policy(tmp_path / "policy.toml")
    assert policy.name == "production"
    assert policy.describe_rules() == [
        "soft ceiling of 75% on every link",
        "hard ceiling of 50% on circuit EU-1, links tagged leased, links between bos and nyc",
        "interactive and bulk traffic between ams, fra and nyc excludes untrusted",
        "interactive traffic between fra and any site takes at most 40 ms",
    ]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("format_version = 2\nnew_key = 1", "format_version is 2"),
        ("[[ceiling]]\nmax_utilization = 0.5", "unknown key 'ceiling'"),
        ("[[ceilings]]\nmax_utilisation = 0.5", "[[ceilings]] 1: unknown key 'max_utilisation'"),
        ("[[ceilings]]\nhard = true", "the key max_utilization is required"),
        ("[[ceilings]]\nmax_utilization = 75", "max_utilization is 75; expected a fraction"),
        ("[[ceilings]]\nmax_utilization = nan", "max_utilization is nan"),
        (HARD_CEILING + "tags = []", "tags is []"),
        (HARD_CEILING + "circuits = 'TAT-9'", "circuit 'TAT-9' is not in the topology"),
        (HARD_CEILING + "between = ['fra', 'bos']", "no link is between fra and bos"),
        (EXCLUSION + "[[exclusions]]\ntags = 'subsee'", "2: tag 'subsee' is not in the topology"),
        (EXCLUSION + "classes = 'voice'", "class is 'voice'"),
        (EXCLUSION + "between = ['fra', 'lon']", "site 'lon' is not in the topology"),
        (EXCLUSION + "between = ['fra', 'fra']", "no pair of different sites"),
        (EXCLUSION + "between = ['fra', 'nyc', 'ams']", "between is ['fra', 'nyc', 'ams']"),
        (
            "[[exclusions]]\ntags = ['subsea', 'untrusted']\nclasses = 'bulk'",
            "bulk traffic from 'fra' to 'nyc' without a path",
        ),
        (
            EXCLUSION + "[[latency_bounds]]\nbetween = ['fra', 'nyc']\nmax_latency_ms = 20",
            "from 'fra' to 'nyc' at 20 ms, but the shortest permitted path takes 34 ms",
        ),
        ("[[ceilings]\n", "policy.toml: Expected ']]'"),
    ],
)
def test_a_bad_policy_is_refused_by_name(scenario, tmp_path, capsys, text, message):
    assert run_command("plan", scenario, "--policy", write_policy(tmp_path, text)) == 2
    assert message in capsys.readouterr().err


def test_a_rule_for_a_class_is_refused_without_classes(tmp_path, capsys):
    scenario = write_tagged_scenario(tmp_path / "scenario")
    policy = write_policy(tmp_path, EXCLUSION + "classes = 'interactive'")
    assert run_command("provision", scenario, tmp_path / "deployment", "--policy", policy) == 2
    assert "only to interactive traffic, but the traffic has no classes" in capsys.readouterr().err


def test_tags_survive_import_and_a_scenario_directory(scenario, tmp_path):
    options = api.TopologyOptions(scenario / "sites.csv")
    write_topology(api.import_topology(scenario / "links.csv", options), tmp_path)
    for topology in map(read_topology, [scenario, tmp_path]):
        assert topology.link_tags == {"leased": (0,), "subsea": (0,)}
        assert topology.site_tags == {"untrusted": (3,)}


def test_tags_that_a_space_joins_are_reported(scenario, caplog):
    with (scenario / "links.csv").open("a") as file:
        file.write("fra,bos,1,1,X,subsea old\nams,nyc,1,1,Y,long haul\n")
    read_topology(scenario)
    assert ": 'subsea old' each count as one tag" in caplog.text


@pytest.mark.parametrize(
    ("command", "tag", "is_reported"),
    [
        ("provision", "sub-sea", True),
        ("plan", "sub-sea", True),
        ("plan", "owned/subsea", True),
        ("plan", "'subsea'", True),
        ("plan", "subsea2", False),
        ("plan", "non-subsea", False),
    ],
)
def test_a_tag_that_resembles_one_of_the_policy_is_reported(
    scenario, tmp_path, caplog, command, tag, is_reported
):
    links = scenario / "links.csv"
    links.write_text(links.read_text().replace("TAT-2,", f"TAT-2,{tag}"))
    output = [tmp_path / "deployment"] if command == "provision" else []
    policy = write_policy(tmp_path, EXCLUSION)
    assert run_command(command, scenario, *output, "--policy", policy) == 0
    assert caplog.text.count("'subsea' do not apply to the similar tag") == is_reported


def test_the_example_keeps_its_hard_ceiling(capsys):
    options = "--traffic", "examples/traffic.csv", "--policy", "examples/policy.toml"
    links = read_view(capsys, "plan", "examples/links.csv", *options)["links"]
    limited = [e for e in links if {e["source"], e["target"]} == {"Paris", "Frankfurt"}]
    assert 0 < max(each["utilization"] for each in limited) <= 0.5


def test_a_graph_has_tags_on_nodes_and_on_either_direction_of_a_link(tmp_path):
    nodes = [{"id": "a1"}, {"id": "a2", "tags": ["EU"]}, {"id": "b1"}]
    edges = [
        {"source": source, "target": target, "capacity_gbps": 1, "tags": tags}
        for source, target, tags in [("a1", "b1", ["red"]), ("b1", "a1", "['Blue', 'RED']")]
    ]
    document = {"nodes": nodes, "edges": edges, "directed": True}
    (tmp_path / "graph.json").write_text(json.dumps(document))
    (tmp_path / "routers.csv").write_text("router,site\nb1,b\na1,a\na2,a\n")
    options = api.TopologyOptions(routers_path=tmp_path / "routers.csv")
    topology = api.import_topology(tmp_path / "graph.json", options)
    assert topology.link_tags == {"blue": (0,), "red": (0,)}
    assert topology.site_tags == {"eu": (topology.get_site_index("a"),)}


def test_a_run_uses_the_policy_of_its_deployment_and_refuses_another(scenario, tmp_path, capsys):
    policy, deployment = write_policy(tmp_path, EVERY_KEY), tmp_path / "deployment"
    assert run_command("provision", scenario, deployment, "--policy", policy) == 0
    assert read_manifest(deployment).format_version == 3
    simulate = "simulate", scenario, "--deployment", deployment, "--output", tmp_path / "run"
    assert run_command(*simulate, "--policy", write_policy(tmp_path, EXCLUSION, "other")) == 2
    assert "provisioned with another policy" in capsys.readouterr().err

    run_command(*simulate, "--cycles", 1)
    expected = api.read_policy(policy)
    assert read_view(capsys, "status", tmp_path / "run")["operator_policies"] == {str(expected): 4}
    rules = read_view(capsys, "show", tmp_path / "run", "policy")["rules"]
    assert [row["rule"] for row in rules] == expected.describe_rules()

    (scenario / "sites.csv").write_text("site,tags\nfra,\nams,untrusted\nnyc,\nbos,\n")
    assert run_command(*simulate) == 2
    assert "provisioned with other tags" in capsys.readouterr().err


def test_provisioning_from_a_deployment_keeps_its_policy_unless_one_is_given(scenario, tmp_path):
    policy, first = write_policy(tmp_path, HARD_CEILING), tmp_path / "first"
    assert run_command("provision", scenario, first, "--policy", policy) == 0
    provision = "provision", scenario, tmp_path / "second", "--from", first
    assert run_command(*provision) == 0
    assert read_network(tmp_path / "second").operator_policy == api.read_policy(policy)
    assert run_command(*provision, "--policy", write_policy(tmp_path, "")) == 0
    assert not read_network(tmp_path / "second").operator_policy


def test_provisioning_from_a_deployment_names_changed_tags(scenario, tmp_path, capsys):
    assert run_command("provision", scenario, tmp_path / "first") == 0
    links = scenario / "links.csv"
    links.write_text(links.read_text().replace("Subsea; leased", "leased"))
    (scenario / "sites.csv").write_text("site,tags\nfra,\nams,\nnyc,\nbos,\n")
    provision = "provision", scenario, tmp_path / "second", "--from", tmp_path / "first"
    assert run_command(*provision) == 0
    assert [line for line in capsys.readouterr().out.splitlines() if "tags" in line] == [
        "Changed the tags of circuit TAT-1 between 'fra' and 'nyc' from leased;subsea to leased",
        "Changed the tags of site 'bos' from untrusted to none",
    ]


def test_provisioning_counts_a_site_with_two_routers_once(scenario, tmp_path, capsys):
    routers = "router,site\nfra,fra\nfra2,fra\nams,ams\nnyc,nyc\nbos,bos\n"
    (scenario / "routers.csv").write_text(routers)
    links = scenario / "links.csv"
    links.write_text(links.read_text() + "fra,fra2,100,0.1,,\n")
    assert run_command("provision", scenario, tmp_path / "deployment") == 0
    rows = capsys.readouterr().out.splitlines()[2:4]
    assert sum(int(row.split()[1]) for row in rows) == 4
