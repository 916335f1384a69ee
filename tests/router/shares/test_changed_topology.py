"""The share protocol through a migration that adds links or a site, and back."""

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
from geltrun.model.shares import MemberReport, ShareMode
from geltrun.router.migration import build_forwarding_config
from geltrun.router.shares.agent import ShareAgent, ShareInputs
from tests.topologies import build_topology

RING_LINKS = [(site, (site + 1) % 6, 100, 1) for site in range(6)]
SITE_SLICE = np.int32([0, 0, 0, 1, 1, 1, 0])
SETTINGS = ClusterSettings(share_mode=ShareMode.DYNAMIC)


def build_configs(links):
    topology = build_topology(links)
    network = Network(topology, 2, SITE_SLICE[: topology.site_count], 8, 100)
    share = np.full((2, topology.arc_count), 0.5)
    routing = Routing(NO_POLICIES, Allowance.from_dense(np.zeros(0)))
    return [
        RouterConfig(str(len(links)), network, site, share, share[:, arcs], routing)
        for site, arcs in enumerate(map(topology.find_outgoing_arcs, range(6)))
    ]


class AgentNetwork:
    """The ring's routers, whose messages take no time. An added router never starts."""

    def __init__(self, added_links):
        old, new = build_configs(RING_LINKS), build_configs(RING_LINKS + added_links)
        self.configs = {each[0].deployment_id: each for each in (new, old)}
        self.selections = [LoadedDeployments(old[0].deployment_id)] * 2
        self._now_s = 0.0
        self.agents = [
            ShareAgent(self._build_inputs(s, False), SETTINGS, 0.0, True) for s in range(6)
        ]

    def run_protocol(self, are_added_links_down):
        for site, agent in enumerate(self.agents):
            agent.update_inputs(self._build_inputs(site, are_added_links_down), self._now_s)
        for _ in range(30):
            self._now_s += 0.1
            envelopes = deque()
            for site, agent in enumerate(self.agents):
                agent.record_reading(np.where(np.arange(6) == site, 0.0, 5.0), self._now_s)
                envelopes += agent.run_protocol(self._now_s)
            while envelopes:
                site, message = envelopes.popleft()
                for agent in self.agents[site : site + 1]:
                    agent.receive_message(message, self._now_s)
                    envelopes += agent.run_protocol(self._now_s)
                if isinstance(message, MemberReport):
                    self.last_report = message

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
def test_relays_price_through_every_step(added_ends, caplog):
    network = AgentNetwork([(*ends, 100, 1) for ends in added_ends])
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
    assert [relay._rounds.lending.published_bid.shape[-1] for relay in relays] == [12, 12]
