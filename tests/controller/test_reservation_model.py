"""Random chains of controller instances that rebuild their tables from a majority, on one arc.

The controllers are real, so each schedule is one that the election and the rollout permit. A
router is only its record. The share must hold at every future instant, for every tolerated router
clock and whichever of the sent plans arrive.
"""

import functools
import random
from dataclasses import dataclass, field, replace

import numpy as np

from checking.contended_network import build_contended_network
from geltrun.controller.core import Controller
from geltrun.controller.planning_job import PlanningInputs, PlanningResult
from geltrun.controller.reservations import ReservationTable
from geltrun.model.messages import Fence, Refusal, RouterReply, RouterStatus
from geltrun.model.node import Instance
from geltrun.model.plan import NO_POLICIES, Allowance, Plan, Routing
from geltrun.model.settings import ClusterSettings
from geltrun.router.lease import RouterRecord
from geltrun.router.validation import RefusalError

SETTINGS = ClusterSettings()
CLOCK_ERROR_S = SETTINGS.clock_error_s
CLOCK_OFFSETS_S = (-CLOCK_ERROR_S, CLOCK_ERROR_S)
SHARE = 1.0
MAX_TOTAL = SHARE + 1e-9
SEEDS = range(101, 551)
STEP_COUNT = 8


@dataclass
class ModelRouter:
    record: RouterRecord
    safe_fraction: float
    clock_offset_s: float
    boot_nonce: int = 1
    sent_plans: list = field(default_factory=list)

    def lose_store(self, now_s):
        empty_until_s = SETTINGS.compute_lease_bound(now_s + self.clock_offset_s)
        self.record = RouterRecord(self.record.site, empty_until_s=empty_until_s)
        self.boot_nonce += 1

    def is_authorized(self, request):
        election_id = self.record.election_id
        if isinstance(request, Plan):
            return (request.election_id, request.boot_nonce) == (election_id, self.boot_nonce)
        is_successor = request.election_id > election_id == request.previous_election_id
        return is_successor or request.election_id in (0, election_id)

    def apply_request(self, request, clock_s):
        """Return the refusal, or ``None`` if ``request`` is accepted."""
        if not self.is_authorized(request):
            return Refusal.FENCED
        try:
            if isinstance(request, Fence) and request.election_id:
                self.record = self.record.apply_fence(request)
            elif isinstance(request, Plan) and request is not self.record.plan:
                self.record = self.record.apply_plan(request, SETTINGS, clock_s)
        except RefusalError as error:
            return error.refusal
        return None

    def handle_request(self, request, now_s):
        clock_s = now_s + self.clock_offset_s
        refusal = self.apply_request(request, clock_s)
        record, plan = self.record, self.record.plan
        lease = (plan.bridge_at_s, plan.safe_at_s) if plan else (0.0, record.empty_until_s or 0.0)
        state = record.election_id, record.version, record.get_lease_state(clock_s)[0], *lease
        identity = record.site, request.deployment_id, self.boot_nonce
        status = RouterStatus(*identity, *state, (), clock_s)
        if isinstance(request, Plan):
            return RouterReply(request.election_id, request.version, status, refusal)
        routing = plan.routing if plan and not refusal else None
        return RouterReply(request.election_id, 0, status, refusal, "", request.request_id, routing)

    def compute_max_fraction(self, times_s):
        """Return the most that this router can hold at each of the true times ``times_s``."""
        record = self.record
        self.sent_plans = [
            plan
            for plan in self.sent_plans
            if plan.boot_nonce == self.boot_nonce and plan.version >= record.version
        ]
        fraction = np.zeros(len(times_s))
        if record.plan is None:
            fraction[times_s + CLOCK_ERROR_S >= (record.empty_until_s or 0.0)] = self.safe_fraction
        for plan in self.sent_plans:
            if plan is record.plan or self.is_authorized(plan):
                planned = plan.routing.allowance.fraction.sum()
                leased = planned * (times_s - CLOCK_ERROR_S < plan.bridge_at_s)
                safe = self.safe_fraction * (times_s + CLOCK_ERROR_S >= plan.safe_at_s)
                bridged = np.maximum(fraction, min(planned, self.safe_fraction))
                fraction = np.maximum(bridged, np.maximum(leased, safe))
        return fraction


@dataclass
class ModelInstance:
    controller: Controller
    clock_offset_s: float
    reachable_sites: list
    messages: dict = field(default_factory=dict)  # by site: the undelivered request or reply


@functools.cache
def build_base_config():
    return build_contended_network(5, is_saturated=True)[1].build_controller_config(0)


