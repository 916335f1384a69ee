"""Run a cluster under random faults, commands and read clients, and write `record.pickle`."""

import argparse
import asyncio
import json
import pickle
import random
import signal
import ssl
import sys
import time
import urllib.request
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.router.shares.view import sort_relay_candidates
from harness.faults import FaultLibrary
from harness.generated_cluster import GeneratedCluster, write_workload
from harness.workspace import Workspace

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("output_directory", type=Path)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--sites", type=int, default=20)
parser.add_argument("--cycle-s", type=float, default=30)
parser.add_argument(
    "--compressed", action="store_true", help="a 300 s scenario cycle in --cycle-s of wall time"
)
parser.add_argument("--duration-s", type=float, default=600)
parser.add_argument("--tls", action="store_true")
parser.add_argument("--gnmi-reads", action="store_true")
parser.add_argument("--controllers", type=int, default=2, help="instances per slice")
parser.add_argument(
    "--max-faults", type=int, default=2, help="concurrent faults per episode; 0 for none"
)
parser.add_argument("--quiet-s", type=float, default=18, help="time between fault episodes")
parser.add_argument(
    "--roles",
    default="router,router,relay,relay,controller,controller,replayer,bundle,region,loans,slice,links,management",
)
parser.add_argument(
    "--commands", default="link,link,site,site,freeze,freeze,shares,circuit,migrate"
)
parser.add_argument(
    "--outage",
    type=float,
    nargs=2,
    metavar=("START_S", "END_S"),
    help="of all controllers of slice 3",
)
parser.add_argument(
    "--frozen", type=int, nargs="*", default=[], help="slices that stay frozen from 8 s on"
)
parser.add_argument("--latency", action="store_true", help="delay packets by the links' latency")
parser.add_argument(
    "--retained-log-mib", help="rotate the logs from cycle 5 on, and keep this much"
)
parser.add_argument("--packet-loss", type=float, default=0.0, help="probability, with --latency")
options = parser.parse_args()
rng = random.Random(options.seed)
directory = options.output_directory.resolve()
directory.mkdir(parents=True)
workspace = Workspace(directory)
record_file = (directory / "record.pickle").open("wb")
busy_nodes, backups, leaders = set(), {}, {}


def record(kind, **fields):
    pickle.dump({"kind": kind, "time_s": time.time(), **fields}, record_file)
    record_file.flush()
    if kind in ("fault_start", "fault_end", "command", "exit", "clock_step"):
        print(f"{time.time() - cluster.epoch_s:7.1f}", kind, str(fields)[:500], flush=True)


def has_time_left(margin_s=0.0):
    return time.time() < cluster.epoch_s + options.duration_s - margin_s


def build_link_faults(network):
    from geltrun.model.scenario import Fault, FaultKind

    scenario_cycle_s = 300 if options.compressed else options.cycle_s
    for start_s in range(100, int(options.duration_s) - 150, 230):
        cycle = int(start_s // options.cycle_s)
        yield Fault(
            FaultKind.LINK_DOWN,
            rng.randrange(network.topology.link_count),
            cycle,
            cycle + max(1, int(60 // options.cycle_s)),
            offset_s=round(rng.uniform(0.1, 0.9) * scenario_cycle_s),
        )


async def call_method(kind, node, method, request, timeout_s=2.0):
    import grpc

    sent_at_s = time.time()
    try:
        reply = await method(request, timeout=timeout_s)
    except grpc.aio.AioRpcError as error:
        record(
            "rpc_error",
            method=kind,
            node=node,
            sent_at_s=sent_at_s,
            code=error.code().name,
            detail=str(error.details())[:200],
        )
        return None
    record(kind, node=node, sent_at_s=sent_at_s, reply=zlib.compress(reply.SerializeToString(), 1))
    return reply


def scrape_metrics(node):
    context = None
    if options.tls:
        certificates = cluster.directory / "certificates"
        context = ssl.create_default_context(cafile=certificates / "authority.pem")
        context.check_hostname = False
        context.load_cert_chain(certificates / "observer.pem", certificates / "observer.key")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}),
        urllib.request.HTTPSHandler(context=context or ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)),
    )
    url = f"http{'s' * options.tls}://{cluster.hosts[node]}:{cluster.metrics_ports[node]}/metrics"
    return opener.open(url, timeout=1).read()


