"""The share protocol through a migration that adds links or a site, or changes shares, and back."""

from collections import deque
from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from geltrun.model.deployment import Network, RouterConfig
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import LinkAdvertisement
from geltrun.model.migration import LoadedDeployments, Step
from geltrun.model.plan import NO_POLICIES, Allowance, Routing
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import MemberReport, ShareMode, decode_granted_share
from geltrun.router.migration import build_forwarding_config
from geltrun.router.shares.agent import ShareAgent
from geltrun.router.shares.inputs import ShareInputs
from geltrun.te.shares.bidder import BidSolver
from tests.topologies import build_topology

RING_LINKS = [(site, (site + 1) % 6, 100, 1) for site in range(6)]
SITE_SLICE = np.int32([0, 0, 0, 1, 1, 1, 0])
SETTINGS = ClusterSettings(share_mode=ShareMode.DYNAMIC)


def build_configs(links, first_share=0.5):
    topology = build_topology(links)
    network = Network(topology, 2, SITE_SLICE[: topology.site_count], 8, 100)
    share = np.full((2, topology.arc_count), [[first_share], [1 - first_share]])
    routing = Routing(NO_POLICIES, Allowance.from_dense(np.zeros(0)))
    return [
        RouterConfig(f"{len(links)}-{first_share}", network, site, share, share[:, arcs], routing)
        for site, arcs in enumerate(map(topology.find_outgoing_arcs, range(6)))
    ]


class AgentNetwork:
    """The ring's routers, whose messages take no time. An added router never starts."""

    def __init__(self, old, new):
        self.rate_gbps = 5.0 * (1 - np.eye(6))
        self.lost_sites = ()  # these receive no messages
        self.configs = {each[0].deployment_id: each for each in (new, old)}
        self.selections = [LoadedDeployments(old[0].deployment_id)] * 2
        self._now_s = 0.0
        self._solvers = [BidSolver(SETTINGS.class_priority) for _ in range(6)]
        self.agents = [
            ShareAgent(self._build_inputs(s, False), SETTINGS, 0.0, True) for s in range(6)
        ]

    def run_protocol(self, are_added_links_down=False, duration_s=3):
        for site, agent in enumerate(self.agents):
            agent.update_inputs(self._build_inputs(site, are_added_links_down), self._now_s)
        for _ in range(10 * duration_s):
            self._now_s += 0.1
            envelopes = deque()
            for site, agent in enumerate(self.agents):
                agent.record_reading(self.rate_gbps[site], self._now_s)
                envelopes += self._run_agent(site)
            while envelopes:
                site, message = envelopes.popleft()
                if site in self.lost_sites:
                    continue
                for agent in self.agents[site : site + 1]:
                    agent.receive_message(message, self._now_s)
                    envelopes += self._run_agent(site)
                if isinstance(message, MemberReport):
                    self.last_report = message
                self.check_shares()
            self.check_shares()

    def _run_agent(self, site):
        agent = self.agents[site]
        envelopes = agent.run_protocol(self._now_s)
        if job := agent.take_bid_job():
            agent.receive_bid(self._solvers[site].run_job(job), self._now_s)
        return envelopes

    def check_shares(self):
        share = self.get_shares()
        assert (share[:3].max(axis=0) + share[3:].max(axis=0)).max() <= 1

    def get_shares(self):
        """Return ``[site, arc of the first topology]``."""
        return np.array([decode_granted_share(e.shares.granted_units, 12) for e in self.agents])

    def _build_inputs(self, site, are_added_links_down):
        selection = self.selections[SITE_SLICE[site]]
        config = self.configs[selection.active_id][site]
        if selection.other_id:
            other = self.configs[selection.other_id][site]
            config = replace(config, other=other, is_prepared=selection.is_prepared)
        topology = build_forwarding_config(config).network.topology
        database = LinkStateDatabase(topology)
        database.merge_advertisements(
            LinkAdvertisement(int(topology.link_source[link]), 1, (link,))
            for link in range(6, topology.link_count if are_added_links_down else 0)
        )
        inputs = ShareInputs.from_database(config, SETTINGS, database, is_synchronized=True)
        return inputs._replace(selections=tuple(self.selections))


