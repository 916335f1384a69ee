"""A cluster directory must survive a power loss once `configure` has succeeded (O8, O9)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, enter_private_namespaces, run_program, run_reproduction


def run_test(cluster):
    image_path, copy_path = cluster.root / "disk.img", cluster.root / "copy.img"
    run_program("truncate", "--size=300M", image_path)
    run_program("mkfs.xfs" if "--xfs" in sys.argv else "mkfs.ext4", "-q", image_path)
    run_program("mount", "--mkdir", "-o", "loop", image_path, cluster.directory)
    try:
        cluster.configure_cluster(has_tls=True)
        if IS_CONTROL:
            run_program("sync", "--file-system", cluster.directory)
        # The copy has only the blocks that have reached the device.
        run_program("cp", "--sparse=always", image_path, copy_path)
        run_program("umount", cluster.directory)
        run_program("mount", "-o", "loop", copy_path, cluster.directory)
        paths = [cluster.directory / name for name in ("run.json", "inventory.json", "faults.json")]
        names = [path.name for path in paths if not path.exists() or not path.stat().st_size]
        if names:
            options = "--deployment=first", "--output=cluster", "--inventory=inventory.csv"
            cluster.run_command("configure", "scenario", *options)
    finally:
        run_program("umount", "--lazy", cluster.directory)
    return bool(names), "no file is lost", f"the empty or missing files are {names}"


enter_private_namespaces()
run_reproduction(run_test, CircuitCluster)
