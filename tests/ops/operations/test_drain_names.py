"""A drain covers what the operator has named, across other drains and migrations."""

import asyncio
import random
from dataclasses import replace
from itertools import count
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import numpy as np
import pytest

from geltrun.model.errors import InputError
from geltrun.model.intent import IntentKey, IntentKind, IntentRecord, Version, compute_name_key
from geltrun.model.migration import LoadedDeployments
from geltrun.model.topology import Routers
from geltrun.ops.operations import circuits, drain, intent_commands
from geltrun.ops.operations.commands import collect_intent, supersede_records
from geltrun.ops.operations.drain_names import compute_link_checksum
from geltrun.ops.operations.result import CommandResult
from tests.scripted_routers import ScriptedRouters
from tests.topologies import build_topology

RING = replace(
    build_topology([(site, (site + 1) % 5, 100, 1) for site in range(5)]),
    risk_groups={"east": (0, 1), "north": (1, 2)},
)
CLOCK_MS = count(2**42)  # later than every stored command


class DrainedCluster(ScriptedRouters):
    """The commands' own logic, without a prediction and without a wait."""

    def __init__(self, topology=RING):
        super().__init__(5, "old")
        self.topology = topology

    def drain(self, during_prediction=lambda: None, **names):
        async def review_change(_):
            during_prediction()
            return True

        def record_drain(equipment, client):
            return intent_commands._record_drain(client, equipment, {}, self.states)

        preview = SimpleNamespace(review_change=review_change)
        with patch("geltrun.ops.operations.preview.fetch_preview", AsyncMock(return_value=preview)):
            self._run_operation(record_drain, **names)

    def undrain(self, **names):
        return self._run_operation(intent_commands._run_undrain, **names).messages

    def migrate(self, target):
        for _ in "prepare", "commit":
            version = Version(next(CLOCK_MS))
            self.run_command(
                drain.end_inherited_drains(self.states, self.topology, target, version)
            )
        self.topology = target

    def add_circuit(self, name, *groups):
        ends = list(self.topology.router_names[:2])
        target = circuits.add_circuit(self.topology, name, ends, 1, 100)
        self.migrate(circuits.set_risk_groups(target, name, list(groups)))

    def list_drained_links(self):
        links = collect_intent(self.states).drained_links
        return {self.topology.get_link_name(e) for e in links if e < self.topology.link_count}

    def _run_operation(self, operation, links=(), groups=(), sites=()):
        result = CommandResult("", "", "")
        client = SimpleNamespace(
            catalog=SimpleNamespace(get_directory=str),
            fetch_quorum=AsyncMock(side_effect=lambda: self.states),
            run_command=AsyncMock(side_effect=self.run_command),
            report_message=result.messages.append,
            result=result,
            start_states=self.states,
            version=Version(next(CLOCK_MS)),
            turn_record=None,
            turn_copy_count=0,
        )
        equipment = intent_commands._Equipment.from_arguments(links, groups, sites, ())
        with patch.object(intent_commands, "read_network", lambda _: SimpleNamespace(**vars(self))):
            asyncio.run(operation(equipment, client))
        return result


@pytest.fixture
def cluster():
    return DrainedCluster()


def add_router(topology, name, site):
    names, sites = (*topology.router_names, name), np.append(topology.router_site, site)
    return replace(topology, routers=Routers(names, sites.astype(np.int32)))


def test_repeated_undrain_of_a_group_keeps_a_later_drain_of_its_link(cluster):
    cluster.drain(groups=["east"])
    cluster.undrain(groups=["east"])
    cluster.drain(links=[0])
    assert "Link 0 also has a drain of its own" in cluster.undrain(groups=["east"])[0]
    assert cluster.list_drained_links() == {"0"}


@pytest.mark.parametrize("spelling", ["east", "East"])
def test_circuit_that_is_added_to_a_drained_group_is_drained(cluster, spelling):
    cluster.drain(groups=["east"])
    target = circuits.add_circuit(RING, "X-1", ["s0", "s2"], 1, 100)
    target = circuits.set_risk_groups(target, "X-1", [spelling])
    assert drain.find_returning_drains(cluster.states, RING, target).drained_links == {5}
    cluster.migrate(target)
    assert cluster.list_drained_links() == {"0", "1", "X-1"}