async def poll_node(node):
    from pygnmi.spec.v080 import gnmi_pb2, gnmi_pb2_grpc

    from geltrun.protocols.rpc.generated import (
        control_pb2,
        control_pb2_grpc,
        operations_pb2,
        operations_pb2_grpc,
    )

    paths = [
        gnmi_pb2.Path(elem=[gnmi_pb2.PathElem(name=name)]) for name in ("geltrun", "interfaces")
    ]
    phase = cluster.nodes.index(node)
    async with cluster.open_channel(node) as channel:
        router, operations = (
            control_pb2_grpc.RouterStub(channel),
            operations_pb2_grpc.RouterOperationsStub(channel),
        )
        controller, gnmi = (
            operations_pb2_grpc.ControllerOperationsStub(channel),
            gnmi_pb2_grpc.gNMIStub(channel),
        )
        while has_time_left():
            await asyncio.sleep(1 - time.time() % 1)
            is_sampled = (int(time.time()) + phase) % 16 == 0
            if node.startswith("router"):
                if not await call_method(
                    "state", node, router.GetState, control_pb2.GetStateRequest()
                ):
                    continue
                await asyncio.sleep(0.2)
                await call_method(
                    "operational",
                    node,
                    operations.GetOperationalState,
                    operations_pb2.GetOperationalStateRequest(),
                )
                if is_sampled:
                    await call_method(
                        "gnmi",
                        node,
                        gnmi.Get,
                        gnmi_pb2.GetRequest(path=paths, encoding=gnmi_pb2.PROTO),
                    )
            elif node.startswith("controller"):
                reply = await call_method(
                    "controller", node, controller.GetFreeze, operations_pb2.GetFreezeRequest(), 0.9
                )
                if reply and not reply.is_standby:
                    leaders[int(node.split("-")[1])] = node
            if is_sampled:
                sent_at_s = time.time()
                try:
                    text = await asyncio.to_thread(scrape_metrics, node)
                    record("metrics", node=node, sent_at_s=sent_at_s, reply=zlib.compress(text, 1))
                except Exception as error:  # noqa: BLE001 (any failure is reported)
                    record(
                        "rpc_error",
                        method="metrics",
                        node=node,
                        sent_at_s=sent_at_s,
                        code="HTTP",
                        detail=repr(error),
                    )


async def run_command(*arguments, kind="command"):
    sent_at_s = time.time()
    result = await asyncio.to_thread(cluster.run_command, *arguments, timeout_s=900)
    errors = "\n".join(
        line for line in result.stderr.splitlines() if line.strip() and "Computing" not in line
    )
    record(
        kind,
        arguments=list(map(str, arguments)),
        status=result.returncode,
        duration_s=round(time.time() - sent_at_s, 1),
        stderr=errors,
        stdout=result.stdout,
        sent_at_s=sent_at_s,
    )
    return result.returncode


async def repeat_command(*arguments):
    """Repeat a command after exit status 3 (`migrate` also after 2), and return the last one."""
    for _ in range(6):
        status = await run_command(*arguments)
        if (status != 3 and (status, arguments[0]) != (2, "migrate")) or not has_time_left(30):
            break
        await asyncio.sleep(2)
    return status


async def read_status():
    names = topology.site_names
    while has_time_left(8):
        await run_command("status", "cluster", "--json", kind="read")
        await asyncio.sleep(6)
        subject = rng.choice(
            [
                ("router", rng.choice(names)),
                ("demand", *rng.sample(names, 2)),
                ("link", *topology.get_link_routers(rng.randrange(topology.link_count))),
            ]
        )
        if has_time_left(8):
            await run_command("show", "cluster", *subject, "--json", kind="read")
            await asyncio.sleep(6)


