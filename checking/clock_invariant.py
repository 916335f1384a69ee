"""The invariant on the routers' node clocks.

clock  The clock of a router that admits traffic is within ``clock_error_s`` of true time. It may be
       ``MIN_STEP_S`` further behind, which the bridge's margin for late timers covers.

A router cannot know its error in the following cases (see docs/design/time.md). ``lease`` and
``recovery`` then count on the router's own clock. No other invariant has an exemption.

- It has no *time source*: it is connected neither to a majority of all routers with right wall
  clocks, nor to a router that has run on their time without a pause. The routers that it reaches
  could then be the faulty ones. A stop of its clocks removes it until its wall clock is set.
  A router that starts, or has never had a confirmed time, becomes a source after at most one round
  trip to the farthest connected router. If the right wall clocks are so far apart that no majority
  supports their median, they are a source only after ``VOTE_TIMEOUT_S`` without a new one. Until
  then, their votes equal those of a group with a wrong clock, which later votes would outvote.
  A neighbour whose device lags passes no time on, since it holds its responses. But such a
  router still takes the time of its own neighbours, which may all be faulty.
- It was connected to a faulty router while it had no source. A right wall clock votes for any time
  within ``VOTE_RADIUS`` clock errors of itself, and a running router leaves ``MIN_STEP_S``
  uncorrected, so the tolerance grows by their sum.
- A wall clock is wrong by less than the latency of a link, which no neighbour can measure.
- A clock drifts. The tolerance grows by the oscillator's error, and at ``SLEW_RATE`` for as long as
  most neighbours of some router have wrong wall clocks.
"""

import math
import statistics
from collections.abc import Collection

from checking.invariants import TIMER_TOLERANCE_S, CheckedCluster, InvariantError
from geltrun.lab.simulation.flooding import HOP_PROCESSING_S
from geltrun.lab.simulation.processes import RouterProcess
from geltrun.model.clock import MIN_STEP_S, SLEW_RATE, VOTE_RADIUS, VOTE_TIMEOUT_S, ClockState
from geltrun.model.node import NodeId, Role

# After a router has gained a time source. A source that starts first waits 1 s for its neighbours.
CORRECTION_DEADLINE_S = 2.0


