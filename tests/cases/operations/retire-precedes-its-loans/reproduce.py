"""A retirement that predicts no loss must lose none while its detour's loans are late."""

import runpy
import sys
from pathlib import Path

sys.argv += "--retire", "--stop-solvers"
runpy.run_path(str(Path(__file__).absolute().parents[1] / "drain-precedes-its-loans/reproduce.py"))
