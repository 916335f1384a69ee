"""Which intent records a slice's routers may still hold. No I/O.

A router reports a record before it has saved or flooded it, so every copy can be lost after a
controller has read it. No router would supersede that record, so the controller must discard it.
"""

from dataclasses import dataclass, field

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from geltrun.model.intent import IntentKey, IntentRecord
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import RouterStatus
from geltrun.model.topology import Topology


@dataclass
class _BootReport:
    first_received_at_s: float
    records: dict[IntentKey, IntentRecord] = field(default_factory=dict)


class ReportedIntent:
    def __init__(self, topology: Topology) -> None:
        self._topology = topology
        self._reports: dict[int, dict[int, _BootReport]] = {}  # by site, then by boot nonce

    def record_status(self, status: RouterStatus, now_s: float) -> None:
        reports = self._reports.setdefault(status.site, {})
        records = reports.setdefault(status.boot_nonce, _BootReport(now_s)).records
        for entry in status.advertisements:
            if isinstance(entry, IntentRecord) and entry.is_valid:
                records[entry.key] = max(records.get(entry.key, entry), entry)

    def discard_earlier_boots(self, status: RouterStatus, requested_at_s: float) -> bool:
        """Take the reply to a request of ``requested_at_s``. Return whether a boot was discarded.

        The router must be connected to most sites. In a smaller partition it can lack a confirmed
        record, which must stay in force.
        """
        reports = self._reports[status.site]
        earlier_nonces = [
            nonce
            for nonce, report in reports.items()
            if nonce != status.boot_nonce and report.first_received_at_s <= requested_at_s
        ]
        if not earlier_nonces or not self._is_connected_to_majority(status):
            return False
        for nonce in earlier_nonces:
            del reports[nonce]
        return True

    def collect_records(self) -> set[IntentRecord]:
        reports = (report for boots in self._reports.values() for report in boots.values())
        return {record for report in reports for record in report.records.values()}

    def _is_connected_to_majority(self, status: RouterStatus) -> bool:
        topology, database = self._topology, LinkStateDatabase(self._topology)
        database.merge_advertisements(status.advertisements)
        is_live = topology.compute_arc_capacity(database.link_state.down_links) > 0
        ends = topology.arc_tail[is_live], topology.arc_head[is_live]
        graph = coo_array((is_live[is_live], ends), shape=(topology.site_count,) * 2)
        _, component = connected_components(graph, directed=False)
        return 2 * int(np.sum(component == component[status.site])) > topology.site_count
