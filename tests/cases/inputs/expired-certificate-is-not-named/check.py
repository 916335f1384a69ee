import re
import socket
import subprocess
import sys
import tempfile
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

NODES = "controller-0", "replayer-0", "router-0", "router-1", "router-2"


def run_geltrun(*arguments):
    result = subprocess.run(["geltrun", *map(str, arguments)], capture_output=True, text=True)
    return result.stdout + result.stderr


def write_inventory(path):
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in NODES]
    rows = [
        f"{n},127.0.0.1,{s.getsockname()[1]},nodes/{n}"
        for n, s in zip(NODES, listeners, strict=True)
    ]
    path.write_text("\n".join(["node,host,port,data_directory", *rows]))
    for listener in listeners:
        listener.close()


def expire_certificate(path, key_path):
    old = x509.load_pem_x509_certificate(path.read_bytes())
    validity = old.not_valid_before_utc, datetime.now(UTC) - timedelta(minutes=5)
    builder = x509.CertificateBuilder(
        old.issuer,
        old.subject,
        old.public_key(),
        old.serial_number,
        *validity,
        list(old.extensions),
    )
    key = serialization.load_pem_private_key(key_path.read_bytes(), None)
    path.write_bytes(builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))


with tempfile.TemporaryDirectory() as directory:
    scenario, deployment, inventory, cluster, authority = (
        Path(directory, name)
        for name in ("scenario", "deployment", "inventory.csv", "cluster", "authority")
    )
    write_inventory(inventory)
    run_geltrun("import", "links.csv", scenario, "--traffic", "traffic.csv", "--slices", 1)
    run_geltrun("provision", scenario, deployment)
    run_geltrun(
        "configure",
        scenario,
        "--deployment",
        deployment,
        "--inventory",
        inventory,
        "--output",
        cluster,
    )
    run_geltrun("certify", cluster, authority)
    process = subprocess.Popen(
        ["geltrun", "start", cluster, "--host", "127.0.0.1"], stdout=subprocess.DEVNULL
    )
    try:
        deadline_s = time.monotonic() + 60
        while not re.search(r"unreachable nodes +none", run_geltrun("status", cluster)):
            if time.monotonic() > deadline_s:
                print("setup failed: expected five reachable nodes")
                sys.exit(2)
            time.sleep(1)
        for name in "operator", "observer":
            expire_certificate(
                cluster / "certificates" / f"{name}.pem", authority / "authority.key"
            )
        output = run_geltrun("status", cluster)
    finally:
        process.terminate()
        process.wait()
print(output)
sys.exit("certificate" not in output.lower())
