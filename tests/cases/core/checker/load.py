"""Run a small irregular network under long-lasting faults, and record every router's replies."""

import argparse
import pickle
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import grpc
import numpy as np

from geltrun.model.messages import Fence
from geltrun.model.plan import Allowance, Plan, Routing
from harness.faults import FaultLibrary, fail_store_writes
from harness.ring_cluster import build_cluster
from harness.scenario_files import format_link_failure
from harness.workspace import Workspace, run_program

CYCLE_S = 20
FIRST_FAULT_CYCLE, FAULT_CYCLES, EPISODE_CYCLES = 1, 2, 3
ACTIONS = "kill,pause,wipe,restart,stall,fill,fail,power,clock,leader,controllers,plans,none"

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("record_path", type=Path)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--episodes", type=int, default=6)
parser.add_argument("--actions", default=ACTIONS)
parser.add_argument("--regular-links", action="store_true", help="none is retired or one-way")
options = parser.parse_args()
rng = random.Random(options.seed)
record_file, record_lock = options.record_path.open("wb"), threading.Lock()


def write_record(kind, **fields):
    with record_lock:
        pickle.dump({"kind": kind, "time_s": time.time(), **fields}, record_file)
        record_file.flush()


def generate_links(site_count):
    bundles = {(rng.randrange(site), site) for site in range(1, site_count)}
    while len(bundles) < site_count + 2:
        bundles.add(tuple(sorted(rng.sample(range(site_count), 2))))
    links = []
    for bundle in sorted(bundles):
        links += [(*bundle, *[rng.choice([100, 200])] * 2) for _ in range(rng.randint(1, 2))]
    for capacities in () if options.regular_links else ((0, 0), (0, 0), (100, 0)):
        links.append((*rng.sample(range(site_count), 2), *capacities))
    return links


def generate_events(links):
    for episode in range(options.episodes):
        link, scope = rng.choice(links), rng.choice(["none", "member", "bundle", "site"])
        start_cycle = FIRST_FAULT_CYCLE + episode * EPISODE_CYCLES
        for index, each in enumerate(links):
            matches = {"member": each is link, "bundle": each[:2] == link[:2]}
            if each[2] and (matches | {"site": link[0] in each[:2]}).get(scope):
                yield format_link_failure(index, start_cycle, start_cycle + FAULT_CYCLES)
                link_failures.append((index, start_cycle, start_cycle + FAULT_CYCLES))


def send_faulty_plan(site):
    """Replace random fields of the router's plan by extreme values."""
    generator = np.random.default_rng(rng.randrange(2**32))

    def mutate_array(array, values):
        is_changed = generator.random(len(array)) < rng.choice([0, 0.3, 1])
        return np.where(is_changed, generator.choice(values, len(array)), array).astype(array.dtype)

    if not (state := cluster.get_state(site)):
        return
    status, index = state.status, int(cluster.network.site_slice[site])
    fields = status.deployment_id, index, site, status.election_id
    generation = status.find_generation(index)
    fence = Fence(*fields, generation=generation if generation.generation_id else None)
    if not (routing := routings.get(site) or cluster.send_request(fence).routing):
        return
    routings[site], policies, allowance = routing, routing.policies, routing.allowance
    policies = replace(
        policies,
        weight=mutate_array(policies.weight, rng.sample([0, 0, 1, 2**31, 2**32 - 1], 2)),
        rate_limit_gbps=mutate_array(policies.rate_limit_gbps, [0, 5e-324, 1e-30, 1e9, 1.7e308]),
    )
    fraction = mutate_array(allowance.fraction, rng.sample([0, -0.0, 5e-324, 1e-310, 1e-14], 2))
    cycle = rng.choice([int(cluster.get_cycle()), 0, -1, 2**31 - 1])
    lease = cycle, rng.choice([status.safe_at_s, -1e308, 0.0]), status.safe_at_s
    routing = Routing(policies, Allowance(allowance.arc, fraction))
    plan = Plan(*fields, status.version + 1, *lease, status.boot_nonce, routing)
    reply = cluster.send_request(plan)
    write_record("plan", site=site, version=plan.version, refusal=reply.refusal)