@pytest.mark.parametrize(
    "added_ends",
    [[(4, 6), (5, 6)], [(site, 6) for site in range(4)], [(0, 3)], [(0, 1)]],
    ids=["distant site", "adjacent site", "bundle", "member"],
)
def test_relays_bid_through_every_step(added_ends, caplog):
    links = RING_LINKS + [(*ends, 100, 1) for ends in added_ends]
    network = AgentNetwork(build_configs(RING_LINKS), build_configs(links))
    network.run_protocol(are_added_links_down=False)
    for target_id in network.configs:
        for step, index in ((step, index) for step in Step for index in (1, 0)):
            network.selections[index] = network.selections[index].apply_step(step, target_id)
            network.run_protocol(are_added_links_down=False)
            network.run_protocol(are_added_links_down=True)
    # A message of the added router can still be queued when its site is removed.
    network.agents[0].receive_message(structs.replace(network.last_report, sender=6), 100.0)
    assert not caplog.text
    relays = [agent._relay for agent in network.agents if agent._get_active_relay()]
    assert [relay.lending.get_claims().shape[-1] for relay in relays] == [12, 12]


@pytest.mark.parametrize("step_count", [2, 3, 6])
def test_loans_continue_in_a_migration_that_swaps_the_provisioned_shares(step_count):
    """Slice 0 gets no share message after ``step_count`` steps, so its loans must expire first."""
    links = [*RING_LINKS[:5], (3, 5, 100, 1)]
    network = AgentNetwork(build_configs(links, 0.75), build_configs(links, 0.25))
    network.rate_gbps = np.zeros((6, 6))
    network.rate_gbps[[2, 3], 0] = 45.0
    arcs = build_topology(links).arc_head == 0
    network.run_protocol(duration_s=12)
    for count, (step, index) in enumerate((step, index) for step in Step for index in (1, 0)):
        network.lost_sites = (0, 1, 2) if count >= step_count else ()
        network.selections[index] = network.selections[index].apply_step(step, "6-0.25")
        network.run_protocol(duration_s=45 if count == step_count else 12)
        if not network.lost_sites:
            assert network.get_shares()[2:4, arcs].min() >= 0.45, (step, index)


@pytest.mark.parametrize(
    ("old_gbps", "new_gbps", "step_count"),
    [(200, 0, 6), (200, 10, 6), (200, 0, 4), (200, 0, 3), (200, 10, 3), (10, 200, 2)],
)
def test_slice_borrows_for_the_detour_around_a_changed_circuit(old_gbps, new_gbps, step_count):
    """Without the chord, site 0 needs loans on both ways around the ring."""
    old, new = (build_configs([*RING_LINKS, (0, 3, gbps, 1)]) for gbps in (old_gbps, new_gbps))
    network = AgentNetwork(old, [replace(each, deployment_id="new") for each in new])
    network.rate_gbps = np.zeros((6, 6))
    network.rate_gbps[0, 3], network.rate_gbps[3, 0] = 160.0, 1.0
    network.run_protocol(duration_s=12)
    for step, index in [(step, index) for step in Step for index in (0, 1)][:step_count]:
        network.selections[index] = network.selections[index].apply_step(step, "new")
        network.run_protocol(duration_s=5)
    if step is Step.PREPARE:  # A change of traffic starts new solves.
        network.rate_gbps[3, 0] = 160.0
        network.run_protocol(duration_s=12)
    arcs = build_topology(RING_LINKS).find_outgoing_arcs(0)
    assert 100 * network.get_shares()[0, arcs].sum() + min(old_gbps, new_gbps) >= 160
