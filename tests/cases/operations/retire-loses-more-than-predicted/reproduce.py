"""O23, O25: with dynamic shares, an unforced `circuit retire` must lose at most 1%.

With --control the load is lower, and a link is drained.
"""

import runpy
import sys
from pathlib import Path

directory = Path(__file__).absolute().parent.with_name("drain-beside-frozen-slice-exceeds-limit")
if "--control" not in sys.argv:
    sys.argv += ["--retire", "--control"]
runpy.run_path(str(directory / "reproduce.py"))