async def run_operator(subjects, seed):
    rng, added_count, migration_count = random.Random(seed), 0, 0
    await asyncio.sleep(rng.uniform(10, 25))
    while subjects and has_time_left(110):
        subject, hold_s = rng.choice(subjects), rng.uniform(10, 35)
        if subject in ("link", "site"):
            target = (
                ["--link", rng.randrange(topology.link_count)]
                if subject == "link"
                else ["--site", rng.choice(topology.site_names)]
            )
            if rng.random() < 0.2:
                await run_command("drain", "cluster", *target, "--dry-run")
            if (
                await repeat_command(
                    "drain", "cluster", *target, *["--force"] * (rng.random() < 0.4)
                )
                != 2
            ):
                await asyncio.sleep(hold_s)
            await repeat_command("undrain", "cluster", *target)
        elif subject == "freeze":
            index = rng.randrange(4)
            await repeat_command("freeze", "cluster", "--slice", index)
            await asyncio.sleep(hold_s)
            await repeat_command("unfreeze", "cluster", "--slice", index)
        elif subject == "shares":
            await repeat_command("shares", "cluster", "static")
            await asyncio.sleep(hold_s / 2)
            await repeat_command("shares", "cluster", "dynamic")
        elif subject == "circuit":
            link, action = (
                rng.randrange(topology.link_count),
                rng.choice(["add", "resize", "retire"]),
            )
            capacity_gbps = topology.link_capacity_gbps[link]
            if action == "add":
                added_count += 1
                await repeat_command(
                    "circuit",
                    "add",
                    "cluster",
                    f"NEW-{added_count}",
                    *rng.sample(topology.site_names, 2),
                    "--capacity-gbps",
                    400,
                    "--latency-ms",
                    30,
                    "--timeout",
                    60,
                )
            else:
                change = ["--capacity-gbps", capacity_gbps / 2] if action == "resize" else []
                await repeat_command("circuit", action, "cluster", link, *change, "--timeout", 60)
                await asyncio.sleep(hold_s)
                if has_time_left(80):
                    await repeat_command(
                        "circuit",
                        "resize",
                        "cluster",
                        link,
                        "--capacity-gbps",
                        capacity_gbps,
                        "--timeout",
                        60,
                    )
            await asyncio.sleep(40)
        elif subject == "migrate":
            migration_count += 1
            target = f"target-{migration_count}"
            await run_command(
                "provision",
                "scenario-2" if migration_count % 2 else "scenario",
                target,
                "--from",
                "cluster",
                "--workers",
                1,
                "--training-samples",
                20,
            )
            for step in (
                ["prepare"],
                ["commit", "--slice", rng.randrange(4)],
                ["commit"],
                ["finish"],
            ):
                await repeat_command(
                    "migrate", step[0], "cluster", "--to", target, "--timeout", 60, *step[1:]
                )
                await asyncio.sleep(rng.uniform(1, 8))
            await run_command("migrate", "status", "cluster")
            await asyncio.sleep(40)
        await asyncio.sleep(rng.uniform(8, 25))


