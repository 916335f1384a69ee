"""Every view has the same traffic through failures and drains, on Open vSwitch. It needs root."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.view_agreement import compare_views
from harness.workspace import run_reproduction

TOLERANCE_GBPS = 12

run_reproduction(
    lambda workspace: compare_views(
        workspace, TOLERANCE_GBPS, "--data-plane=ovs", "--packet-rate=1000"
    )
)
