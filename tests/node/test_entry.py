import subprocess
import sys
from contextlib import ExitStack

from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.events import PlanAcknowledged
from geltrun.model.node import Role
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory
from tests.bottleneck_network import NODES, write_bottleneck_scenario
from tests.commands import run_command, wait_until

MAIN_WITHOUT_LAB = (
    "import sys; sys.modules['geltrun.lab'] = None;"
    "from geltrun.cli.main import main; sys.exit(main())"
)


def test_routers_and_controllers_install_plans_without_the_lab(tmp_path):
    directory, inventory_path = RunDirectory(tmp_path / "cluster"), tmp_path / "inventory.csv"
    with reserve_loopback_ports(NODES) as inventory, ExitStack() as stack:
        rows = [f"{node},{e.host},{e.port},{node}\n" for node, e in inventory.entries.items()]
        inventory_path.write_text("node,host,port,data_directory\n" + "".join(rows))
        scenario = write_bottleneck_scenario(tmp_path / "scenario", 4)
        options = [
            "--inventory",
            inventory_path,
            "--cycle-seconds",
            2,
            "--start-delay",
            1,
            "--gnmi-reads",
        ]
        assert run_command("configure", scenario, "--output", directory.root, *options) == 0
        command = [sys.executable, "-c", MAIN_WITHOUT_LAB, "node", directory.root]
        command += ["--data-plane", "geltrun.router.data_plane:DataPlane"]
        for node in NODES:
            if node.role is not Role.REPLAYER:
                stack.callback(stack.enter_context(subprocess.Popen([*command, str(node)])).kill)

        def list_acknowledged_sites():
            paths = directory.log_directory.glob("controller-*.events")
            return {
                each.headend for path in paths for each in read_events(path, [PlanAcknowledged])
            }

        wait_until(lambda: list_acknowledged_sites() == {0, 1, 2, 3})
