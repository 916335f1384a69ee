"""Equal inputs must give one deployment ID, on a CPU with or without AVX-512."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import os

import numpy as np

from harness.workspace import IS_CONTROL, run_checks


def check_deployment_ids(workspace):
    found = np.show_config(mode="dicts")["SIMD Extensions"]["found"]
    features = [name for name in found if name == "X86_V4" or name.startswith("AVX512")]
    if not features:
        raise RuntimeError("this reproduction needs a CPU with AVX-512")
    workspace.run_geltrun("generate", "small", "scenario")
    first_id = workspace.run_geltrun("provision", "scenario", "first").stdout.split()[-3]
    if not IS_CONTROL:
        os.environ["NPY_DISABLE_CPU_FEATURES"] = " ".join(
            features
        )  # numpy then uses its AVX2 kernels
    second_id = workspace.run_geltrun("provision", "scenario", "second").stdout.split()[-3]
    return first_id == second_id, f"expected {first_id} twice; observed {second_id} the second time"


run_checks(check_deployment_ids)
