"""Run 56 routers in four network namespaces, with a region's power loss and a silent partition.

    unshare -nm python -m experiments.returning_region.namespaces GELTRUN_EXECUTABLE SEED DIRECTORY

It needs root, and changes only its own namespaces. Unlike a scenario's faults, these also cut off
or kill the region's controllers, and drop the packets of open connections. There is no added delay.
"""

import argparse
import json
import subprocess
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import psutil

from experiments.large_cluster import drill, machines
from geltrun.cli.main import main as run_cli
from geltrun.lab.generator.network import NetworkShape
from geltrun.lab.generator.presets import PRESETS
from geltrun.ops.formats.scenario import read_scenario, write_scenario
from geltrun.storage.deployment import read_network

OUTAGE_S, PARTITION_S, END_S = (15, 45), (75, 105), 2 * drill.CYCLE_S + 2
REGIONS, HUB = range(drill.REGION_COUNT), 9  # The hub routes, and runs the replayers.
SHAPE = NetworkShape(site_count=20, bundle_count=60, link_count=200, mean_utilization=0.73)


def run_command(*words) -> None:
    subprocess.run([str(word) for word in words], check=True, stdout=subprocess.DEVNULL)


def get_host(region: int) -> str:
    return f"10.9.{region}.2"


def create_namespaces() -> None:
    Path("/run/netns").mkdir(exist_ok=True)
    commands = ["mount -t tmpfs tmpfs /run/netns", "sysctl -w net.ipv4.ip_forward=1"]
    commands += ["ip link set lo up", f"ip address add {get_host(HUB)}/32 dev lo"]
    for region in REGIONS:
        name, gateway = f"region{region}", f"10.9.{region}.1"
        commands += [
            f"ip netns add {name}",
            f"ip link add {name} mtu 60000 up type veth peer name eth0 mtu 60000 netns {name}",
            f"ip address add {gateway}/24 dev {name}",
            f"ip -n {name} link set lo up",
            f"ip -n {name} link set eth0 up",
            f"ip -n {name} address add {get_host(region)}/24 dev eth0",
            f"ip -n {name} route add default via {gateway}",
        ]
    for command in commands:
        run_command(*command.split())


def configure_cluster(executable: str, seed: int, directory: Path) -> Path:
    """The network is a small `fleet`, with the drill's shifted traffic from its start."""
    generated, deployment = directory / "generated", directory / "deployment"
    PRESETS["fleet"] = replace(
        PRESETS["fleet"], shape=SHAPE, peak_gbps=50e3, slice_count=3, router_count=56
    )
    options = f"--seed {seed} --cycles 2 --rows-per-cycle 2 --hold-peak --classes"
    with suppress(SystemExit):
        run_cli(["generate", "fleet", str(generated), *options.split()])
    run_command(executable, "provision", generated, deployment)
    network, drill.SHIFT_ROW = read_network(deployment), 0
    scenario = drill.build_scenario(read_scenario(generated), network, [])
    write_scenario(scenario, directory / "scenario")
    rows = [f"{get_host(r)},{r},{role}" for r in REGIONS for role in ("router", "controller")]
    hosts_path, inventory_path = directory / "hosts.csv", directory / "inventory.csv"
    hosts_path.write_text("\n".join(["host,region,role", f"{get_host(HUB)},,replayer", *rows]))
    machines.write_inventory(network, hosts_path, "nodes", inventory_path)
    options = f"--deployment {deployment} --inventory {inventory_path} --start-delay 15"
    options += f" --cycle-seconds {drill.CYCLE_S} --output {directory / 'cluster'}"
    run_command(executable, "configure", directory / "scenario", *options.split())
    return directory / "cluster"


def run_faults(executable: str, cluster: Path) -> None:
    def start_supervisor(region: int) -> subprocess.Popen:
        prefix = [] if region == HUB else ["ip", "netns", "exec", f"region{region}"]
        command = [*prefix, executable, "start", cluster, "--insecure", "--host", get_host(region)]
        return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def set_blackhole(time_s: float, action: str, region: int, others) -> None:
        time.sleep(max(epoch_s + time_s - time.time(), 0))
        for other in set(others) - {region}:
            for source, target in (region, other), (other, region):
                hosts = "from", get_host(source), "to", get_host(target)
                run_command("ip", "rule", action, *hosts, "blackhole")

    epoch_s = json.loads((cluster / "run.json").read_text())["settings"]["epoch_s"]
    supervisors = {region: start_supervisor(region) for region in (*REGIONS, HUB)}
    try:
        set_blackhole(OUTAGE_S[0], "add", drill.OUTAGE_REGION, supervisors)
        supervisor = psutil.Process(supervisors[drill.OUTAGE_REGION].pid)
        for process in [supervisor, *supervisor.children(recursive=True)]:
            with suppress(psutil.Error):
                process.kill()
        set_blackhole(OUTAGE_S[1], "del", drill.OUTAGE_REGION, supervisors)
        supervisors[drill.OUTAGE_REGION] = start_supervisor(drill.OUTAGE_REGION)
        for time_s, action in zip(PARTITION_S, ("add", "del"), strict=True):
            set_blackhole(time_s, action, drill.PARTITIONED_REGION, REGIONS)
        time.sleep(END_S - PARTITION_S[1])
    finally:
        for supervisor in supervisors.values():
            supervisor.terminate()
        for supervisor in supervisors.values():
            supervisor.wait()


def print_losses(executable: str, cluster: Path) -> None:
    """Each sum runs from the first event after the fault's end until the next fault or the end."""
    subprocess.run([executable, "report", cluster], capture_output=True)
    report = json.loads((cluster / "report.json").read_text())
    for name, start_s in ("return", OUTAGE_S[1]), ("heal", PARTITION_S[1]):
        events = [
            each
            for each in report["network_events"]
            if -1 < each["cycle"] * drill.CYCLE_S + each["offset_s"] - start_s < 15
        ]
        print(f"{name}: {sum(each['lost_gigabits'] for each in events) / 1000:.0f} Tb lost")
    print([round(each["delivered_gbps"] / each["optimum_gbps"], 4) for each in report["cycles"]])
    print({name: verdict["status"] for name, verdict in report["promises"].items()})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable")
    parser.add_argument("seed", type=int)
    parser.add_argument("directory", type=Path)
    arguments = parser.parse_args()
    if len(psutil.net_if_addrs().keys() - {"lo"}):
        parser.error("the network namespace has interfaces; expected a new one, from unshare -nm")
    create_namespaces()
    cluster = configure_cluster(arguments.executable, arguments.seed, arguments.directory)
    run_faults(arguments.executable, cluster)
    print_losses(arguments.executable, cluster)
