"""A site is added by the documented migration while the web page is open."""

import shutil
import sys
import urllib.error
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import BUNDLES, HOST_A, SITES, MachineCluster, write_scenario
from harness.workspace import IS_CONTROL, require_condition, run_reproduction


def test_page_after_added_site(cluster):
    cluster.configure()
    cluster.start_machines()
    if not IS_CONTROL:
        cluster.start_web()
    root, target = cluster.root, cluster.root / "new-deployment"
    write_scenario(root / "new-scenario", sites=[*SITES, "gva"], bundles=[*BUNDLES, (6, 0), (6, 3)])
    cluster.run_geltrun(
        "provision",
        root / "new-scenario",
        target,
        "--from",
        cluster.directory,
        "--training-samples",
        8,
        "--workers",
        1,
    )
    cluster.sleep_until_cycle(1.5)
    with (root / "inventory.csv").open("a") as file:
        file.write(f"router-6,{HOST_A},{cluster.workspace.allocate_port()},nodes/router-6\n")
    # The first attempt writes inventory.json. Routers refuse the step until they have a copy of it.
    arguments = "migrate prepare", "--to", target, "--inventory", root / "inventory.csv"
    cluster.run_operator_command(*arguments, expected_statuses=(0, 2))
    shutil.copy(cluster.directory / "inventory.json", cluster.get_machine_directory(HOST_A))
    cluster.run_operator_command(*arguments)
    cluster.run_operator_command("migrate commit", "--to", target)
    shutil.copytree(cluster.directory, root / "added")
    cluster.start_process("router-6", "node", root / "added", "router-6")
    require_condition(
        lambda: not cluster.read_json("status")["unreachable_nodes"], 60, "router-6 responds"
    )
    cluster.sleep_until_cycle(cluster.get_cycle() + 3)
    cluster.run_operator_command("migrate finish", "--to", target)
    if IS_CONTROL:
        cluster.start_web()
    cluster.sleep_until_cycle(cluster.get_cycle() + 7)
    expected = cluster.read_json("show", "router", "gva")["lease_state"]
    state = cluster.fetch_page_state()
    print(state["phase"], state["overview"]["problems"], state["promises"])
    site_state = state["overview"]["router_states"][6]
    try:
        panel = cluster.fetch_page_state(show="router", site="gva")["detail"]["view"]["lease_state"]
    except (urllib.error.URLError, ConnectionError) as error:
        panel = repr(error)
    print((root / "web.out").read_text()[-600:])
    return (site_state, panel) != (expected, expected), (
        f"expected router gva in state {expected!r} on the page and in its panel, as `show` says;"
        f" observed {site_state!r} on the page, and {panel} for its panel"
    )


run_reproduction(test_page_after_added_site, MachineCluster)
