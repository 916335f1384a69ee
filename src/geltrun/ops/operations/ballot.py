"""A migration's steps, of which only adjacent ones may coexist on routers. No I/O.

A command first stores its ballot on every router. From then on they refuse the writes of earlier
ballots, and their replies hold every value that such a ballot wrote. The command writes the latest
value again under its own version, which supersedes a copy on any router that it could not reach.
Then it writes its steps. Every write is a barrier: it is on every router's disk and in force before
the next one starts. So at most two values are in force, and they are one step apart.
"""

from collections.abc import Callable, Collection
from dataclasses import replace

from geltrun.model.errors import InputError, RunError
from geltrun.model.intent import (
    BALLOT_KEY,
    DEPLOYMENT_KEY,
    IntentRecord,
    IntentWrite,
    OperationalState,
    Version,
)
from geltrun.model.migration import LoadedDeployments, Step, find_bounding_id
from geltrun.ops.operations.commands import (
    Command,
    Round,
    States,
    collect_intent,
    collect_records,
    find_missing_routers,
    format_routers,
    raise_version,
    read_states,
    wait_for_routers,
)


class Ballot:
    def __init__(self, router_slice: list[int]) -> None:
        """The barriers cover the routers of ``router_slice``."""
        self._router_slice = router_slice
        self._routers = range(len(router_slice))
        self._version: Version | None = None
        self.states: States = {}  # at the last barrier
        self.selections: tuple[LoadedDeployments, ...] = ()  # by slice
        self._policed_id = ""
        self.is_forced = False  # the last ``prepare`` had ``--force``

    def read_states(self) -> Command[None]:
        yield from self._run_barrier(IntentWrite(), lambda *_: True)
        self._read_values()

    def acquire(
        self,
        version: Version,
        required_deployment_id: str = "",
        start_states: States | None = None,
        check_command: Callable[[], None] = lambda: None,
    ) -> Command[None]:
        """Must follow ``read_states``. ``start_states`` is from before that call's wait."""
        ballot = _build_ballot(start_states or self.states, version)
        self._version = ballot.version
        write = IntentWrite((ballot,), required_deployment_id=required_deployment_id)
        yield from self._run_barrier(write, lambda _, state: ballot in state.records)
        self._read_values()
        check_command()
        # A command that starts over in a new turn continues after its earlier steps.
        self._version = _find_ballot_step(self.states) or self._version
        yield from self.write_step(self.selections)

    def write_step(self, selections: tuple[LoadedDeployments, ...]) -> Command[None]:
        """If ``selections`` need the other deployment's policers, switch those first."""
        if (policed_id := find_bounding_id(selections) or self._policed_id) != self._policed_id:
            self._policed_id = policed_id
            yield from self._write_record(self.selections)
        yield from self._write_record(selections)

    def _write_record(self, selections: tuple[LoadedDeployments, ...]) -> Command[None]:
        assert self._version is not None, "the ballot has been acquired"
        version = self._version = self._version._replace(step=self._version.step + 1)
        record = IntentRecord.from_selections(version, selections, self._policed_id, self.is_forced)

        def is_in_force(router: int, state: OperationalState) -> bool:
            is_loaded = state.selection == selections[self._router_slice[router]]
            return is_loaded and record in state.records

        yield from self._run_barrier(IntentWrite((record,)), is_in_force)
        self.selections = selections

    def wait_for_new_plans(self, slices: Collection[int]) -> Command[None]:
        """Wait until at most half of each slice's routers lack a plan of their deployment."""
        for index in slices:
            routers = [router for router in self.states if self._router_slice[router] == index]
            if _find_unplanned_routers((yield from read_states(routers, _find_unplanned_routers))):
                raise RunError(
                    f"slice {index} is committed, but its controller has sent no new plans, so no "
                    "further slice was committed; start any added router, and repeat the command"
                )

    def _read_values(self) -> None:
        """Before the first ballot there are no records, and the values are those in force."""
        intent = collect_intent(self.states)
        by_slice = {self._router_slice[router]: state for router, state in self.states.items()}
        default, slices = next(iter(by_slice.values())), range(max(self._router_slice) + 1)
        in_force = tuple(by_slice.get(index, default).selection for index in slices)
        self.selections = intent.selections or in_force
        self._policed_id = intent.policed_id or self.selections[0].active_id
        self.is_forced = is_migration_forced(self.states)

    def _run_barrier(
        self, write: IntentWrite, is_done: Callable[[int, OperationalState], bool]
    ) -> Command[None]:
        def find_pending_routers(states: States) -> set[int]:
            if self._is_superseded(states):
                return set()
            missing_routers = find_missing_routers(self._routers, states)
            return missing_routers | {
                router
                for router, state in states.items()
                # A missing router's neighbour may yet find that it is down.
                if not is_done(router, state) or state.live_neighbours & missing_routers
            }

        nonces = {router: state.boot_nonce for router, state in self.states.items()}
        writes = {
            router: replace(write, boot_nonce=nonces.get(router, 0)) for router in self._routers
        }
        self.states = yield Round(writes, find_pending_routers)
        if self._is_superseded(self.states):
            raise RunError("a later command has taken over; see `geltrun migrate status`")
        if routers := find_missing_routers(self._routers, self.states):
            raise RunError(
                f"no response from {format_routers(routers)}; "
                "a step needs every router that is not drained and switched off"
            )
        if routers := find_pending_routers(self.states):
            raise RunError(
                f"the step is not stored and in force on {format_routers(routers)}; "
                "repeat the command"
            )

    def _is_superseded(self, states: States) -> bool:
        ballot = collect_records(states).get(BALLOT_KEY)
        return bool(self._version and ballot and ballot.version > self._version)