class ClockChecker:
    def __init__(self, cluster: CheckedCluster) -> None:
        self._cluster = cluster
        self.faulty_nodes: set[NodeId] = set()  # their wall clocks may be wrong
        self.drift_s = 0.0
        self._measurement_error_s = self._election_error_s = 0.0
        self._drift_rate = self._checked_at_s = 0.0
        self._checked_length = 0  # of the history
        self._stopped_sites: set[int] = set()  # until their clocks are right again
        self._time_sources: set[object] = set()  # of the link layer's speakers
        # By starting or unset speaker with a source: when its time must have arrived.
        self._arrival_times_s: dict[object, float] = {}
        self._election_times_s: dict[object, float] = {}  # by set of connected right speakers
        latency_s = cluster.scenario.topology.arc_latency_ms.max() / 1000
        self._max_round_trip_s = 2 * (latency_s + HOP_PROCESSING_S)
        self._deadlines_s: dict[int, float] = {}  # by router, for a right clock

    def record_change(self, node: NodeId, was_stopped: bool = False) -> None:
        """Call this before a change of the clocks of ``node``."""
        self._checked_length = 0
        self._measurement_error_s = self._cluster.scenario.topology.arc_latency_ms.max() / 1000
        self._time_sources.discard(self._cluster.find_process(node))
        self._arrival_times_s.pop(self._cluster.find_process(node), None)
        if was_stopped and node.role is Role.ROUTER:
            self._stopped_sites.add(node.index)
            self._deadlines_s[node.index] = self._cluster.clock_tolerances_s[node.index] = math.inf

    def has_time_sources(self) -> bool:
        """Return whether most routers run with the time of a majority."""
        speakers = self._time_sources.intersection(self._cluster.link_layer.speakers.values())
        return 2 * len(speakers) > self._cluster.scenario.topology.router_count

    def check_state(self) -> None:
        cluster, now_s = self._cluster, self._cluster.scheduler.now_s
        self.drift_s += self._drift_rate * (now_s - self._checked_at_s)
        self._checked_at_s = now_s
        if self._checked_length != len(cluster.history):
            self._checked_length = len(cluster.history)
            self._update_time_sources()
            for router in cluster.routers.values():
                self._check_router(router)

    def _update_time_sources(self) -> None:
        link_layer, now_s = self._cluster.link_layer, self._cluster.scheduler.now_s
        neighbours = self._cluster.find_connected_neighbours(link_layer.failed_links)
        linked = self._cluster.find_connected_neighbours(link_layer.failed_links, True)
        speakers = link_layer.speakers
        faulty_routers = {node.index for node in self.faulty_nodes if node.role is Role.ROUTER}
        self._drift_rate = SLEW_RATE * any(
            2 * len(each & faulty_routers) > len(each) for each in neighbours.values()
        )
        arrival_times_s, self._arrival_times_s = self._arrival_times_s, {}
        self._time_sources |= {each for each, at_s in arrival_times_s.items() if at_s < now_s}
        self._time_sources -= set(map(speakers.get, link_layer.paused_at_s))
        election_times_s, self._election_times_s = self._election_times_s, {}
        for router in speakers:
            routers = [router]
            for each in routers:
                routers.extend(neighbours.get(each, set()) - set(routers))
            right_routers = set(routers) - faulty_routers - self._stopped_sites
            voters = frozenset(map(speakers.get, right_routers))
            if voters not in self._election_times_s:
                at_s = election_times_s.get(voters)
                self._election_times_s[voters] = at_s or now_s + self._compute_vote_delay(voters)
            has_majority = now_s >= self._election_times_s[voters]
            has_source = has_majority or not self._time_sources.isdisjoint(
                map(speakers.get, routers)
            )
            has_fault = len(right_routers) < len(routers)
            others = linked.get(router, set())
            if router not in neighbours and self._time_sources.isdisjoint(
                map(speakers.get, others)
            ):
                has_fault |= not others.isdisjoint(faulty_routers)
            has_fault |= math.inf in map(self._deadlines_s.get, routers)
            if (has_fault and not has_source) or router in self._stopped_sites & faulty_routers:
                self._deadlines_s[router] = math.inf
                if len(routers) > 1:
                    radius_s = VOTE_RADIUS * self._cluster.settings.clock_error_s
                    self._election_error_s = radius_s + MIN_STEP_S
            elif self._deadlines_s.setdefault(router, now_s) == math.inf:
                self._deadlines_s[router] = now_s + CORRECTION_DEADLINE_S
            elif has_source and now_s >= self._deadlines_s[router]:
                speaker, synchronizer = speakers[router], speakers[router].synchronizer
                is_first_vote = synchronizer.clocks.is_provisional and now_s < CORRECTION_DEADLINE_S
                is_unset = synchronizer.clocks.state is ClockState.UNSET
                if synchronizer.is_starting or is_first_vote or is_unset:
                    arrival_s = now_s + (len(routers) - 1) * self._max_round_trip_s
                    self._arrival_times_s[speaker] = arrival_times_s.get(speaker, arrival_s)
                else:
                    self._time_sources.add(speaker)
                self._stopped_sites.discard(router)

    def _compute_vote_delay(self, voters: Collection[RouterProcess]) -> float:
        router_count = self._cluster.scenario.topology.router_count
        if 2 * len(voters) <= router_count:
            return math.inf
        votes_s = [  # A transit speaker has the true time.
            each.clock.read_wall_clock() if isinstance(each, RouterProcess) else each.read_clock()
            for each in voters
        ]
        median_s, radius_s = statistics.median_low(votes_s), self._cluster.settings.clock_error_s
        support_count = sum(abs(vote_s - median_s) <= VOTE_RADIUS * radius_s for vote_s in votes_s)
        has_median = len(voters) == router_count or 2 * support_count > router_count
        return 0.0 if has_median else VOTE_TIMEOUT_S

    def _check_router(self, router: RouterProcess) -> None:
        cluster, router_index, now_s = (
            self._cluster,
            router.node.index,
            self._cluster.scheduler.now_s,
        )
        tolerance_s = cluster.settings.clock_error_s + self.drift_s
        tolerance_s += self._measurement_error_s + self._election_error_s
        if now_s < self._deadlines_s[router_index]:
            tolerance_s = math.inf
        cluster.clock_tolerances_s[router_index] = tolerance_s
        error_s = router.read_clock() - now_s
        is_right = -tolerance_s - MIN_STEP_S <= error_s <= tolerance_s + TIMER_TOLERANCE_S
        if router.core.admits_traffic and not is_right:
            raise InvariantError("clock", now_s, f"{router.node} is {error_s:+.3f} s off")
