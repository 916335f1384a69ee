"""A router's copy of the operator's intent (see ``model.intent``). No I/O.

A record takes effect when the router hears of it, and is then saved. Commands count only the saved
ones, so a restart can undo no step that a barrier has passed.

Only the records select deployments. Without one, every router runs the cluster's first deployment,
whichever it started on.
"""

import logging
import math
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from itertools import product

from geltrun.model import events
from geltrun.model.deployment import RouterConfig
from geltrun.model.errors import InputError
from geltrun.model.intent import (
    BALLOT_KEY,
    DEPLOYMENT_KEY,
    TURN_KEY,
    CommandOrigin,
    Intent,
    IntentRecord,
    IntentWrite,
    Version,
    find_turn,
    has_later_turn,
    keep_enforcement,
)
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import LinkStateUpdate
from geltrun.model.migration import LoadedDeployments, Step
from geltrun.router.lease import RouterRecord

RETRY_DELAY_S = 1.0  # after a failed write or a failed load
# For a record to reach every router (1 s), for the neighbours of one that is paused to take its
# links down (0.7 s), and for that to reach every router too.
FLOODING_TIME_S = 3.0
MAX_CONCURRENT_COMMAND_COUNT = 32  # With more, a command can be logged twice.

# Raises ``InputError`` or ``OSError`` if this machine lacks a deployment's files.
LoadConfig = Callable[[LoadedDeployments], RouterConfig]

logger = logging.getLogger(__name__)


def refuse_migration(selection: LoadedDeployments) -> RouterConfig:
    raise InputError(f"this router has only one deployment, and cannot load {selection}")