def is_migration_forced(states: States) -> bool:
    record = collect_records(states).get(DEPLOYMENT_KEY)
    return record is not None and record.is_set


def _find_ballot_step(states: States) -> Version | None:
    """Return the version of the last step, if the current ballot wrote it."""
    ballot, record = map(collect_records(states).get, (BALLOT_KEY, DEPLOYMENT_KEY))
    if ballot and record and record.version[:2] == ballot.version[:2]:
        return record.version
    return None


def _build_ballot(start_states: States, version: Version) -> IntentRecord:
    keys = BALLOT_KEY, DEPLOYMENT_KEY
    return IntentRecord(BALLOT_KEY, raise_version(start_states, version, keys))


def _find_unplanned_routers(states: States) -> Collection[int]:
    routers = [
        router for router, state in states.items() if state.has_foreign_lease or state.lacks_plan
    ]
    return routers if 2 * len(routers) > len(states) else ()


def apply_migration_step(
    ballot: Ballot,
    step: Step,
    source_id: str,
    target_id: str,
    slices: Collection[int],
    controlled_slices: Collection[int] = (),
    incomplete_slices: Collection[int] = (),
    is_forced: bool = False,
) -> Command[None]:
    """Apply ``step`` to ``slices``, or to all if it is empty, under an acquired ballot.

    A commit restarts the slice's controller. So the slices commit in turn, each once the committed
    ones among ``controlled_slices``, whose controllers are running, have new plans. It returns once
    all have, except for ``incomplete_slices``, which await a router that starts afterwards.
    """
    check_step(step, source_id, target_id, ballot)
    selections = list(ballot.selections)
    for index in slices or range(len(selections)):
        selection = selections[index] = selections[index].apply_step(step, target_id)
        if step is Step.COMMIT and selection != ballot.selections[index]:
            yield from ballot.wait_for_new_plans(
                [each for each in controlled_slices if ballot.selections[each] == selection]
            )
            yield from ballot.write_step(tuple(selections))
    has_changed = tuple(selections) != ballot.selections
    if step is Step.PREPARE and (has_changed or is_forced):
        has_changed |= ballot.is_forced != is_forced
        ballot.is_forced = is_forced
    if has_changed:
        yield from ballot.write_step(tuple(selections))
    if step is Step.COMMIT:
        awaited_slices = set(controlled_slices).intersection(slices or controlled_slices)
        yield from ballot.wait_for_new_plans(sorted(awaited_slices.difference(incomplete_slices)))


def complete_migration(
    ballot: Ballot, source_id: str, target_id: str, controlled_slices: Collection[int]
) -> Command[None]:
    """Commit and finish every slice of a prepared migration, under an acquired ballot."""
    yield from apply_migration_step(
        ballot, Step.COMMIT, source_id, target_id, (), controlled_slices
    )
    yield from wait_for_routers(
        ballot.states.keys(),
        lambda state: not state.has_foreign_lease,
        "the change is committed; repeat the command once the controllers have sent new plans to",
    )
    yield from ballot.read_states()
    yield from apply_migration_step(ballot, Step.FINISH, source_id, target_id, ())


def check_step(step: Step, source_id: str, target_id: str, ballot: Ballot) -> None:
    """Raise ``InputError`` unless ``step`` is safe in any slice."""
    failure = f"cannot {step} deployment {target_id}"
    for index, selection in enumerate(ballot.selections):
        if other_ids := {selection.active_id, selection.other_id} - {"", source_id, target_id}:
            raise InputError(f"{failure}: slice {index} has since loaded {min(other_ids)}")
        if step is Step.COMMIT and not selection.is_ready_for(target_id):
            raise InputError(f"{failure}: slice {index} is not prepared; prepare every slice first")
        if step is Step.FINISH and selection.active_id != target_id:
            raise InputError(f"{failure}: slice {index} is not committed; commit every slice first")
    routers = [router for router, state in ballot.states.items() if state.has_foreign_lease]
    if step is Step.FINISH and routers and any(each.other_id for each in ballot.selections):
        raise InputError(
            f"{failure}: a plan of the other deployment is in force on {format_routers(routers)}; "
            "retry after the next plan"
        )
