"""A retirement that predicts no loss must lose none while its detour's loans are transferred."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--retire")
runpy.run_path(str(Path(__file__).absolute().parents[1] / "drain-precedes-its-loans/reproduce.py"))
