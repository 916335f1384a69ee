"""What a slice does for the routers that leave and return: it confirms cuts, and copies grants."""

import numpy as np
from msgspec.structs import replace

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Network
from geltrun.model.shares import (
    Envelope,
    GrantCopy,
    GrantRequest,
    MemberReport,
    RelayReport,
    RelayUpdate,
)
from geltrun.router.shares.cuts import CutHistory
from geltrun.router.shares.grants import HeldGrants
from geltrun.router.shares.timing import DETECTION_BOUND_S
from geltrun.router.shares.view import NetworkView


class Membership:
    def __init__(self, router: int, held: HeldGrants, cuts: CutHistory) -> None:
        self._router, self._held, self._cuts = router, held, cuts
        self._member_cut_ids: dict[int, int] = {}  # by router, of its last report
        self._relay_cut_ids: dict[int, int] = {}  # likewise
        self._requests: dict[int, GrantRequest] = {}  # by router
        self._unanswered: set[int] = set()
        self._own_request: GrantRequest | None = None
        self._unasked: set[int] = set()  # the members that have reported, and lack that
        self._asked: set[int] = set()
        self.relay_request: GrantRequest | None = None  # in the last update to this router
        self._answered_request: GrantRequest | None = None

    def record_report(self, report: MemberReport | RelayReport) -> None:
        sender = report.sender
        if isinstance(report, RelayReport):
            self._relay_cut_ids[sender] = report.cut_id
            return
        self._member_cut_ids[sender] = report.cut_id
        if self._own_request and sender not in self._asked:
            self._unasked.add(sender)
        previous = self._requests.pop(sender, None)
        if not report.request or sender == self._router:
            self._unanswered.discard(sender)
            return
        self._requests[sender] = report.request
        if report.request != previous or report.is_renewal:  # A reply follows the answer.
            self._unanswered.add(sender)

    def set_own_request(self, request: GrantRequest | None) -> None:
        """A relay that has returned gets its copy from a member that has stayed."""
        if request is not self._own_request:
            self._own_request, self._asked = request, {self._router}
            self._unasked = self._member_cut_ids.keys() - self._asked if request else set()

    def repeat_answers(self) -> None:
        """The relay has left the floor itself, and so has more to copy."""
        self._unanswered = set(self._requests)

    def can_answer(self, request: GrantRequest, view: NetworkView) -> bool:
        """It then awaits the sender, and no cut that the sender knows has outdated its grants."""
        is_reachable = request.site in range(len(view.is_reachable))
        is_reachable = is_reachable and bool(view.is_reachable[request.site])
        return is_reachable and self._cuts.has_cuts(request.cut_ids)

    def can_answer_relay(self, relay_router: int, view: NetworkView) -> bool:
        """A member answers each request of its relay once, and only if it has some grants."""
        request = self.relay_request
        if not request or request == self._answered_request:
            return False
        has_grants = bool((view.is_reachable > self._held.is_on_floor).any())
        return (
            request.site == relay_router != self._router
            and has_grants
            and self.can_answer(request, view)
        )

    def answer_relay(self, relay_router: int, view: NetworkView, now_s: float) -> GrantCopy | None:
        if not (self.relay_request and self.can_answer_relay(relay_router, view)):
            return None
        self._answered_request = request = self.relay_request
        return self._held.build_copy((request,), view.is_reachable, now_s)

    def list_unanswered_routers(self, view: NetworkView) -> list[int]:
        """Also return those that lack the relay's own request."""
        routers = {
            router for router in self._unanswered if self.can_answer(self._requests[router], view)
        }
        is_reachable = view.is_reachable
        return sorted(
            routers.union(e for e in self._unasked if e < len(is_reachable) and is_reachable[e])
        )

    def attach_copies(
        self, updates: list[tuple[int, RelayUpdate]], view: NetworkView, now_s: float
    ) -> list[Envelope]:
        envelopes: list[Envelope] = []
        for router, update in updates:
            copy = None
            if (request := self._requests.get(router)) and self.can_answer(request, view):
                copy = self._held.build_copy((request,), view.is_reachable, now_s)
                self._unanswered.discard(router)
            self._unasked.discard(router)
            self._asked.add(router)
            envelopes.append((router, replace(update, copy=copy, request=self._own_request)))
        return envelopes

    def get_challenges(self, view: NetworkView) -> FloatArray:
        return self._held.get_challenges(view.is_reachable)

    def get_slice_cut_id(self, network: Network, view: NetworkView) -> int:
        """Return the ID of the cut that this slice's routers at its boundary confirm, or 0."""
        if not view.cut:
            return 0
        is_member = network.router_slice == network.router_slice[self._router]
        routers = np.flatnonzero(self._cuts.is_boundary & is_member).tolist()
        is_confirmed = all(
            self._member_cut_ids.get(router) == view.cut.cut_id for router in routers
        )
        return view.cut.cut_id if is_confirmed or view.is_isolated.any() else 0

    def find_confirmed_cut(self, network: Network, view: NetworkView, now_s: float) -> int:
        """Return the ID of the cut whose confirmations have just become complete, or 0."""
        if not view.cut or view.cut.cut_id == self._cuts.confirmed_id:
            return 0
        slices = set(network.router_slice[self._cuts.is_boundary].tolist())
        cut_ids = {self._relay_cut_ids.get(view.relays.get(index, -1)) for index in slices}
        # A slice in a share outage confirms nothing, and must not keep the others from lending.
        is_overdue = now_s > self._cuts.cut_at_s + DETECTION_BOUND_S
        return view.cut.cut_id if is_overdue or cut_ids <= {view.cut.cut_id} else 0
