"""Changes of which only adjacent steps may coexist on routers: deployments and share modes. No I/O.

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
    SHARE_MODE_KEY,
    IntentRecord,
    IntentWrite,
    OperationalState,
    Version,
)
from geltrun.model.migration import Selection, Step
from geltrun.model.shares import ShareMode
from geltrun.ops.operations.commands import (
    Command,
    Round,
    States,
    collect_intent,
    collect_records,
    create_version,
    format_routers,
    wait_for_routers,
)


class Ballot:
    def __init__(self, site_slice: list[int], can_skip_drained_sites: bool) -> None:
        """The barriers cover the sites of ``site_slice``."""
        self._site_slice = site_slice
        self._sites = range(len(site_slice))
        self._can_skip_drained_sites = can_skip_drained_sites
        self._version: Version | None = None
        self.states: States = {}  # at the last barrier
        self.selections: tuple[Selection, ...] = ()  # by slice
        self.share_mode = ShareMode.STATIC

    def read_states(self) -> Command[None]:
        yield from self._run_barrier(IntentWrite(), lambda *_: True)
        if sites := [site for site, state in self.states.items() if not state.software_version]:
            raise InputError(f"upgrade {format_routers(sites)} first: version 0.2.0 has no ballots")

    def acquire(self, now_s: float, nonce: int, required_deployment_id: str = "") -> Command[None]:
        """Must follow ``read_states``."""
        self._version = create_version(self.states, now_s, nonce)
        ballot = IntentRecord(BALLOT_KEY, self._version)
        write = IntentWrite((ballot,), required_deployment_id=required_deployment_id)
        yield from self._run_barrier(write, lambda _, state: ballot in state.records)
        intent = collect_intent(self.states)
        initial = {self._site_slice[site]: state for site, state in self.states.items()}
        default = next(iter(initial.values()))
        slices = range(max(self._site_slice) + 1)
        yield from self.write_step(
            intent.selections or tuple(initial.get(index, default).selection for index in slices),
            intent.share_mode or default.share_mode,
        )

    def write_step(self, selections: tuple[Selection, ...], share_mode: ShareMode) -> Command[None]:
        assert self._version is not None, "the ballot has been acquired"
        self._version = self._version._replace(step=self._version.step + 1)
        records = (
            IntentRecord(DEPLOYMENT_KEY, self._version, selections=selections),
            IntentRecord(SHARE_MODE_KEY, self._version, share_mode=share_mode),
        )

        def is_in_force(site: int, state: OperationalState) -> bool:
            is_loaded = state.selection == selections[self._site_slice[site]]
            return is_loaded and all(record in state.records for record in records)

        yield from self._run_barrier(IntentWrite(records), is_in_force)
        self.selections, self.share_mode = selections, share_mode

    def wait_until_shares_settle(self) -> Command[None]:
        yield from self._run_barrier(
            IntentWrite(),
            lambda _, state: state.are_shares_settled,
            "the shares have not returned to the provisioned ones on",
        )

    def _run_barrier(
        self,
        write: IntentWrite,
        is_done: Callable[[int, OperationalState], bool],
        failure: str = "the step is not stored and in force on",
    ) -> Command[None]:
        def find_pending_sites(states: States) -> set[int]:
            if self._is_superseded(states):
                return set()
            unfinished_sites = {site for site in states if not is_done(site, states[site])}
            return unfinished_sites | self._find_missing_sites(states)

        nonces = {site: state.boot_nonce for site, state in self.states.items()}
        writes = {site: replace(write, boot_nonce=nonces.get(site, 0)) for site in self._sites}
        self.states = yield Round(writes, find_pending_sites)
        if self._is_superseded(self.states):
            raise RunError("a later command has taken over; see `geltrun migrate status`")
        if sites := self._find_missing_sites(self.states):
            exception = " that is not drained and switched off" * self._can_skip_drained_sites
            raise RunError(
                f"no answer from {format_routers(sites)}; a step needs every router{exception}"
            )
        if sites := find_pending_sites(self.states):
            raise RunError(f"{failure} {format_routers(sites)}; repeat the command")

    def _is_superseded(self, states: States) -> bool:
        ballot = collect_records(states).get(BALLOT_KEY)
        return bool(self._version and ballot and ballot.version > self._version)

    def _find_missing_sites(self, states: States) -> set[int]:
        """No neighbour accepts a skipped router's traffic again before an exchange of records."""
        silent_sites = set(self._sites) - states.keys()
        if not (silent_sites and self._can_skip_drained_sites):
            return silent_sites
        live_sites = (state.live_neighbours for state in states.values())
        return silent_sites - collect_intent(states).drained_sites.difference(*live_sites)


def apply_migration_step(
    ballot: Ballot, step: Step, source_id: str, target_id: str, slices: Collection[int]
) -> Command[None]:
    """Apply ``step`` to ``slices``, or to all if it is empty, under an acquired ballot."""
    check_step(step, source_id, target_id, ballot.states)
    selections = tuple(
        selection.apply_step(step, target_id) if index in slices or not slices else selection
        for index, selection in enumerate(ballot.selections)
    )
    if selections != ballot.selections:
        if step is Step.COMMIT:
            yield from ballot.wait_until_shares_settle()
        yield from ballot.write_step(selections, ballot.share_mode)


def complete_migration(ballot: Ballot, source_id: str, target_id: str) -> Command[None]:
    """Apply all remaining steps to every slice, under an acquired ballot."""
    for step in Step.PREPARE, Step.COMMIT:
        yield from apply_migration_step(ballot, step, source_id, target_id, ())
    yield from wait_for_routers(
        ballot.states.keys(),
        lambda state: not state.has_foreign_lease,
        "the change is committed; repeat the command once the controllers have sent new plans to",
    )
    yield from ballot.read_states()
    yield from apply_migration_step(ballot, Step.FINISH, source_id, target_id, ())


def check_step(step: Step, source_id: str, target_id: str, states: States) -> None:
    """Raise ``InputError`` unless ``step`` is safe on any router. ``states`` is a barrier's."""
    for site, state in sorted(states.items()):
        selection = state.selection
        if other_ids := {selection.active_id, selection.other_id} - {"", source_id, target_id}:
            problem = f"has loaded deployment {min(other_ids)}; finish that migration first"
        elif step is Step.COMMIT and not selection.is_ready_for(target_id):
            problem = "is not prepared; prepare every slice first"
        elif step is Step.FINISH and selection.active_id != target_id:
            problem = "is not committed; commit every slice first"
        elif step is Step.FINISH and state.has_foreign_lease:
            problem = "still holds a plan of the other deployment; retry after its next plan"
        else:
            continue
        raise InputError(f"cannot {step} deployment {target_id}: router-{site} {problem}")


def change_share_mode(
    site_slice: list[int], target_mode: ShareMode, now_s: float, nonce: int
) -> Command[None]:
    # A router that is switched off could return with a version that has static shares only.
    ballot = Ballot(site_slice, can_skip_drained_sites=target_mode is ShareMode.STATIC)
    yield from ballot.read_states()
    yield from ballot.acquire(now_s, nonce)
    while ballot.share_mode is not target_mode:
        mode = target_mode if ballot.share_mode is ShareMode.TRANSITION else ShareMode.TRANSITION
        if mode is ShareMode.STATIC:
            yield from ballot.wait_until_shares_settle()
        yield from ballot.write_step(ballot.selections, mode)
