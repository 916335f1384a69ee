"""GoBGP, and a BGP peer that receives its routes."""

import socket
import struct
import threading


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
