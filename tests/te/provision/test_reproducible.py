import os
import subprocess
import sys
from pathlib import Path

import numpy as np

from geltrun.cli.main import main
from geltrun.storage.deployment import read_manifest


def test_the_deployment_id_does_not_depend_on_vector_extensions(tmp_path):
    assert main(["generate", "demo", str(tmp_path / "scenario")]) == 0
    features = np.show_config(mode="dicts")["SIMD Extensions"].get("found", [])
    for name, disabled in {"all": "", "baseline": " ".join(features)}.items():
        subprocess.run(
            [Path(sys.executable).with_name("geltrun"), "provision", "scenario", name],
            cwd=tmp_path,
            env=os.environ | {"NPY_DISABLE_CPU_FEATURES": disabled},
            check=True,
        )
    assert len({read_manifest(tmp_path / name).deployment_id for name in ("all", "baseline")}) == 1
