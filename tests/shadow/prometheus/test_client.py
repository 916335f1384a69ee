"""The options of a query, against an HTTP server on loopback."""

import argparse
import asyncio
import itertools
import json
import math
import ssl
import subprocess
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread

import pytest

from geltrun.cli import shadow_command
from geltrun.cli.prometheus_options import build_traffic_source
from geltrun.model.classes import TrafficClass
from geltrun.model.errors import InputError, RunError
from tests.programs import require_program
from tests.triangle_network import write_triangle

VALUES = [[time_s, str(5e9 * time_s)] for time_s in range(1, 6)]  # 40 Gbps


@contextmanager
def serve_response(values=VALUES, status=200, tls_context=None, **fields):
    """Yield the server's URL, and the list of its requests' headers.

    ``status`` may list the first responses' statuses, after which it is 200.
    """
    series = {"metric": {"source": "A", "target": "B", "color": "50"}, "values": values}
    body, requests = {"data": {"resultType": "matrix", "result": [series]}} | fields, []
    statuses = iter(status) if isinstance(status, list) else itertools.repeat(status)

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            requests.append(self.headers)
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(next(statuses, 200))
            self.send_header("Location", "/other")
            self.send_header("Content-Length", str(len(json.dumps(body))))
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield f"{'https' if tls_context else 'http'}://127.0.0.1:{server.server_port}", requests
        server.shutdown()


@pytest.fixture
def measure_traffic(tmp_path):
    def measure_with_options(url, *options):
        parser = argparse.ArgumentParser()
        shadow_command.add_arguments(parser)
        arguments = parser.parse_args(["links.csv", "--prometheus", url, "--query", "m", *options])
        source = build_traffic_source(arguments, write_triangle(tmp_path), None, 300)
        return asyncio.run(source.measure_traffic())

    return measure_with_options


def test_headers_are_sent_and_follow_no_redirect(measure_traffic, tmp_path):
    (tmp_path / "token").write_text("Bearer abc\n")
    options = "--authorization-file", str(tmp_path / "token"), "--header", "X-Scope-OrgID: a|b"
    with serve_response(status=307) as (url, requests), pytest.raises(RunError, match="status 307"):
        measure_traffic(url, *options)
    [headers] = requests
    assert (headers["Authorization"], headers["X-Scope-OrgID"]) == ("Bearer abc", "a|b")


@pytest.mark.parametrize("header", ["secret", "A: secret\r\nB: c", "authorization: Bearer secret"])
def test_a_bad_header_is_refused_and_not_printed(measure_traffic, header, capsys):
    with serve_response() as (url, _), pytest.raises(SystemExit):
        measure_traffic(url, "--header", header)
    error = capsys.readouterr().err
    assert "NAME: VALUE" in error and "secret" not in error


def test_a_private_authority_is_trusted_only_if_it_is_named(measure_traffic, tmp_path):
    certificate, key = str(tmp_path / "certificate.pem"), str(tmp_path / "key.pem")
    options = "req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    command = [require_program("openssl"), *options.split(), "-out", certificate, "-keyout", key]
    subprocess.run(command, check=True)
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls_context.load_cert_chain(certificate, key)
    with serve_response(tls_context=tls_context) as (url, _):
        assert measure_traffic(url, "--ca-file", certificate).rate_gbps[0, 1] == pytest.approx(40)
        with pytest.raises(RunError, match="CERTIFICATE_VERIFY_FAILED"):
            measure_traffic(url)
        with pytest.raises(InputError, match="cannot load --ca-file"):
            measure_traffic(url, "--ca-file", key)


@pytest.mark.parametrize("fields", [{"warnings": ["remote_read: refused"]}, {"isPartial": True}])
def test_a_partial_result_is_reported(measure_traffic, fields):
    with serve_response(**fields) as (url, _):
        assert "the result is partial" in measure_traffic(url).warnings[0]


@pytest.mark.parametrize("text", ["+Inf", "-Inf", "NaN"])
def test_a_sample_that_is_not_finite_is_skipped(measure_traffic, text):
    with serve_response([*VALUES[:2], [3, text], *VALUES[3:]]) as (url, _):
        assert measure_traffic(url).rate_gbps[0, 1] == pytest.approx(40)


def test_a_default_color_is_a_class_label(measure_traffic):
    with serve_response() as (url, _):
        rate_gbps = measure_traffic(url, "--class-label", "color").rate_gbps
    assert rate_gbps[0, TrafficClass.BULK, 1] == pytest.approx(40)
    assert math.isnan(rate_gbps[0, TrafficClass.DEFAULT, 1])


@pytest.mark.parametrize("statuses", [[503], [429, 502], [200, 200, 500]])
def test_a_transient_error_of_any_query_is_retried(measure_traffic, monkeypatch, statuses):
    monkeypatch.setattr("geltrun.shadow.prometheus.client.RETRY_DELAYS_S", (0, 0))
    with serve_response(status=statuses) as (url, _):
        assert measure_traffic(url).rate_gbps[0, 1] == pytest.approx(40)


@pytest.mark.parametrize(("status", "request_count"), [(503, 3), (401, 1), (422, 1)])
def test_a_lasting_error_names_its_status(measure_traffic, monkeypatch, status, request_count):
    monkeypatch.setattr("geltrun.shadow.prometheus.client.RETRY_DELAYS_S", (0, 0))
    with (
        serve_response(status=status) as (url, requests),
        pytest.raises(RunError, match=str(status)),
    ):
        measure_traffic(url)
    assert len(requests) == request_count


@pytest.mark.parametrize("options", [["--sum-label", "zone"], ["--class-label", "zone"]])
def test_a_label_cannot_both_add_up_and_name_replicas(measure_traffic, options):
    with serve_response() as (url, _), pytest.raises(InputError, match="--replica-label zone"):
        measure_traffic(url, "--replica-label", "zone", *options)


def test_a_cache_period_beyond_the_window_is_refused(measure_traffic):
    with serve_response() as (url, _), pytest.raises(InputError, match="40 times --poll-seconds"):
        measure_traffic(url, "--poll-seconds", "5", "--counter-cache-seconds", "300")
