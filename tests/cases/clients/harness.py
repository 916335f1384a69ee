"""Shared fixtures: clusters of real processes, GoBGP and a BGP peer."""

import asyncio
import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

import numpy as np

GELTRUN = str(Path(sys.executable).with_name("geltrun"))
BYTES_PER_GIGABIT = 1.25e8
PORT_RANGE = range(26000, 27000)
IS_CONTROL = "--control" in sys.argv
_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class HarnessError(Exception):
    """The setup failed, so the run says nothing about the promise."""


def log(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


def wait_until(predicate, timeout_s, description, interval_s=0.25):
    deadline_s = time.monotonic() + timeout_s
    while time.monotonic() < deadline_s:
        try:
            if result := predicate():
                return result
        except (OSError, KeyError, json.JSONDecodeError):
            pass
        time.sleep(interval_s)
    raise HarnessError(f"timeout after {timeout_s} s waiting for {description}")


def fetch_text(url):
    with _OPENER.open(url, timeout=5) as response:
        return response.read().decode()


def fetch_metrics(port):
    lines = fetch_text(f"http://127.0.0.1:{port}/metrics").splitlines()
    return {k: float(v) for k, v in (x.rsplit(" ", 1) for x in lines if not x.startswith("#"))}


class Workspace:
    """A temporary directory, with the ports, processes and cleanup callbacks of one run."""

    def __init__(self):
        self.root = Path(tempfile.mkdtemp(prefix="k"))
        self.processes, self.cleanups, self._port_locks = [], [], []

    def allocate_port(self):
        for port in random.sample(PORT_RANGE, len(PORT_RANGE)):
            lock = socket.socket(socket.AF_UNIX)
            try:
                lock.bind(f"\0geltrun-test-port-{port}")  # excludes concurrent runs
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            except OSError:
                lock.close()
                continue
            self._port_locks.append(lock)
            return port
        raise HarnessError(f"no free port in {PORT_RANGE}")

    def start_process(self, name, arguments, environment=None):
        with (self.root / f"{name}.out").open("ab") as output:
            process = subprocess.Popen(
                list(map(str, arguments)),
                stdout=output,
                stderr=output,
                cwd=self.root,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
                env=os.environ | (environment or {}),
            )
        self.processes.append(process)
        return process

    def run_geltrun(self, *arguments, check=True, timeout_s=200):
        result = subprocess.run(
            [GELTRUN, *map(str, arguments)],
            cwd=self.root,
            capture_output=True,
            text=True,
            timeout=timeout_s,
        )
        if check and result.returncode:
            raise HarnessError(
                f"geltrun {arguments}: status {result.returncode}: {result.stderr[-900:]}"
            )
        return result

    def close(self):
        running = [process for process in self.processes if process.poll() is None]
        for process in running:
            process.send_signal(signal.SIGCONT)
            process.terminate()
        for process in running:
            try:
                process.wait(8)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        for cleanup in reversed(self.cleanups):
            cleanup()
        if os.environ.get("KEEP_DIRECTORY"):
            log("kept", self.root)
        else:
            shutil.rmtree(self.root, ignore_errors=True)


def run_reproduction(check_promise):
    """``check_promise(workspace)`` returns (has_bug, summary). Exit with 1, 0, or 2 on an error."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    workspace = Workspace()
    try:
        has_bug, summary = check_promise(workspace)
        status = int(bool(has_bug))
    except Exception as error:  # noqa: BLE001 (status 1 is reserved for the bug)
        traceback.print_exc()
        status, summary = 2, f"harness failed: {error}"
    finally:
        workspace.close()
    print(summary, flush=True)
    os._exit(status)


def write_links(path, links):
    """``links`` holds (source, target, capacity_gbps). The circuit ID of row N is cN."""
    rows = [f"{a},{b},{gbps},5,c{row}\n" for row, (a, b, gbps) in enumerate(links)]
    path.write_text("source,target,capacity_gbps,latency_ms,circuit_id\n" + "".join(rows))


def write_traffic(path, rows, interval_s):
    """Each of ``rows`` maps (source, target) or (source, target, class) to Gbps."""
    pairs = sorted({pair for row in rows for pair in row})
    columns = dict(
        zip(
            ("source", "target", "traffic_class"),
            map(np.array, zip(*pairs, strict=False)),
            strict=False,
        )
    )
    rate_gbps = np.array([[row.get(pair, 0.0) for pair in pairs] for row in rows], float)
    np.savez(path, rate_gbps=rate_gbps, start_time=1.7e9, interval_s=float(interval_s), **columns)


class Cluster:
    """A configured cluster whose nodes are started one by one with ``geltrun node``."""

    def __init__(
        self,
        workspace,
        links,
        traffic,
        history=None,
        slice_count=1,
        cycle_s=10,
        interval_s=None,
        options=(),
        standbys=(),
        start_delay_s=15,
        has_replayers=True,
        scenario_text="",
    ):
        self.workspace, self.nodes = workspace, {}
        root, self.directory = workspace.root, workspace.root / "cluster"
        self.sites = sorted({site for link in links for site in link[:2]})
        (scenario := root / "scenario").mkdir()
        site_rows = "".join(f"{site},,\n" for site in self.sites)
        (scenario / "sites.csv").write_text("site,latitude,longitude\n" + site_rows)
        write_links(scenario / "links.csv", links)
        write_traffic(scenario / "traffic.npz", traffic, interval_s or cycle_s)
        write_traffic(scenario / "history.npz", history or traffic[:1] * 4, interval_s or cycle_s)
        (scenario / "scenario.toml").write_text(
            f"format_version = 3\nslice_count = {slice_count}\n{scenario_text}"
        )
        self.routers = [f"router-{index}" for index in range(len(self.sites))]
        roles = ("controller", "replayer") if has_replayers else ("controller",)
        self.names = [f"{role}-{index}" for role in roles for index in range(slice_count)]
        self.names += [*standbys, *self.routers]
        self.ports = {name: workspace.allocate_port() for name in self.names}
        self.metrics_ports = {name: workspace.allocate_port() for name in self.names}
        (root / "inventory.csv").write_text(
            "node,host,port,metrics_port,data_directory\n"
            + "".join(
                f"{name},127.0.0.1,{self.ports[name]},{self.metrics_ports[name]},{root}/data/{name}\n"
                for name in self.names
            )
        )
        workspace.run_geltrun(
            "provision", "scenario", "deployment", "--workers", 1, "--training-samples", 8
        )
        workspace.run_geltrun(
            "configure",
            "scenario",
            "--deployment",
            "deployment",
            "--inventory",
            "inventory.csv",
            "--output",
            "cluster",
            "--cycle-seconds",
            cycle_s,
            "--start-delay",
            start_delay_s,
            *options,
        )
        self.epoch_s = json.loads((self.directory / "run.json").read_text())["settings"]["epoch_s"]

    def start_node(self, name, *options, directory=None, environment=None):
        arguments = [GELTRUN, "node", directory or self.directory, name, *options]
        self.nodes[name] = self.workspace.start_process(name, arguments, environment)

    def start_all(self, excluded=()):
        for name in self.names:
            if name not in excluded:
                self.start_node(name)

    def stop_node(self, name, signal_number=signal.SIGKILL):
        self.nodes[name].send_signal(signal_number)
        self.nodes[name].wait()

    def fetch_metrics(self, name):
        return fetch_metrics(self.metrics_ports[name])

    def wait_for_plans(self, timeout_s=120):
        key = 'geltrun_router_lease_state{state="plan"}'
        wait_until(
            lambda: all(self.fetch_metrics(name)[key] for name in self.routers),
            timeout_s,
            "a plan on every router",
        )

    def sleep_until(self, elapsed_s):
        """``elapsed_s`` counts from the start of cycle 0."""
        time.sleep(max(self.epoch_s + elapsed_s - time.time(), 0))

    def fetch_byte_counts(self):
        """Return the offered and the admitted bytes of all routers."""
        metrics = [self.fetch_metrics(name) for name in self.routers]
        names = "geltrun_router_offered_bytes_total", "geltrun_router_admitted_bytes_total"
        return np.array([sum(each[name] for each in metrics) for name in names])

    def fetch_state(self, name):
        from geltrun.model.node import NodeId
        from geltrun.node.transport import OBSERVER, Connector
        from geltrun.protocols.rpc.clients import RouterClient
        from geltrun.storage.run_directory import RunDirectory

        async def fetch():
            connector = Connector.from_directory(RunDirectory(self.directory), OBSERVER)
            async with connector.open_channel(NodeId.from_name(name)) as channel:
                return await RouterClient(channel).get_state()

        return asyncio.run(fetch())


class BgpPeer:
    """A passive iBGP speaker that decodes SR Policy UPDATEs itself.

    ``routes`` maps (distinguisher, color, endpoint) to the decoded attributes.
    """

    def __init__(self, workspace):
        self.port, self.routes, self.update_count = workspace.allocate_port(), {}, 0
        self.is_established = False
        self._listener = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self._accept_sessions, daemon=True).start()

    def _accept_sessions(self):
        while True:
            connection, _ = self._listener.accept()
            try:
                with connection:
                    self._run_session(connection)
            except OSError:
                pass
            self.routes, self.is_established = {}, False

    def _run_session(self, connection):
        def send_message(kind, body=b""):
            connection.sendall(b"\xff" * 16 + struct.pack("!HB", 19 + len(body), kind) + body)

        capabilities = bytes([1, 4, 0, 1, 0, 73, 65, 4]) + struct.pack("!I", 65000)
        options = bytes([2, len(capabilities)]) + capabilities
        send_message(
            1, struct.pack("!BHH4sB", 4, 65000, 90, bytes([10, 255, 9, 9]), len(options)) + options
        )
        stream = connection.makefile("rb")
        while len(header := stream.read(19)) == 19:
            length, kind = struct.unpack("!HB", header[16:])
            body = stream.read(length - 19)
            if kind == 1:
                send_message(4)
            elif kind == 4:
                self.is_established = True
                send_message(4)
            elif kind == 2:
                self._apply_update(body)

    def _apply_update(self, body):
        content, attributes = body[4 + int.from_bytes(body[:2]) :], {}
        while content:
            start = 4 if content[0] & 0x10 else 3
            end = start + int.from_bytes(content[2:start])
            attributes[content[1]], content = content[start:end], content[end:]
        routes = dict(self.routes)
        for key in _decode_nlris(attributes.get(15, b"")[3:]):
            routes.pop(key, None)
        if reach := attributes.get(14):
            route = {
                "local_pref": int.from_bytes(attributes[5]),
                "paths": [],
                "binding_sid": None,
                "route_target": socket.inet_ntoa(attributes[16][2:6]),
            }
            for kind, value in _decode_tlvs(attributes[23][4:]):
                if kind == 12:
                    route["preference"] = int.from_bytes(value[2:])
                elif kind == 13:
                    route["binding_sid"] = int.from_bytes(value[2:]) >> 12
                elif kind == 128:
                    parts = [
                        (part, int.from_bytes(data[2:])) for part, data in _decode_tlvs(value[1:])
                    ]
                    labels = tuple(word >> 12 for part, word in parts if part == 1)
                    route["paths"].append((dict(parts).get(9), labels))
            routes.update(dict.fromkeys(_decode_nlris(reach[5 + reach[3] :]), route))
        self.routes, self.update_count = routes, self.update_count + 1


def _decode_nlris(content):
    return [(a, b, socket.inet_ntoa(c)) for _, a, b, c in struct.iter_unpack("!BII4s", content)]


def _decode_tlvs(content):
    while content:
        start = 3 if content[0] >= 128 else 2
        end = start + int.from_bytes(content[1:start])
        yield content[0], content[start:end]
        content = content[end:]


class Gobgp:
    """A gobgpd with one iBGP session, to its own ``BgpPeer``."""

    def __init__(self, workspace, index=1):
        self.workspace, self.name = workspace, f"gobgpd-{index}"
        self.peer, self.api_port = BgpPeer(workspace), workspace.allocate_port()
        (workspace.root / f"{self.name}.toml").write_text(f"""
[global.config]
as = 65000
router-id = "10.255.0.{index}"
port = -1
[[neighbors]]
config = {{ neighbor-address = "127.0.0.1", peer-as = 65000 }}
transport = {{ config = {{ remote-port = {self.peer.port} }} }}
timers = {{ config = {{ connect-retry = 1 }} }}
afi-safis = [{{ config = {{ afi-safi-name = "ipv4-srpolicy" }} }}]
""")
        self.start()

    def start(self):
        self.process = self.workspace.start_process(
            self.name,
            [
                "gobgpd",
                "--config-file",
                f"{self.name}.toml",
                "--pprof-disable",
                "--api-hosts",
                f"127.0.0.1:{self.api_port}",
            ],
        )