class IntentReplica:
    def __init__(
        self,
        config: RouterConfig,
        database: LinkStateDatabase,
        record: RouterRecord,
        load_config: LoadConfig,
        log: events.EventSink,
    ) -> None:
        self._database = database
        self._load_config = load_config
        self._log = log
        self._logged_command_ids: deque[int] = deque(maxlen=MAX_CONCURRENT_COMMAND_COUNT)
        self.saved_records = record.intent
        self._turn_saved_at_s = math.inf  # or the router's start, for a turn from before that
        other_id = config.other.deployment_id if config.other else ""
        self.loaded = LoadedDeployments(config.deployment_id, other_id, config.is_prepared)
        self._selected = self.loaded  # by the records
        self._load_at_s = self._save_at_s = self.settle_at_s = -math.inf  # at the earliest
        self._keeps_shares = (
            False  # until ``settle_at_s`` it admits traffic, as if it were prepared
        )
        self._superseded: RouterConfig | None = None  # see ``RouterConfig``
        first_id, slice_count = (
            config.first_deployment_id or config.deployment_id,
            config.network.slice_count,
        )
        self._policed_id = first_id
        self._first_selections = (LoadedDeployments(first_id),) * slice_count
        saved_intent = Intent.from_records(record.intent)
        saved_selections = saved_intent.selections
        self._selections = saved_selections or self._first_selections  # by slice
        self._selected_policed_id = saved_intent.policed_id or first_id
        plan_id = record.plan.deployment_id if record.plan else first_id
        # A command can write the cached selection while the router is down.
        self._has_unlogged_step = bool(record.plan) and plan_id not in self.loaded.deployment_ids
        if not saved_selections and first_id != plan_id == config.deployment_id:
            # An earlier release ran this deployment without a record. Any command supersedes this.
            selections = (LoadedDeployments(plan_id),) * slice_count
            database.merge_advertisements(
                [IntentRecord(DEPLOYMENT_KEY, Version(), False, selections)]
            )

    @property
    def _switch_at_s(self) -> float:
        """After skipped steps, the policers switch once every router is on the smaller shares."""
        return self.settle_at_s - FLOODING_TIME_S / 2

    def is_current(self, now_s: float) -> bool:
        """Return whether the selected deployments are loaded, and no step was just skipped.

        Only routers that are one step apart can coexist, and others may have missed the same one.
        A router that stays within its shares from before the skip can coexist with them too.
        """
        return self.loaded is self._selected and (now_s >= self.settle_at_s or self._keeps_shares)

    def compute_turn_age(self, now_s: float) -> float:
        return max(now_s - self._turn_saved_at_s, 0.0)

    def record_clock_step(self, step_s: float) -> None:
        self._turn_saved_at_s += step_s
        self._load_at_s += step_s
        self._save_at_s += step_s
        self.settle_at_s += step_s

    def record_neighbour_settling(self, response: LinkStateUpdate, now_s: float) -> None:
        """A starting router waits with a neighbour that has skipped steps, or is about to."""
        duration_s, database = response.settle_duration_s, self._database
        record = database.advertisements.get(DEPLOYMENT_KEY)
        records = (each for each in response.advertisements if each.key == DEPLOYMENT_KEY)
        if record and not any(each == record or database.is_newer(each) for each in records):
            duration_s = FLOODING_TIME_S
        if duration_s > 0:
            self.settle_at_s = max(self.settle_at_s, now_s + min(duration_s, FLOODING_TIME_S))
            self._keeps_shares = False

    def select_accepted(self, write: IntentWrite, boot_nonce: int) -> list[IntentRecord]:
        """Return the records of ``write``, except for those that need another ballot or turn."""
        ballot, stored = (
            self._database.advertisements.get(BALLOT_KEY),
            self._database.intent_records,
        )
        if any(each.key == TURN_KEY and has_later_turn(stored, each) for each in write.records):
            return []

        def has_ballot(record: IntentRecord) -> bool:
            is_current = ballot == IntentRecord(BALLOT_KEY, record.version._replace(step=0))
            return is_current and write.boot_nonce == boot_nonce

        records = keep_enforcement(write.records, stored)
        return [each for each in records if each.key != DEPLOYMENT_KEY or has_ballot(each)]

    def log_command(
        self, origin: CommandOrigin | None, records: Sequence[IntentRecord], now_s: float
    ) -> None:
        """A command repeats its writes. One that has only taken its turn has changed nothing."""
        is_change = any(each.key != TURN_KEY for each in records)
        if origin and is_change and origin.command_id not in self._logged_command_ids:
            self._logged_command_ids.append(origin.command_id)
            intent = Intent.from_records(records)
            targets = intent.drained_links, intent.drained_sites, intent.frozen_slices
            self._log(events.CommandReceived(now_s, origin, *(tuple(sorted(e)) for e in targets)))

    def follow_selection(
        self, config: RouterConfig, now_s: float, is_starting: bool, is_isolated: bool = False
    ) -> RouterConfig:
        """Return the configuration that the records select, or ``config`` if that fails to load.

        An isolated router skips steps without a wait, as it shares no link with one that is behind.
        """
        self._turn_saved_at_s = min(self._turn_saved_at_s, now_s)
        if self._has_unlogged_step:
            self._has_unlogged_step = False
            self._log(
                events.MigrationStepApplied(now_s, self.loaded.active_id, self.loaded.other_id)
            )
        if is_starting and not self._database.intent.selections:
            # The record may arrive over links that the first deployment lacks.
            if self.loaded != self._first_selections[0]:
                self.settle_at_s, self._keeps_shares = now_s + FLOODING_TIME_S, False
            return config
        selections = self._database.intent.selections or self._first_selections
        selection = dict(enumerate(selections)).get(config.slice_index, self.loaded)
        previous, current = [self._selected, *self._selections], [selection, *selections]
        policed_id = self._database.intent.policed_id or self._first_selections[0].active_id
        # The switch of the policers is a step of its own, so it changes no selection.
        has_switched = policed_id != self._selected_policed_id
        if not (is_isolated or previous == current) and (
            has_switched or not _is_within_one_step(previous, current)
        ):
            self._start_settling(config, selection, is_starting, now_s)
        self._selections, self._selected_policed_id = selections, policed_id
        if self._superseded and self._superseded.deployment_id in selection.deployment_ids:
            self._superseded = None
        is_settling = self._keeps_shares and now_s < self.settle_at_s
        if is_settling and self._superseded and not selection.other_id:
            selection = replace(selection, other_id=self._superseded.deployment_id)
        if selection != self._selected:
            self._selected, self._load_at_s = selection, -math.inf
        if self.loaded is not self._selected and now_s >= self._load_at_s:
            config = self._load_selection(config, now_s)
        is_prepared = self.loaded.is_prepared or (is_settling and config.other is not None)
        superseded = self._superseded
        if superseded and len(superseded.share) > len(config.share):  # Its paths may be gone.
            superseded = None
        if now_s >= self._switch_at_s:
            self._policed_id = self._database.intent.policed_id or self.loaded.active_id
        polices_other = config.other is not None and config.other.deployment_id == self._policed_id
        is_unchanged = (is_prepared, polices_other) == (config.is_prepared, config.polices_other)
        if is_unchanged and superseded is config.superseded:
            return config
        return replace(
            config, is_prepared=is_prepared, polices_other=polices_other, superseded=superseded
        )

    def _start_settling(
        self, config: RouterConfig, selection: LoadedDeployments, is_starting: bool, now_s: float
    ) -> None:
        """If ``selection`` has room for the deployment that it drops, that is unloaded later."""
        deployment_ids = {*self.loaded.deployment_ids, *selection.deployment_ids}
        self._keeps_shares = len(deployment_ids) <= 2 and self.is_current(now_s) and not is_starting
        self.settle_at_s, self._superseded = now_s + FLOODING_TIME_S, None
        for each in config, config.other:
            if self._keeps_shares and each and each.deployment_id not in selection.deployment_ids:
                self._superseded = replace(each, other=None, superseded=None)

    def _load_selection(self, config: RouterConfig, now_s: float) -> RouterConfig:
        selection = self._selected
        try:
            config, self.loaded = self._load_config(selection), self._selected
        except (InputError, OSError) as error:
            if self._load_at_s == -math.inf:
                logger.error("admitting no traffic until %s loads: %s", selection, error)
            self._load_at_s = now_s + RETRY_DELAY_S
        else:
            self._log(events.MigrationStepApplied(now_s, selection.active_id, selection.other_id))
        return config

    def is_save_due(self, now_s: float) -> bool:
        return now_s >= self._save_at_s and self._database.intent_records != self.saved_records

    def finish_save(
        self, records: tuple[IntentRecord, ...], is_durable: bool, now_s: float
    ) -> None:
        if is_durable:
            if find_turn(records) != find_turn(self.saved_records):
                self._turn_saved_at_s = now_s
            self.saved_records = records
        else:
            self._save_at_s = now_s + RETRY_DELAY_S

    def get_next_deadline(self, now_s: float) -> float:
        if max(self._load_at_s, self._save_at_s, self.settle_at_s) <= now_s:
            return math.inf
        times_s = self._load_at_s, self._save_at_s, self._switch_at_s, self.settle_at_s
        return min((each for each in times_s if each > now_s), default=math.inf)


def _is_within_one_step(
    previous: Sequence[LoadedDeployments], selections: Sequence[LoadedDeployments]
) -> bool:
    """Return whether one step explains every difference. A step of another slice counts too."""
    changes = {(old, new) for old, new in zip(previous, selections, strict=False) if old != new}
    target_ids = {name for _, new in changes for name in (new.active_id, new.other_id)}
    for step, target_id in product(Step, target_ids):
        with suppress(InputError):
            if all(old.apply_step(step, target_id) == new for old, new in changes):
                return True
    return not changes
