"""Forwarders joined in memory by FIFO channels with chosen delays, on a virtual clock."""

import heapq
import itertools
import math
from dataclasses import replace

import numpy as np

from geltrun.lab.dataplane.forwarder import Forwarder
from geltrun.model.classes import CLASS_COUNT
from geltrun.model.deployment import Network, RouterConfig
from geltrun.model.paths import PathSet
from geltrun.model.plan import NO_POLICIES, Allowance, PolicyTable, Routing
from geltrun.model.settings import ClusterSettings
from geltrun.protocols.rpc.forwarding_messages import decode_flow_update, encode_flow_update


def find_arcs(topology, sites):
    return [
        int(np.flatnonzero((topology.arc_tail == tail) & (topology.arc_head == head))[0])
        for tail, head in itertools.pairwise(sites)
    ]


def build_policy(topology, sites, rate_limit_gbps=math.inf):
    """Return a table of one policy with one path."""
    return PolicyTable(
        np.array(sites[-1:], np.int32),
        np.array([rate_limit_gbps], float),
        PathSet.from_lists([[find_arcs(topology, sites)]]),
        np.ones(1, np.uint32),
    )


def build_router_config(topology, site_slice, site):
    """Every slice has an equal share of every arc, and the safe plan is empty."""
    slice_count = max(site_slice) + 1
    share = np.full((slice_count, topology.arc_count), 1 / slice_count)
    return RouterConfig(
        "test",
        Network(topology, slice_count, np.array(site_slice, np.int32), 16, 100),
        site,
        share,
        share[:, topology.find_outgoing_arcs(site)],
        Routing(NO_POLICIES, Allowance.from_dense(np.zeros(0))),
    )


class FluidNetwork:
    def __init__(self, topology, site_slice=None, forwarder_type=Forwarder, **settings):
        self.topology = topology
        self.now_s = 0.0
        self.delay_s = {}  # by (sender, receiver); 1 ms if absent
        self.message_count = 0
        self.readings = [[] for _ in topology.site_names]
        site_slice = site_slice or [0] * topology.site_count
        self.forwarders = [
            forwarder_type(
                build_router_config(topology, site_slice, site),
                ClusterSettings(**settings),
                readings.append,
                self.now_s,
            )
            for site, readings in enumerate(self.readings)
        ]
        self._in_flight = []
        self._last_arrival_s = {}

    def send_traffic(
        self,
        sites,
        offered_gbps,
        rate_limit_gbps=math.inf,
        expires_at_s=math.inf,
        traffic_class=None,
    ):
        """Replace the traffic of headend ``sites[0]``, and return its new generation."""
        headend = self.forwarders[sites[0]]
        offered = offered_gbps * np.eye(self.topology.site_count)[sites[-1]]
        policies = build_policy(self.topology, sites, rate_limit_gbps)
        if traffic_class is not None:
            offered = np.outer(np.arange(CLASS_COUNT) == traffic_class, offered)
            policies = replace(policies, traffic_class=np.array([traffic_class], np.int8))
        headend.set_ingress(policies, offered, expires_at_s, self.now_s)
        return headend.generation

    def merge_generations(self, site, generations):
        vector_clock = [generations.get(each, 0) for each in range(self.topology.site_count)]
        self.forwarders[site].merge_vector_clock(np.array(vector_clock))

    def run_for(self, duration_s):
        end_s = self.now_s + duration_s
        while (event_s := self._get_next_event_time()) <= end_s:
            self.now_s = max(self.now_s, event_s)
            while self._in_flight and self._in_flight[0][0] <= self.now_s:
                _, _, sender, receiver, message = heapq.heappop(self._in_flight)
                update = decode_flow_update(message, self.topology)
                self.forwarders[receiver].receive_update(sender, update, self.now_s)
            for sender, forwarder in enumerate(self.forwarders):
                for receiver, update in forwarder.advance(self.now_s).items():
                    self._send_update((sender, receiver), update)
        self.now_s = end_s

    def get_load(self, tail, head):
        forwarder = self.forwarders[tail]
        return forwarder.reading.slice_load_gbps[:, forwarder.neighbours.index(head)].sum()

    def get_peak_load(self, tail, head):
        port = self.forwarders[tail].neighbours.index(head)
        return max(reading.slice_load_gbps[:, port].sum() for reading in self.readings[tail])

    def get_delivered(self, site):
        return self.forwarders[site].reading.delivered_gbps

    def _get_next_event_time(self):
        deadline_s = min(forwarder.get_next_deadline() for forwarder in self.forwarders)
        return min(deadline_s, self._in_flight[0][0]) if self._in_flight else deadline_s

    def _send_update(self, channel, update):
        arrival_s = self.now_s + self.delay_s.get(channel, 0.001)
        arrival_s = max(arrival_s, self._last_arrival_s.get(channel, 0.0))
        self._last_arrival_s[channel] = arrival_s
        self.message_count += 1
        entry = (arrival_s, self.message_count, *channel, encode_flow_update(update))
        heapq.heappush(self._in_flight, entry)