class Model:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.now_s = 10.0
        self.sites = range(self.random.choice([3, 4, 5, 5, 6, 7, 7, 7]))
        self.delivery_probability = self.random.choice([1.0, 1.0, 0.9, 0.7])
        self.new_cycle_probability = self.random.choice([0.4, 0.8])
        self.store_loss_probability = self.random.choice([0.0, 0.0, 0.05, 0.2])
        safe_allowances = self.draw_allowances(self.sites, SHARE)
        share = SHARE * (np.arange(len(build_base_config().share)) == 0)
        self.config = replace(build_base_config(), share=share, safe_allowances=safe_allowances)
        self.routers = [
            ModelRouter(RouterRecord(site), allowance.fraction.sum(), self.draw_clock_offset())
            for site, allowance in safe_allowances.items()
        ]
        self.instances = []
        self.peak_total = 0.0

    def draw_clock_offset(self):
        return self.random.choice(CLOCK_OFFSETS_S)

    def draw_allowances(self, sites, total):
        weights = np.array([self.random.random() for _ in sites])
        fractions = np.minimum(total * weights[:, None] / weights.sum(), SHARE)
        return dict(zip(sites, map(Allowance.from_dense, fractions), strict=True))

    def draw_majority(self):
        smallest, largest = len(self.sites) // 2 + 1, len(self.sites)
        site_counts = [smallest, smallest, smallest, self.random.randint(smallest, largest)]
        return self.random.sample(self.sites, self.random.choice(site_counts))

    def start_instance(self):
        offset_s, nonce = self.draw_clock_offset(), self.random.getrandbits(24)
        arguments = self.config, SETTINGS, lambda _: None, self.now_s + offset_s
        controller = Controller(*arguments, Instance(nonce), planner=object())
        reachable_sites = self.draw_majority() if self.instances else list(self.sites)
        self.instances.append(ModelInstance(controller, offset_s, reachable_sites))
        self.start_rollout(self.instances[-1])

    def start_rollout(self, instance):
        clock_s = self.now_s + instance.clock_offset_s
        sites = self.random.choice([self.sites, instance.reachable_sites])
        # Targets above the share take all that the table can grant.
        allowances = self.draw_allowances(sites, SHARE * len(sites) / len(instance.reachable_sites))
        routings = {site: Routing(replace(NO_POLICIES), each) for site, each in allowances.items()}
        cycle = SETTINGS.get_cycle(clock_s) - (self.random.random() < 0.1)
        result = PlanningResult(PlanningInputs(cycle), "router_state", clock_s, routings, {}, None)
        instance.controller.finish_planning(result, clock_s)

    def deliver_messages(self, instance):
        clock_s = self.now_s + instance.clock_offset_s
        requests = instance.controller.advance(clock_s)
        instance.messages |= {request.headend: request for request in requests}
        if plans := [request for request in requests if isinstance(request, Plan)]:
            for plan in plans:
                self.routers[plan.headend].sent_plans.append(plan)
            self.update_peak_total()
        for site in instance.reachable_sites:
            while site in instance.messages and self.random.random() < self.delivery_probability:
                message = instance.messages.pop(site)
                if isinstance(message, RouterReply):
                    instance.controller.receive_reply(message, clock_s)
                else:
                    instance.messages[site] = self.routers[site].handle_request(message, self.now_s)

    def update_peak_total(self):
        """The total rises only when a lease ends, which is at the start of a cycle."""
        cycles = SETTINGS.get_cycle(self.now_s) + np.arange(7)
        times_s = np.maximum(SETTINGS.get_cycle_start(cycles) - CLOCK_ERROR_S, self.now_s)
        total = sum(router.compute_max_fraction(times_s) for router in self.routers)
        self.peak_total = max(self.peak_total, total.max())

    def run_step(self):
        if self.instances and self.random.random() < self.new_cycle_probability:
            cycle = SETTINGS.get_cycle(self.now_s) + self.random.choice([1, 1, 1, 1, 1, 2, 3, 4])
            # A negative offset ends an election around the bridge time.
            offset_s = self.random.choice([10.0, self.random.uniform(-9.0, 1.0)])
            self.now_s = max(self.now_s, SETTINGS.get_cycle_start(cycle) + offset_s)
        if self.random.random() < self.store_loss_probability:
            self.random.choice(self.routers).lose_store(self.now_s)
            self.update_peak_total()
        for instance in self.instances:
            instance.reachable_sites = self.draw_majority()
        if not self.instances or self.random.random() < 0.75:
            self.start_instance()
        instances = [self.instances[-1], self.random.choice(self.instances)]
        for instance in instances:
            if self.random.random() < 0.7:
                self.start_rollout(instance)
        for _ in range(self.random.choice([3, 12, 12, 12, 12])):
            for instance in instances:
                self.deliver_messages(instance)
            self.now_s += self.random.choice([0.5, 1.0])


def compute_peak_total(seed):
    model = Model(seed)
    for _ in range(STEP_COUNT):
        model.run_step()
    return model.peak_total


def test_chains_of_rebuilds_keep_the_share():
    assert [seed for seed in SEEDS if compute_peak_total(seed) > MAX_TOTAL] == []


def test_the_model_detects_a_rebuild_that_ignores_later_cycles(monkeypatch):
    add_report = ReservationTable._add_report

    def add_current_report(table, missing, site, now_s):
        add_report(table, replace(missing, time_s=missing.time_s.clip(max=now_s)), site, now_s)

    monkeypatch.setattr(ReservationTable, "_add_report", add_current_report)
    assert any(compute_peak_total(seed) > MAX_TOTAL for seed in range(SEEDS.start, 3000))
