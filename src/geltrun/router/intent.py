"""A router's copy of the operator's intent (see ``model.intent``). No I/O.

A record takes effect when the router hears of it, and is then saved. Commands count only the saved
ones, so a restart can undo no step that a barrier has passed.
"""

import logging
import math
from collections.abc import Callable
from contextlib import suppress
from itertools import product

from geltrun.model import events
from geltrun.model.deployment import RouterConfig
from geltrun.model.errors import InputError
from geltrun.model.intent import (
    BALLOT_KEY,
    DEPLOYMENT_KEY,
    IntentRecord,
    IntentWrite,
)
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.migration import LoadedDeployments, Step

RETRY_DELAY_S = 1.0  # after a failed write or a failed load
# For a record to reach every router, or for the links of one that is paused to go down.
FLOODING_TIME_S = 5.0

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
        saved_records: tuple[IntentRecord, ...],
        load_config: LoadConfig,
        log: events.EventSink,
    ) -> None:
        self._database = database
        self._load_config = load_config
        self._log = log
        self.saved_records = saved_records
        other_id = config.other.deployment_id if config.other else ""
        self.selection = LoadedDeployments(
            config.deployment_id, other_id, config.is_prepared
        )  # loaded
        self.load_at_s = math.inf  # finite while the selected deployments fail to load
        self.settle_at_s = math.inf
        self._followed: LoadedDeployments | None = None
        self._save_at_s = math.inf
        self._logged_flags: tuple[frozenset[int], ...] = (frozenset(),) * 3

    @property
    def is_current(self) -> bool:
        """Whether the router has loaded its deployments, and has not just skipped a step."""
        return self.load_at_s == self.settle_at_s == math.inf

    def record_clock_step(self, step_s: float) -> None:
        self.load_at_s += step_s
        self.settle_at_s += step_s
        self._save_at_s += step_s

    def select_accepted(self, write: IntentWrite, boot_nonce: int) -> list[IntentRecord]:
        """Return the records of ``write``, except for those that need another ballot."""
        ballot = self._database.advertisements.get(BALLOT_KEY)

        def has_ballot(record: IntentRecord) -> bool:
            is_current = ballot == IntentRecord(BALLOT_KEY, record.version._replace(step=0))
            return is_current and write.boot_nonce == boot_nonce

        return [each for each in write.records if each.key != DEPLOYMENT_KEY or has_ballot(each)]

    def follow_selection(self, config: RouterConfig, now_s: float) -> RouterConfig:
        """Return the configuration that the records select, or ``config`` if that fails to load."""
        selections = dict(enumerate(self._database.intent.selections))
        selection = selections.get(config.slice_index, self.selection)
        if selection != self.selection:
            if now_s < self.load_at_s < math.inf:
                return config
            try:
                config, self.selection = self._load_config(selection), selection
            except (InputError, OSError) as error:
                if self.load_at_s == math.inf:
                    logger.error("admitting no traffic until %s loads: %s", selection, error)
                self.load_at_s = now_s + RETRY_DELAY_S
                return config
            self._log(events.MigrationStepApplied(now_s, selection.active_id, selection.other_id))
        self.load_at_s = math.inf
        return config

    def detect_skipped_step(self, now_s: float) -> None:
        """After missing a step, admit nothing until ``settle_at_s``.

        Only routers that are one step apart can coexist, and others may have missed the same one.
        """
        previous_selection, self._followed = self._followed or self.selection, self.selection
        if not _is_within_one_step(previous_selection, self.selection):
            self.settle_at_s = now_s + FLOODING_TIME_S
        elif now_s >= self.settle_at_s:
            self.settle_at_s = math.inf

    def log_changes(self, now_s: float) -> None:
        link_state, intent = self._database.link_state, self._database.intent
        flags = link_state.drained_links, link_state.drained_sites, intent.frozen_slices
        if flags != self._logged_flags:
            self._logged_flags = flags
            self._log(events.IntentChanged(now_s, *(tuple(sorted(each)) for each in flags)))

    def record_restart(self) -> None:
        """The router has logged ``RouterStarted`` again, which resets a reader's state."""
        self._logged_flags = ()

    def is_save_due(self, now_s: float) -> bool:
        if now_s < self._save_at_s < math.inf:
            return False
        self._save_at_s = math.inf
        records = self._database.intent_records
        return records is not self.saved_records and records != self.saved_records

    def finish_save(
        self, records: tuple[IntentRecord, ...], is_durable: bool, now_s: float
    ) -> None:
        if is_durable:
            self.saved_records = records
        else:
            self._save_at_s = now_s + RETRY_DELAY_S

    def get_next_deadline(self, now_s: float) -> float:
        return min(
            self.load_at_s,
            self.settle_at_s,
            self._save_at_s if self._save_at_s > now_s else math.inf,
        )


def _is_within_one_step(previous: LoadedDeployments, selection: LoadedDeployments) -> bool:
    if previous == selection:
        return True
    for step, target_id in product(Step, (selection.active_id, selection.other_id)):
        with suppress(InputError):
            if previous.apply_step(step, target_id) == selection:
                return True
    return False
