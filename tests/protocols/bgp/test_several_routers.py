"""A running cluster with two routers per site and an exclusion, as a GoBGP peer sees it."""

import itertools
from dataclasses import replace

import numpy as np

from geltrun import api
from geltrun.model.scenario import Scenario
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.scenario import write_scenario
from tests.commands import start_command, wait_until
from tests.protocols.bgp.gobgp_pair import start_gobgp_pair
from tests.triangle_network import write_router_triangle

A, B, C = "192.0.2.1", "192.0.2.2", "192.0.2.3"
A1, A2, B1, B2 = "192.0.2.11", "192.0.2.12", "192.0.2.21", "192.0.2.22"
SITE_ADDRESSES = {A1: A, A2: A, B1: B, B2: B, C: C}  # by BGP identifier
LINK_ENDS = (A1, B1), (A2, C), (C, B2), (A1, A2), (B1, B2)
LABEL_ENDS = dict(enumerate((each for ends in LINK_ENDS for each in (ends, ends[::-1])), start=21))
POLICY = '[[exclusions]]\ntags = "leased"\nbetween = ["A", "B"]\n'
RESTRICTED_KEYS = {(A1, B), (A2, B), (B1, A), (B2, A)}


def list_hops(policies, key):
    """Return the routers of each segment list, which must lead from its headend to its endpoint."""
    paths = [[LABEL_ENDS[label] for label in labels] for _, labels in policies[key]]
    for path in paths:
        assert (path[0][0], SITE_ADDRESSES[path[-1][1]]) == key
        assert all(first[1] == second[0] for first, second in itertools.pairwise(path))
    return [[head for _, head in path] for path in paths]


def test_every_router_gets_its_own_policies_and_drops_what_has_no_permitted_path(tmp_path):
    topology = replace(write_router_triangle(tmp_path), link_tags={"leased": (2,)})
    source, target = np.array(np.nonzero(1 - np.eye(3)), np.int32)
    traffic = TrafficSeries(source, target, np.full((300, 6), 10.0), 0.0, 300.0)
    history = replace(traffic, rate_gbps=traffic.rate_gbps[:4])
    write_scenario(Scenario(topology, traffic, history, 2), tmp_path / "scenario")
    (tmp_path / "policy.toml").write_text(POLICY)
    rows = "source,target,sid a1,B,15002 a2,B,15002 b1,A,15001 b2,A,15001 c,A,15001"
    (tmp_path / "binding_sids.csv").write_text(rows.replace(" ", "\n") + "\n")
    keys = {(r, site) for r, own in SITE_ADDRESSES.items() for site in (A, B, C) if site != own}
    options = ["--policy", tmp_path / "policy.toml", "--identifiers", tmp_path]
    options += ["--cycle-seconds", 2, "--output", cluster := tmp_path / "cluster"]

    def wait_for_paths(is_expected):
        def has_expected_paths():
            policies = receiver.read_policies()
            paths = {key: list_hops(policies, key) for key in policies}
            assert not any(C in path for key in RESTRICTED_KEYS for path in paths.get(key, []))
            return paths.keys() == keys and is_expected(paths)

        wait_until(has_expected_paths, 120)
        assert receiver.read_dropping_policies() == RESTRICTED_KEYS

    with (
        start_gobgp_pair(tmp_path) as (speaker, receiver),
        start_command("run", tmp_path / "scenario", *options, "--gobgp-port", speaker.api_port),
    ):
        wait_for_paths(lambda paths: all(paths.values()) and paths[A2, B] == [[A1, B1]])
        api.drain_equipment(cluster, links=[0], force=True)
        wait_for_paths(lambda paths: {key for key in keys if not paths[key]} == RESTRICTED_KEYS)
        api.undrain_equipment(cluster, links=[0])
        wait_for_paths(lambda paths: all(paths.values()))