async def inject_fault(role, duration_s, killed_node=None):
    index = rng.randrange(4)
    sites = [
        int(site) for site in sort_relay_candidates(network) if network.site_slice[site] == index
    ]
    slice_routers = [f"router-{site}" for site in sites]
    action = rng.choice(
        ["kill", "kill", "kill", "pause", "pause", "cut", "cut_inbound", "cut_outbound"]
    )
    disk, pairs = rng.choice(["intact", "intact", "old", "empty"]), []
    if role == "clock":
        node = rng.choice(
            [*slice_routers, slice_routers[0], leaders.get(index, f"controller-{index}")]
        )
        offset_s = rng.choice([0.4, 0.9, 1.5, 2.1, 5, 60, 3600]) * rng.choice([-1, 1])
        record("clock_step", node=node, offset_s=offset_s)
        cluster.faults.set_faults(node, offset_s)
        if rng.random() < 0.4:
            await inject_fault(node.split("-")[0], 1.5, node)
        await asyncio.sleep(duration_s + 4)
        record("clock_step", node=node, offset_s=0)
        cluster.faults.set_faults(node, 0)
        return
    if role == "bundle":
        arc = rng.randrange(topology.arc_count)
        nodes = [f"router-{topology.arc_tail[arc]}", f"router-{topology.arc_head[arc]}"]
        action, pairs = "bundle_cut", [tuple(nodes), tuple(nodes[::-1])][: rng.choice([1, 2])]
    elif role == "loans":
        relays = {
            network.site_slice[site]: int(site) for site in sort_relay_candidates(network)[::-1]
        }
        neighbours = topology.arc_head[topology.find_outgoing_arcs(sites[0])]
        peers = sorted({*sites, *relays.values()} - {sites[0], *neighbours})
        if not peers:
            return
        nodes = [f"router-{sites[0]}", f"router-{rng.choice(peers)}"]
        action, pairs, duration_s = (
            "loan_cut",
            [tuple(rng.sample(nodes, 2))],
            rng.choice([15, 45, 70]),
        )
    elif role in ("links", "management"):
        nodes = [rng.choice(slice_routers)]
        others = (
            [*cluster.controllers, "operator"]
            if role == "management"
            else [each for each in cluster.routers if each != nodes[0]]
        )
        action, pairs = f"{role}_cut", [(other, nodes[0]) for other in others]
    elif role == "slice":
        await asyncio.gather(
            *(
                inject_fault("router", duration_s + rng.uniform(0, 3), node)
                for node in slice_routers[:4]
            )
        )
        return
    elif role == "region":
        site = rng.randrange(topology.site_count)
        nodes = [
            f"router-{each}"
            for each in [site, *topology.arc_head[topology.find_outgoing_arcs(site)][:2]]
        ]
        nodes.append(
            rng.choice(
                [
                    each
                    for each in cluster.controllers
                    if each.split("-")[1] == str(network.site_slice[site])
                ]
            )
        )
        others = [
            each
            for each in [*cluster.routers, *cluster.controllers, "operator"]
            if each not in nodes
        ]
        action, pairs = (
            "region_cut",
            [pair for node in nodes for other in others for pair in ((node, other), (other, node))],
        )
    else:
        node = {
            "router": rng.choice(slice_routers),
            "relay": slice_routers[0],
            "replayer": f"replayer-{index}",
            "controller": leaders.get(index, f"controller-{index}"),
        }[role]
        node, action = (killed_node, "kill") if killed_node else (node, action)
        nodes = [node]
        pairs = {
            "cut": [(node, None), (None, node)],
            "cut_inbound": [(None, node)],
            "cut_outbound": [(node, None)],
        }.get(action, [])
        if role == "controller" and rng.random() < 0.2:
            action, pairs = (
                "partial_cut",
                [(node, each) for each in rng.sample(slice_routers, rng.randint(1, len(sites)))],
            )
    if busy_nodes & set(nodes):
        return
    busy_nodes.update(nodes)
    node = nodes[0]
    disk = "" if action != "kill" else "intact" if disk == "old" and node not in backups else disk
    is_port_only = len(pairs) == 1 and rng.random() < 0.6
    fields = {
        "action": action,
        "role": role,
        "nodes": nodes,
        "disk": disk,
        "identifier": time.time(),
        "pairs": pairs if len(pairs) < 9 else [],
        "is_port_only": is_port_only,
    }
    record("fault_start", **fields)
    if action == "kill":
        await asyncio.to_thread(cluster.kill_node, node)
        await asyncio.sleep(duration_s)
        if disk != "intact":
            await asyncio.to_thread(
                cluster.replace_disk, node, backups[node] if disk == "old" else None
            )
        cluster.start_node(node)
    elif action == "pause":
        cluster.signal_node(node, signal.SIGSTOP)
        await asyncio.sleep(duration_s)
        cluster.signal_node(node, signal.SIGCONT)
    else:
        await asyncio.to_thread(cluster.set_blackholes, pairs, True, is_port_only)
        await asyncio.sleep(duration_s)
        await asyncio.to_thread(cluster.set_blackholes, pairs, False, is_port_only)
    record("fault_end", **fields)
    busy_nodes.difference_update(nodes)


