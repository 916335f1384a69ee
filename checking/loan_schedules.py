"""Random faults of the share protocol on lines, rings and sparse graphs, in three slices.

Safety must hold for any prices, so the routers get no readings. Instead every slice retains
nothing, and the slices claim each arc in turn. See ``checking.loan_invariants``.
"""

import math
import random
from collections import Counter
from collections.abc import Callable, Collection
from functools import partial

import numpy as np

from checking.command_runner import CommandRunner
from checking.loan_invariants import SETTINGS, LoanCluster
from checking.operator import MigratingDeployment, migrate_slices
from checking.relay_bugs import RELAY_BUGS
from geltrun.lab.simulation.environment import Environment
from geltrun.lab.simulation.scheduler import Action
from geltrun.lab.simulation.share_network import ShareNetwork
from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.deployment import Deployment, Network, PlanningModel
from geltrun.model.intent import Version
from geltrun.model.link_state import select_own_links
from geltrun.model.migration import Step
from geltrun.model.node import NodeId
from geltrun.model.plan import NO_POLICIES, Allowance, Routing
from geltrun.model.scenario import Scenario
from geltrun.model.shares import Envelope, ShareMessage, ShareMode
from geltrun.model.topology import Topology
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.operations.commands import Command, change_share_mode
from geltrun.router.liveness import MAX_HOLD_TIME_S
from geltrun.router.shares.owner import ShareOwner
from geltrun.router.shares.view import NetworkView

SLICE_SHARES = (0.6, 0.3, 0.1)
FAULT_PERIOD_S = 40.0  # in which faults start
# On the scale of flooding, of the delay of a revocation, of a hold time and of a lease.
DURATION_SCALES_S = (1.0, 6.0, 20.0, 20.0, 60.0)
MAX_RECOVERY_S = 30.0


def draw_network(generator: random.Random) -> tuple[Scenario, MigratingDeployment]:
    site_count, shape = generator.randint(5, 12), generator.choice(["line", "ring", "sparse"])
    ends = {
        (generator.randrange(router) if shape == "sparse" else router - 1, router)
        for router in range(1, site_count)
    }
    if shape == "ring":
        ends.add((0, site_count - 1))
    elif shape == "sparse":
        ends |= {tuple(sorted(generator.sample(range(site_count), 2))) for _ in range(3)}
    topology = Topology(
        tuple(f"site-{router}" for router in range(site_count)),
        *np.full((2, site_count), np.nan),
        *np.array(sorted(ends), np.int32).T.copy(),
        link_capacity_gbps=np.full(len(ends), 100.0),
        link_latency_ms=np.array([generator.uniform(1, 30) for _ in ends]),
    )
    router_slice = [*range(3), *generator.choices(range(3), k=site_count - 3)]
    generator.choice([generator.shuffle, list.sort])(router_slice)
    network = Network(topology, 3, np.array(router_slice, np.int32), 4, site_count)
    share = np.outer(SLICE_SHARES, np.ones(topology.arc_count))
    routings = tuple(
        Routing(NO_POLICIES, Allowance.from_dense(share[index] / router_slice.count(index)))
        for index in router_slice
    )
    traffic = TrafficSeries(*np.array([[0], [1]], np.int32), np.zeros((64, 1)), 0.0, 300.0)
    is_usable = np.ones(topology.arc_count, bool)
    model = PlanningModel(traffic.get_demands(0), np.ones(1), NO_POLICIES.paths, is_usable)
    deployment = Deployment("sparse", network, share, model, routings)
    return Scenario(topology, traffic, traffic, 3), MigratingDeployment.from_deployment(deployment)


class LoanEnvironment(Environment):
    """Share messages are lost and late, and each start puts a clock at one end of its tolerance."""

    def __init__(self, generator: random.Random) -> None:
        self._generator, self._message_generator = generator, random.Random(generator.random())
        self.loss_probability = generator.choice([0.0, 0.0, 0.1, 0.3])
        self.max_delay_s = generator.choice([0.0, 0.0, 0.3, 3.0])
        self._clock_error_s = generator.choice([0, 1, 1]) * SETTINGS.clock_error_s
        self.blocked_receivers: Counter[int] = Counter()

    def draw_share_delays(self, receiver: int, message: ShareMessage) -> tuple[float, ...]:
        generator = self._message_generator
        if self.blocked_receivers[receiver] or generator.random() < self.loss_probability:
            return ()
        return (generator.uniform(0, self.max_delay_s),)

    def draw_clock_offset(self, node: NodeId) -> float:
        return self._generator.choice([-1, 1]) * self._clock_error_s

    def draw_power_loss(self, node: NodeId) -> bool:
        return self._generator.random() < 0.5


