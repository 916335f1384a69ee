"""Every view has the same traffic through failures and drains, on the emulator."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.view_agreement import compare_views
from harness.workspace import run_reproduction

TOLERANCE_GBPS = 4

run_reproduction(lambda workspace: compare_views(workspace, TOLERANCE_GBPS))