def test_commit_does_not_reverse_an_undrain_of_a_circuit_since_the_prepare(cluster):
    cluster.drain(groups=["east"])
    cluster.add_circuit("X-1", "east")
    cluster.undrain(links=["X-1"])
    target, cluster.topology = cluster.topology, RING
    cluster.update_states(range(5), selection=LoadedDeployments("old", "new", is_prepared=True))
    cluster.migrate(target)
    assert cluster.list_drained_links() == {"0", "1"}


def test_forced_drain_covers_a_circuit_that_is_added_during_its_prediction(cluster):
    cluster.drain(lambda: cluster.add_circuit("X-1", "east"), groups=["east"])
    assert cluster.list_drained_links() == {"0", "1", "X-1"}


def test_links_stay_drained_until_the_undrain_of_a_group_that_is_removed(cluster):
    cluster.drain(groups=["east"])
    cluster.migrate(replace(RING, risk_groups={"north": (1, 2)}))
    assert "a group that it has left" in cluster.undrain(groups=["north"])[0]
    assert cluster.list_drained_links() == {"0", "1"}
    cluster.undrain(groups=["east"])
    assert not cluster.list_drained_links()


def test_own_drain_of_a_link_survives_its_new_circuit_id(cluster):
    cluster.drain(links=[0], groups=["east"])
    cluster.migrate(replace(RING, circuit_ids={0: "A", 1: "B"}))
    cluster.undrain(groups=["east"])
    assert cluster.list_drained_links() == {"A"}


@pytest.mark.parametrize("names", [{"links": [1]}, {"groups": ["north"]}])
def test_undrain_of_a_group_ends_no_drain_from_the_other_side_of_a_partition(cluster, names):
    cluster.drain(groups=["east"])
    other_side = DrainedCluster()
    other_side.states = {4: cluster.states.pop(4)}
    other_side.drain(**names)
    cluster.undrain(groups=["east"])
    assert not cluster.list_drained_links()
    cluster.states |= other_side.states
    assert cluster.list_drained_links() - {"2"} == {"1"}
    cluster.undrain(**names)
    assert not cluster.list_drained_links()


def test_undrained_circuit_of_a_group_is_not_drained_when_it_is_added_again(cluster):
    cluster.add_circuit("X-1", "east")
    cluster.drain(groups=["east"])
    cluster.undrain(groups=["east"])
    cluster.migrate(RING)
    cluster.add_circuit("X-2")
    cluster.add_circuit("X-1")
    assert not cluster.list_drained_links()
    cluster.drain(links=["X-1"])
    assert cluster.list_drained_links() == {"X-1"}


@pytest.mark.parametrize("joins_by_migration", [False, True])
def test_link_drain_of_version_0_6_outlasts_a_group_drain(cluster, joins_by_migration):
    """That version has written no hold for link 3, and none for the links of a group."""
    records = [IntentRecord(compute_name_key("Group", "east"), Version(1), True)] + [
        IntentRecord(
            IntentKey(IntentKind.LINK_DRAIN, link),
            Version(1, 0, compute_link_checksum(RING, link)),
            True,
        )
        for link in (0, 1, 3)
    ]
    cluster.run_command(supersede_records(cluster.states, records))
    target = replace(RING, risk_groups={"east": (0, 1), "west": (1, 3)})
    if joins_by_migration:
        cluster.migrate(replace(RING, risk_groups={"east": (0, 1, 3), "west": (1,)}))
    else:
        cluster.topology = target
        cluster.drain(groups=["west"])
    cluster.undrain(groups=["west"])
    assert cluster.list_drained_links() == {"0", "1", "3"}
    cluster.undrain(groups=["east"])
    assert cluster.list_drained_links() == {"3"}


def test_router_that_is_added_to_a_site_has_the_drain_of_that_site(cluster):
    cluster.drain(sites=["s1"])
    target = add_router(add_router(RING, "s1-b", 1), "s2-b", 2)
    assert drain.find_returning_drains(cluster.states, RING, target).drained_sites == {5}
    cluster.migrate(target)
    assert collect_intent(cluster.states).drained_sites == {1, 5}
    cluster.migrate(RING)
    cluster.undrain(sites=["s1"])
    cluster.migrate(target)
    assert not collect_intent(cluster.states).drained_sites


