"""Runs the scenario of this directory on Open vSwitch. It needs root."""

import json
import re
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path


def run_command(*arguments, input_text=None):
    result = subprocess.run(
        list(map(str, arguments)), input=input_text, capture_output=True, text=True
    )
    return result.stdout + result.stderr


def wait_until(is_done, timeout_s):
    """Return whether is_done() became true within timeout_s."""
    deadline_s = time.monotonic() + timeout_s
    while not (result := is_done()) and time.monotonic() < deadline_s:
        time.sleep(1)
    return bool(result)


def require_setup(is_ready, description):
    if not is_ready:
        print(f"setup failed: expected {description}")
        sys.exit(2)


class PacketRun:
    def __init__(self, directory):
        self.directory = directory
        self.switch_directory = directory / "packets" / "router-0"

    def get_status(self):
        return run_command("geltrun", "status", self.directory)

    def get_status_value(self, name):
        match = re.search(rf"^{name}  +(.*)$", self.get_status(), re.MULTILINE)
        return match[1].strip() if match else ""

    def get_delivered_gbps(self):
        return float(self.get_status_value("delivered Gbps") or 0)

    def get_process_id(self, node):
        processes = json.loads((self.directory / "processes.json").read_text())
        return next(each["pid"] for each in processes if each["node"] == node)

    def run_ofctl(self, command, *arguments):
        target = f"unix:{self.switch_directory}/br0.mgmt"
        return run_command("ovs-ofctl", "-O", "OpenFlow14", command, target, *arguments)

    def run_vsctl(self, *arguments):
        return run_command("ovs-vsctl", f"--db=unix:{self.switch_directory}/db.sock", *arguments)

    def run_ip(self, commands):
        namespace = f"--net={self.switch_directory}/namespace"
        return run_command("nsenter", namespace, "ip", "-batch", "-", input_text=commands)


@contextmanager
def start_packet_run(cycle_s, min_delivered_gbps=80):
    with tempfile.TemporaryDirectory() as name:
        scenario, run = Path(name, "scenario"), PacketRun(Path(name, "run"))
        run_command(
            "geltrun", "import", "links.csv", scenario, "--traffic", "traffic.csv", "--slices", 1
        )
        command = ["geltrun", "run", scenario, "--data-plane", "ovs", "--output", run.directory]
        command += ["--cycle-seconds", str(cycle_s), "--packet-rate", "300", "--shares", "static"]
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        try:
            is_ready = wait_until(
                lambda: (
                    "plan: 3" in run.get_status() and run.get_delivered_gbps() > min_delivered_gbps
                ),
                60,
            )
            require_setup(is_ready, f"three plans, and over {min_delivered_gbps} Gbps delivered")
            yield run
        finally:
            process.terminate()
            process.wait()