class LoanSchedule:
    """A seed determines the network and the faults, whatever messages the routers send."""

    def __init__(self, seed: int, kinds: Collection[str] = ()) -> None:
        """Each of ``kinds`` starts once. By default, random kinds start up to twice."""
        generator = self._generator = random.Random(seed)
        self.environment = LoanEnvironment(random.Random(generator.random()))
        self.cluster = LoanCluster(
            *draw_network(generator), self.environment, random.Random(generator.random())
        )
        no_reading = np.full(self.cluster.topology.site_count, np.nan)
        self.cluster.share_network.readings.read_site = lambda *_: no_reading
        self._claim_period_s = generator.choice([2.0, 7.0, 25.0])
        self._failure_counts: Counter[int] = Counter()  # by link
        self._end_s = FAULT_PERIOD_S
        self.notes: list[str] = []
        faults = self._list_faults()
        for kind in kinds or [k for k in faults for _ in range(generator.choice([0, 0, 0, 1, 2]))]:
            start_s = generator.uniform(2, FAULT_PERIOD_S)
            self.cluster.scheduler.call_at(start_s, faults[kind])

    def run(self) -> None:
        """Raise ``InvariantError`` at the first violation."""
        cluster, scheduler = self.cluster, self.cluster.scheduler
        cluster.start_nodes()
        while scheduler.now_s <= self._end_s:
            scheduler.run_until(math.nextafter(self._end_s, math.inf), self._check_state)
        self.environment.loss_probability = self.environment.max_delay_s = 0.0
        scheduler.run_until(self._end_s + MAX_RECOVERY_S, self._check_state)
        cluster.check_grants()

    def _list_faults(self) -> dict[str, Action]:
        return {
            "partition": lambda: self._cut_region(self._draw_region()),
            "one_sided_partition": self._cut_region_unnoticed,
            "flap": self._flap_link,
            "successive_failures": self._fail_links_in_turn,
            "pause": self._pause_region,
            "reboot": self._reboot_routers,
            "share_outage": self._start_outage,
            "relay_bug": self._plant_relay_bug,
            "mode_change": self._change_mode,
            "migration": self._start_migration,
        }

    def _check_state(self) -> None:
        for router in self.cluster.routers.values():
            agent = router.sequencer.share_agent
            if agent and "_compute_target" not in vars(agent._owner):
                agent._owner._compute_target = partial(self._compute_target, agent._owner)
        self.cluster.check_state()

    def _compute_target(
        self, owner: ShareOwner, is_lending: BoolArray, view: NetworkView, *arguments: object
    ) -> FloatArray:
        phase = int(self.cluster.scheduler.now_s / self._claim_period_s) + owner._arcs
        claimant = np.take(sorted(view.relays), phase, mode="wrap")
        owner._claim = np.eye(len(SLICE_SHARES))[None, :, claimant]
        owner._retained_share = np.zeros_like(owner._retained_share)
        return ShareOwner._compute_target(owner, is_lending, view, *arguments)

    def _start_fault(
        self, description: str, set_active: Callable[[bool], object], duration_s: float = 0.0
    ) -> float:
        """Return its duration, which is random by default."""
        generator, scheduler = self._generator, self.cluster.scheduler
        duration_s = duration_s or generator.uniform(0, generator.choice(DURATION_SCALES_S))
        end_s = scheduler.now_s + duration_s
        self.notes.append(f"{scheduler.now_s:7.3f} to {end_s:7.3f}: {description}")
        self._end_s = max(self._end_s, end_s)
        set_active(True)
        scheduler.call_at(end_s, partial(set_active, False))
        return duration_s

    def _draw_region(self) -> list[int]:
        """Return up to half of the routers, which are connected."""
        generator, topology = self._generator, self.cluster.topology
        routers = [generator.randrange(topology.site_count)]
        for _ in range(generator.randrange((topology.site_count + 1) // 2)):
            heads = topology.arc_head[np.isin(topology.arc_tail, routers)]
            routers.append(generator.choice(np.setdiff1d(heads, routers).tolist()))
        return routers

    def _set_failures(self, links: list[int], is_active: bool) -> None:
        for link in links:
            self._failure_counts[link] += 1 if is_active else -1
            self.cluster.link_layer.set_link_failure(link, self._failure_counts[link] > 0)

    def _block_receivers(self, routers: list[int], duration_s: float) -> None:
        """In half of the calls, new grants cannot hide what ``routers`` hold after a fault."""

        def set_blocked(is_active: bool) -> None:
            self.environment.blocked_receivers.update(
                dict.fromkeys(routers, 1 if is_active else -1)
            )

        if self._generator.random() < 0.5:
            self._start_fault(f"no share message reaches {routers}", set_blocked, duration_s + 8)

    def _cut_region_unnoticed(self) -> None:
        """Only the routers outside of the region detect the failures at once."""
        link_layer, routers = self.cluster.link_layer, self._draw_region()
        probability = link_layer.slow_probability
        link_layer.slow_probability = np.isin(range(len(probability)), routers)
        self._cut_region(routers, self._generator.uniform(2, 1.3 * MAX_HOLD_TIME_S))
        link_layer.slow_probability = probability

    def _cut_region(self, routers: list[int], duration_s: float = 0.0) -> None:
        topology = self.cluster.topology
        is_cut = np.isin(topology.link_source, routers) != np.isin(topology.link_target, routers)
        set_failures = partial(self._set_failures, np.flatnonzero(is_cut).tolist())
        duration_s = self._start_fault(f"{routers} are cut off", set_failures, duration_s)
        self._block_receivers(routers, duration_s)

    def _flap_link(self) -> None:
        generator, start_s = self._generator, 0.0
        link = generator.randrange(self.cluster.topology.link_count)
        for _ in range(generator.randint(1, 5)):
            down_s, up_s = (generator.uniform(0, generator.choice([0.1, 4.0])) for _ in range(2))
            fault = f"link {link} is down", partial(self._set_failures, [link]), down_s
            self.cluster.scheduler.call_later(start_s, partial(self._start_fault, *fault))
            start_s += down_s + up_s
        self._end_s = max(self._end_s, self.cluster.scheduler.now_s + start_s)

    def _fail_links_in_turn(self) -> None:
        """One router is never isolated, but a distant one can hear of the changes out of order."""
        generator, topology, start_s = self._generator, self.cluster.topology, 3.0
        router = generator.randrange(topology.site_count)
        for link in select_own_links(topology, router, range(topology.link_count)) * 2:
            fault = f"link {link} is down", partial(self._set_failures, [link]), 0.5
            self.cluster.scheduler.call_later(start_s, partial(self._start_fault, *fault))
            start_s += generator.uniform(0.5, 0.7)
        self._block_receivers([router], start_s)
        self._end_s = max(self._end_s, self.cluster.scheduler.now_s + start_s)

    def _pause_region(self) -> None:
        """The routers of one machine are suspended together."""

        def set_paused(is_active: bool) -> None:
            for router in sorted(self.cluster.routers.keys() & routers):
                self.cluster.link_layer.set_paused(router, is_active)

        routers = self._draw_region()[: self._generator.choice([1, 3])]
        self._block_receivers(routers, self._start_fault(f"{routers} are paused", set_paused))

    def _reboot_routers(self) -> None:
        """One router or most of them stop together, and each returns in its own time."""
        cluster, generator = self.cluster, self._generator
        router_count, scale_s = cluster.topology.site_count, generator.choice(DURATION_SCALES_S)
        for router_index in generator.sample(
            range(router_count), generator.choice([1, 2, router_count - 1])
        ):
            duration_s = generator.uniform(0, scale_s)
            if router := cluster.routers.get(router_index):
                self._start_fault(f"router-{router_index} is down", lambda _: None, duration_s)
                cluster.crash_process(router, duration_s)

    def _start_outage(self) -> None:
        def set_outages(is_active: bool) -> None:
            for index in slices:
                self.cluster.set_share_outage(index, is_active)

        slices = self._generator.sample(range(3), self._generator.choice([1, 3]))
        duration_s = self._generator.choice([0.0, 70.0])
        self._start_fault(f"slices {slices} have a share outage", set_outages, duration_s)

    def _plant_relay_bug(self) -> None:
        def send_messages(envelopes: list[Envelope]) -> None:
            is_faulty = envelopes and envelopes[0][1].sender in routers
            ShareNetwork.send_messages(network, bug(envelopes) if is_faulty else envelopes)

        def set_planted(is_active: bool) -> None:
            send_intact = partial(ShareNetwork.send_messages, network)
            network.send_messages = send_messages if is_active else send_intact

        network = self.cluster.share_network
        routers = self.cluster.slice_routers[self._generator.randrange(3)]
        ((name, bug),) = self._generator.choices(list(RELAY_BUGS.items()))
        self._start_fault(f"the relay of {routers} {name}", set_planted)

    def _start_command(self, build_command: Callable[[Version], Command[None]]) -> None:
        def record_outcome(error: Exception | None) -> None:
            self.notes.append(f"{scheduler.now_s:7.3f}: the command ends: {error or 'confirmed'}")

        scheduler = self.cluster.scheduler
        command = build_command(Version(int(scheduler.now_s * 1000)))
        CommandRunner(self.cluster, command, record_outcome)

    def _change_mode(self) -> None:
        def set_static(is_active: bool) -> None:
            mode = ShareMode.STATIC if is_active else ShareMode.DYNAMIC
            routers = range(self.cluster.topology.site_count)
            self._start_command(partial(change_share_mode, routers, mode))

        self._start_fault("shares are static", set_static)

    def _start_migration(self) -> None:
        def migrate_all(is_active: bool) -> None:
            deployment, target_id = self.cluster.deployment, "reversed" if is_active else "sparse"
            self._start_command(partial(migrate_slices, deployment, Step, target_id, ()))

        duration_s = self._start_fault("the provisioned shares are reversed", migrate_all)
        self._block_receivers(self._draw_region(), duration_s)