@pytest.mark.parametrize("seed", range(40))
def test_each_drain_stays_in_force_until_a_command_reverses_it(cluster, seed):
    generator, holds, drained_groups = random.Random(seed), set(), set()  # (holder, link)
    for step in range(30):
        topology = cluster.topology
        link = generator.randrange(topology.link_count)
        group = generator.choice(sorted(topology.group_links))
        match generator.randrange(6):
            case 0:
                cluster.drain(links=[link])
                holds.add(("", link))
            case 1:
                cluster.undrain(links=[link])
                holds = {each for each in holds if each[1] != link}
            case 2:
                cluster.drain(groups=[group])
                holds.update((group, each) for each in topology.group_links[group])
                drained_groups.add(group)
            case 3:
                cluster.undrain(groups=[group])
                holds = {each for each in holds if each[0] != group}
            case 4:
                cluster.add_circuit(f"X-{step}", group)
                holds.update([(group, topology.link_count)] * (group in drained_groups))
            case 5 if link > 2 and link not in topology.group_links[group]:
                cluster.migrate(circuits.set_risk_groups(topology, f"row:{link}", [group]))
                holds.update([(group, link)] * (group in drained_groups))
        drained_groups &= {holder for holder, _ in holds}
        assert collect_intent(cluster.states).drained_links == {link for _, link in holds}, step


def test_link_that_version_0_6_0_has_undrained_does_not_rejoin_its_drained_group(cluster):
    """That version has drained ``east`` without holds, and then undrained link 1."""
    records = [
        IntentRecord(compute_name_key("Group", "east"), Version(1), is_set=True),
        IntentRecord(IntentKey(IntentKind.LINK_DRAIN, 0), Version(1), is_set=True),
        IntentRecord(IntentKey(IntentKind.LINK_DRAIN, 1), Version(2)),
    ]
    cluster.run_command(supersede_records(cluster.states, records))
    cluster.drain(groups=["north"])
    cluster.undrain(groups=["north"])
    assert cluster.list_drained_links() == {"0"}
    cluster.drain(groups=["east"])
    assert cluster.list_drained_links() == {"0", "1"}


@pytest.mark.parametrize("joins_by_migration", [False, True])
def test_hold_that_an_undrain_of_version_0_6_0_has_left_keeps_no_link(cluster, joins_by_migration):
    cluster.drain(groups=["east"])
    keys = [
        compute_name_key("Group", "east"),
        *(IntentKey(IntentKind.LINK_DRAIN, e) for e in (0, 1)),
    ]
    version = Version(next(CLOCK_MS))
    cluster.run_command(supersede_records(cluster.states, [IntentRecord(e, version) for e in keys]))
    cluster.drain(groups=["north"])
    if joins_by_migration:
        cluster.migrate(replace(RING, risk_groups={"east": (0, 1), "north": (0, 1, 2)}))
        assert cluster.list_drained_links() == {"0", "1", "2"}
    assert cluster.undrain(groups=["north"]) == ["Undrained."]
    assert not cluster.list_drained_links()


def test_circuit_that_rejoins_a_drained_group_is_drained_again(cluster):
    cluster.drain(groups=["east"])
    cluster.migrate(replace(RING, risk_groups={"east": (0,)}))
    cluster.undrain(links=[1])
    assert cluster.list_drained_links() == {"0"}
    cluster.migrate(RING)
    assert cluster.list_drained_links() == {"0", "1"}
    cluster.undrain(groups=["east"])
    assert not cluster.list_drained_links()


@pytest.mark.parametrize("other_drain", ["", "own", "earlier group", "later group"])
def test_undrain_of_a_group_ends_its_drain_of_a_circuit_that_is_removed(cluster, other_drain):
    cluster.drain(groups=["east", *["north"] * (other_drain == "earlier group")])
    cluster.add_circuit("X-1", "east", "north")
    if other_drain == "own":
        cluster.drain(links=["X-1"])
    target = cluster.topology
    cluster.migrate(RING)
    cluster.undrain(groups=["east"])
    if other_drain == "later group":
        cluster.drain(groups=["north"])
    ended_links = drain.find_inherited_drains(cluster.states, RING, target).drained_links
    assert (5 in ended_links) == (not other_drain)
    cluster.migrate(target)
    assert ("X-1" in cluster.list_drained_links()) == bool(other_drain)


@pytest.mark.xfail(strict=True, raises=InputError, reason="only the loaded topologies have names")
def test_drain_of_a_removed_circuit_can_be_ended(cluster):
    cluster.add_circuit("X-1")
    cluster.drain(links=["X-1"])
    target = cluster.topology
    cluster.migrate(RING)
    cluster.undrain(links=["X-1"])
    cluster.migrate(target)
    assert not cluster.list_drained_links()
