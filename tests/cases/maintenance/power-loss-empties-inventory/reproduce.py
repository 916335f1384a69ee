"""A router must recover its acknowledged plan after a power loss (B2, C14, C64).

This script needs root and mkfs.xfs. A copy of a mounted loop image stands for the disk after a
power loss. With --control, the router's inventory.json has the added site from the start.
--ext4 selects the other file system.
"""

import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction, wait_until

SITE = 5
ROUTER = f"router-{SITE}"
FILE_SYSTEM = "ext4" if "--ext4" in sys.argv else "xfs"


def run_program(*arguments):
    subprocess.run(list(map(str, arguments)), check=True)


def mount_disk(stack, mount_point, source_directory):
    """Mount a new file system with a durable copy of source_directory."""
    image_path = mount_point.with_suffix(".img")
    shutil.rmtree(mount_point)
    mount_point.mkdir()
    run_program("truncate", "--size=300M", image_path)
    run_program(f"mkfs.{FILE_SYSTEM}", "-q", image_path)
    run_program("mount", "-o", "loop", image_path, mount_point)
    stack.callback(subprocess.run, ["umount", "--lazy", mount_point])
    shutil.copytree(source_directory, mount_point, dirs_exist_ok=True)
    run_program("sync", "--file-system", mount_point)


def discard_page_cache(mount_point):
    """Remount the file system with only the blocks that have reached its device."""
    image_path, copy_path = mount_point.with_suffix(".img"), mount_point.with_suffix(".copy")
    run_program("cp", "--sparse=always", image_path, copy_path)
    run_program("umount", mount_point)
    copy_path.replace(image_path)
    run_program("mount", "-o", "loop", image_path, mount_point)


def read_plan_version(cluster):
    state = cluster.read_router_states().get(SITE)
    return state.status.version if state and state.status.kind == "plan" else 0


def run_test(cluster):
    cluster.start_cluster()
    configured_directory = shutil.copytree(cluster.directory, cluster.root / "configured")
    links = [*LINKS, ("ROM-MIL", "rom", "mil", 400), ("ROM-PAR", "rom", "par", 400)]
    cluster.provision_next("new", sites=[*SITES, "rom"], links=links)
    inventory = cluster.write_inventory([*cluster.nodes, "router-6"])
    prepare = "migrate", "prepare", "cluster", "--to=new", f"--inventory={inventory}"
    cluster.run_command(*prepare)
    cluster.distribute_inventory()
    with ExitStack() as stack:
        # The operator's machine loses power after a confirmed prepare.
        operator_copy = shutil.copytree(cluster.directory, cluster.root / "operator-copy")
        mount_disk(stack, cluster.directory, operator_copy)
        cluster.require_success(*(prepare[:-1] if IS_CONTROL else prepare))
        discard_page_cache(cluster.directory)
        operator_byte_count = (cluster.directory / "inventory.json").stat().st_size
        repeat_status = cluster.run_command(*prepare).returncode
        shutil.copy(operator_copy / "inventory.json", cluster.directory)

        cluster.run_step("commit", "new")
        cluster.copy_directory("router-6")
        cluster.start_node("router-6")
        cluster.run_step("finish", "new")

        # A router is reinstalled from the configured files, gets a plan, and loses power.
        cluster.kill_node(ROUTER)
        if IS_CONTROL:
            shutil.copy(cluster.directory / "inventory.json", configured_directory)
        mount_point = cluster.get_node_directory(ROUTER)
        mount_disk(stack, mount_point, configured_directory)
        cluster.start_node(ROUTER)
        if not (version := wait_until(lambda: read_plan_version(cluster), 60)):
            raise HarnessError(f"{ROUTER} has no plan 60 s after its start")
        print_log(f"{ROUTER} forwards by plan {version}, and loses power")
        cluster.kill_node(ROUTER)
        discard_page_cache(mount_point)
        router_byte_count = (mount_point / "inventory.json").stat().st_size
        cluster.start_node(ROUTER)
        process = cluster.processes[ROUTER]
        result = wait_until(lambda: process.poll() is not None or read_plan_version(cluster), 40)
        exit_status = process.poll()
        recovered_version = result if exit_status is None else 0
        print(cluster.read_output(ROUTER).splitlines()[-1][:300])
        cluster.kill_node(ROUTER)
    return (
        recovered_version < version or repeat_status != 0,
        f"{ROUTER} forwards by plan {version} or later, and a repeated prepare exits with 0",
        f"on {FILE_SYSTEM}, {ROUTER} has plan {recovered_version}, exit status {exit_status} and "
        "an "
        f"inventory.json of {router_byte_count} bytes; prepare exits with {repeat_status}, and the "
        f"operator's inventory.json has {operator_byte_count} bytes",
    )


run_reproduction(run_test, CircuitCluster)
