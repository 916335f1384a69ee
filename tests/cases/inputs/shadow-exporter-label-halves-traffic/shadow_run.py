"""Runs `geltrun shadow` on a mock of Prometheus's query API."""

import json
import re
import subprocess
import tempfile
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs

SCRAPE_INTERVAL_S = 5
BYTES_PER_GIGABIT = 125e6


def start_server(counters):
    """counters has the extra labels of each series from A to B, and its byte count by time."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            form = parse_qs(self.rfile.read(int(self.headers["Content-Length"])).decode())
            end_s = float(form.get("time", [time.time()])[0])
            start_s = end_s - int(re.search(r"\[(\d+)ms", form["query"][0])[1]) / 1000
            first_s = int(start_s // SCRAPE_INTERVAL_S + 1) * SCRAPE_INTERVAL_S
            times_s = range(first_s, int(end_s) + 1, SCRAPE_INTERVAL_S)
            series = [
                {
                    "metric": {"source": "A", "target": "B", **labels},
                    "values": [[each, str(get_byte_count(each))] for each in times_s],
                }
                for labels, get_byte_count in counters
            ]
            data = {"resultType": "matrix", "result": series}
            body = json.dumps({"status": "success", "data": data}).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def measure_offered_gbps(counters):
    """Return the offered traffic, or 0 if the start is refused, and the command's output."""
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile("w+") as output_file:
        cluster = f"{directory}/cluster"
        command = [
            "geltrun",
            "shadow",
            "links.csv",
            "--output",
            cluster,
            "--query",
            "policy_bytes_total",
        ]
        command += [
            "--prometheus",
            start_server(counters),
            "--poll-seconds",
            str(SCRAPE_INTERVAL_S),
        ]
        process = subprocess.Popen(
            [*command, "--history-hours", "1"], stdout=output_file, stderr=output_file
        )
        offered_gbps, deadline_s = 0.0, time.monotonic() + 90
        try:
            while not offered_gbps and process.poll() is None and time.monotonic() < deadline_s:
                time.sleep(2)
                status = subprocess.run(
                    ["geltrun", "status", cluster], capture_output=True, text=True
                )
                match = re.search(r"^offered Gbps +([\d.]+)", status.stdout, re.MULTILINE)
                offered_gbps = float(match[1]) if match else 0.0
        finally:
            process.terminate()
            process.wait()
        output_file.seek(0)
        return offered_gbps, output_file.read()
