"""What the share protocol reads from a router's deployments and link-state database."""

from collections.abc import Mapping
from operator import attrgetter
from typing import NamedTuple, cast

from geltrun.model.deployment import RouterConfig
from geltrun.model.intent import (
    SHARE_MODE_KEY,
    IntentKey,
    IntentKind,
    IntentRecord,
)
from geltrun.model.link_state import LinkState, LinkStateDatabase
from geltrun.model.messages import FrozenShares, GrantReset, LoanRevocation
from geltrun.model.migration import LoadedDeployments
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import (
    ShareMode,
)
from geltrun.router.shares.flooded import ShareRecords
from geltrun.router.shares.link_reports import LinkReports

_get_settings = attrgetter(
    "config",
    "selections",
    "mode",
    "mode_record",
    "frozen_shares",
    "intent_records",
    "is_synchronized",
)


class ShareInputs(NamedTuple):
    config: RouterConfig
    selections: tuple[LoadedDeployments, ...]
    link_state: LinkState
    mode: ShareMode
    mode_record: IntentRecord | None  # None if no operator has selected a mode
    frozen_shares: FrozenShares  # this router's own
    revocations: Mapping[int, LoanRevocation]
    resets: Mapping[int, GrantReset]
    share_records: ShareRecords
    own_down_links: tuple[int, ...]  # as this router advertises them
    intent_records: tuple[IntentRecord, ...]
    is_synchronized: bool  # whether the router relies on its link state; else it sends nothing
    link_reports: LinkReports

    @classmethod
    def from_database(
        cls,
        config: RouterConfig,
        settings: ClusterSettings,
        database: LinkStateDatabase,
        is_synchronized: bool,
    ) -> "ShareInputs":
        return cls(
            config,
            database.intent.selections,
            database.routing_state,
            database.intent.share_mode or settings.share_mode,
            cast(IntentRecord | None, database.advertisements.get(SHARE_MODE_KEY)),
            database.get_frozen_shares(config.router),
            database.revocations,
            database.resets,
            database.share_records,
            database.get_link_advertisement(config.router).down_links,
            database.command_records,
            is_synchronized,
            LinkReports(database, config.router),
        )

    def has_same_settings(self, other: "ShareInputs") -> bool:
        """Return whether both differ only in link state, revocations, resets and share records."""
        return bool(_get_settings(self) == _get_settings(other))

    @property
    def is_frozen(self) -> bool:
        key = IntentKey(IntentKind.FREEZE, self.config.slice_index)
        return any(record.key == key and record.is_set for record in self.intent_records)