async def run_faults():
    async def delay_fault(delay_s):
        await asyncio.sleep(delay_s)
        await inject_fault(
            rng.choice(options.roles.split(",")), rng.choice([0.3, 1.5, 4, 8, 15, 25, 45])
        )

    await asyncio.sleep(15)
    while options.max_faults and has_time_left(80):
        for node in rng.sample(cluster.nodes, 2 if backups else len(cluster.nodes)):
            if node not in busy_nodes:
                backups[node] = await asyncio.to_thread(cluster.back_up_disk, node)
        await asyncio.gather(
            *(delay_fault(rng.uniform(0, 6)) for _ in range(rng.randint(1, options.max_faults)))
        )
        await asyncio.sleep(options.quiet_s * rng.choice([0.5, 1, 1, 2.5]))


async def run_outage():
    if not options.outage:
        return
    nodes = [each for each in cluster.controllers if each.split("-")[1] == "3"]
    await asyncio.sleep(options.outage[0])
    while busy_nodes & set(nodes):
        await asyncio.sleep(0.2)
    busy_nodes.update(nodes)
    fields = {
        "action": "kill",
        "role": "outage",
        "nodes": nodes,
        "disk": "intact",
        "identifier": time.time(),
        "pairs": [],
    }
    record("fault_start", **fields)
    for node in nodes:
        cluster.kill_node(node)
    await asyncio.sleep(options.outage[1] - options.outage[0])
    for node in nodes:
        cluster.start_node(node)
    record("fault_end", **fields)
    busy_nodes.difference_update(nodes)


async def freeze_slices():
    await asyncio.sleep(8)
    for index in options.frozen:
        await repeat_command("freeze", "cluster", "--slice", index)


async def supervise_nodes():
    """Record and restart a node that exits by itself."""
    while has_time_left():
        await asyncio.sleep(1)
        for node, process in list(cluster.processes.items()):
            if process.poll() is not None and cluster.processes.get(node) is process:
                record("exit", node=node, status=process.returncode)
                cluster.start_node(node)


async def run_load():
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(24))
    await asyncio.sleep(cluster.epoch_s - time.time())
    subjects = [each for each in options.commands.split(",") if each]
    migrations = [each for each in subjects if each in ("circuit", "migrate")]
    await asyncio.gather(
        *map(poll_node, cluster.nodes),
        read_status(),
        run_faults(),
        run_outage(),
        freeze_slices(),
        supervise_nodes(),
        run_operator([each for each in subjects if each not in migrations], options.seed + 100),
        run_operator(migrations, options.seed + 200),
    )


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
scenario_cycle_s = 300 if options.compressed else options.cycle_s
network = write_workload(
    workspace,
    options.seed,
    scenario_cycle_s,
    int(options.duration_s // options.cycle_s) + 2,
    options.sites,
    row_s=60 if options.cycle_s == 300 else None,
    shift_period_s=max(240, 2 * options.cycle_s) * scenario_cycle_s / options.cycle_s,
    build_faults=build_link_faults,
    has_second_deployment=True,
)
topology = network.topology
with GeneratedCluster(
    workspace, network, options.controllers, has_namespaces=True, has_tls=options.tls
) as cluster:
    arguments = ["--cycle-seconds", options.cycle_s, *["--gnmi-reads"] * options.gnmi_reads]
    if options.retained_log_mib:
        arguments += ["--cycles", 1]  # Retention applies only after the configured cycles.
        cluster.node_options = ["--retained-log-mib", options.retained_log_mib]
    cluster.configure(45, *arguments)
    record(
        "start",
        options=json.loads(json.dumps(vars(options), default=str)),
        settings=json.loads((cluster.directory / "run.json").read_text())["settings"],
    )
    if options.latency:
        cluster.enable_latency(options.packet_loss)
    if "clock" in options.roles:
        cluster.faults = FaultLibrary(cluster.root, cluster.nodes)
    cluster.start_nodes()
    asyncio.run(run_load())
    record("end")