def run_fault(action, router, end_cycle):
    index = int(cluster.network.site_slice[int(router.split("-")[1])])
    controllers = [node for node in cluster.nodes if node.startswith(f"controller-{index}")]
    nodes = controllers if action in ("controllers", "plans") else [router]
    if action == "leader":
        states = {node: cluster.get_controller_state(node) for node in controllers}
        nodes = [node for node, state in states.items() if state and not state.is_standby]
    elif action == "clock":
        nodes = [rng.choice([router, router, controllers[0], f"replayer-{index}"])]
    if action == "none" or not busy_nodes.isdisjoint(nodes):
        return
    busy_nodes.update(nodes)
    disk, offset_s = cluster.root / f"disk-{router}", rng.choice([0.9, 5, 3e8, -0.9, -5, -1.7e9])
    write_record("start", action=action, nodes=nodes, offset_s=offset_s * (action == "clock"))
    if action == "clock":
        cluster.faults.set_faults(nodes[0], offset_s)
    elif action == "power":  # The file system stops without writing its cache.
        run_program("xfs_io", "-x", "-c", "shutdown", disk)
    if action == "pause":
        cluster.signal_node(router, signal.SIGSTOP)
    elif action == "stall":
        run_program("fsfreeze", "--freeze", disk)
    elif action == "fill":
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k"], capture_output=True)
    elif action == "fail":
        fail_store_writes(disk)
    else:
        for node in nodes:
            cluster.kill_node(node)
    if action == "power":
        run_program("umount", disk)
        # Another mount namespace can keep the stopped file system, so the image gets a new inode.
        image_path = cluster.root / f"{router}.img"
        shutil.copyfile(image_path, image_path.with_suffix(".copy")).replace(image_path)
        run_program("mount", "-o", "loop", image_path, disk)
    elif action == "wipe":
        shutil.rmtree(cluster.get_data_directory(router))
    if action in ("restart", "clock", "power"):
        cluster.start_node(nodes[0])
    while action == "plans" and cluster.get_cycle() < end_cycle:
        with suppress(grpc.aio.AioRpcError):
            send_faulty_plan(rng.choice(cluster.network.find_slice_routers(index)))
        time.sleep(0.1)
    cluster.sleep_until_cycle(end_cycle)
    if action == "pause":
        cluster.signal_node(router, signal.SIGCONT)
    elif action == "stall":
        run_program("fsfreeze", "--unfreeze", disk)
    elif action in ("fill", "fail"):
        run_program("chattr", "-i", cluster.get_data_directory(router))
        (disk / "filler").unlink()
    elif action == "clock":
        cluster.faults.set_faults(nodes[0], 0)
    for node in set(nodes) - cluster.processes.keys():
        cluster.start_node(node)
    write_record("end", action=action, nodes=nodes)
    busy_nodes.difference_update(nodes)


def poll_routers():
    while not is_finished.wait(0.25):
        exited_nodes = [n for n, each in list(cluster.processes.items()) if each.poll() is not None]
        sent_at_s, states = time.time(), cluster.get_states(0.25)
        write_record("poll", sent_at_s=sent_at_s, states=states, exited_nodes=exited_nodes)


site_count, link_failures, busy_nodes, routings = rng.randint(5, 7), [], set(), {}
links, is_finished = generate_links(site_count), threading.Event()
classes = rng.choice([[()], [("interactive",), ("default",), ("bulk",)]])
sites = range(site_count)
pairs = [(a, b, *each) for a in sites for b in sites if a != b for each in classes]
history_gbps = {pair: rng.uniform(20, 70) / len(classes) for pair in pairs}
site_factors = [rng.choice([0.3, 1, 1.6]) for _ in sites]
traffic_gbps = {pair: gbps * site_factors[pair[0]] for pair, gbps in history_gbps.items()}
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
with (
    Workspace() as workspace,
    build_cluster(
        workspace,
        links,
        history_gbps,
        traffic_gbps,
        cycle_s=CYCLE_S,
        standbys=["controller-0-1"],
        slice_count=rng.randint(2, 3),
        events="".join(generate_events(links)),
        start_delay_s=25,
    ) as cluster,
):
    cluster.faults = FaultLibrary(cluster.root, cluster.nodes)
    mounted_routers = rng.sample(cluster.routers, 2)
    for router in mounted_routers:
        run_program("sync", "--file-system", cluster.mount_disk(router))
    cluster.start_cluster()
    write_record(
        "setup",
        links=links,
        network=cluster.network,
        settings=cluster.settings,
        traffic_gbps=traffic_gbps,
        link_failures=link_failures,
        nodes=cluster.nodes,
    )
    (poller := threading.Thread(target=poll_routers, daemon=True)).start()
    for episode in range(options.episodes):
        start_cycle, threads = FIRST_FAULT_CYCLE + episode * EPISODE_CYCLES, []
        cluster.sleep_until_cycle(start_cycle - 0.15)
        for action in rng.choices(options.actions.split(","), k=2):
            time.sleep(rng.uniform(0, 4))
            is_disk_fault = action in ("stall", "fill", "fail", "power")
            router = rng.choice(mounted_routers if is_disk_fault else cluster.routers)
            arguments = action, router, start_cycle + FAULT_CYCLES + rng.uniform(-0.2, 0)
            threads.append(threading.Thread(target=run_fault, args=arguments, daemon=True))
            threads[-1].start()
        for thread in threads:
            thread.join()
    time.sleep(CYCLE_S)
    is_finished.set()
    poller.join()
    write_record("logs", logs={node: cluster.read_output(node) for node in cluster.nodes})
