"""Two GoBGP daemons on loopback with an iBGP session: a speaker and its receiver."""

import ipaddress
import os
import socket
import subprocess
from contextlib import contextmanager, suppress

import grpc
import tomli_w

from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.node import NodeId, Role
from geltrun.protocols.bgp.announcer import FAMILY
from geltrun.protocols.rpc.generated.gobgp_pb2 import ListPathRequest
from tests.commands import wait_until
from tests.programs import require_program

parsed = grpc.protos("tests/protocols/bgp/parsed_paths.proto")


class Daemon:
    def __init__(self, config_path, router_id, api_port, listen_port, transport):
        self.api_port = api_port
        common = {"as": 65000, "router-id": router_id, "port": listen_port}
        neighbour = {
            "config": {"neighbor-address": "127.0.0.1", "peer-as": 65000},
            "transport": {"config": transport},
            "timers": {"config": {"connect-retry": 1, "idle-hold-time-after-reset": 1}},
            "afi-safis": [{"config": {"afi-safi-name": "ipv4-srpolicy"}}],
        }
        config = common | {"local-address-list": ["127.0.0.1"]}
        config_path.write_text(
            tomli_w.dumps({"global": {"config": config}, "neighbors": [neighbour]})
        )
        self._command = [require_program("gobgpd"), "--config-file", config_path]
        self._command += ["--cpus", str(min(2, len(os.sched_getaffinity(0))))]
        self._command += ["--api-hosts", f"127.0.0.1:{api_port}", "--pprof-disable"]

    def start_process(self):
        self.process = subprocess.Popen(self._command, stdout=subprocess.DEVNULL)

    def has_started(self):
        """The daemon serves its API before its BGP server, and fails the calls in between."""
        with suppress(grpc.RpcError):
            return self.count_policies() >= 0
        return False

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def count_policies(self):
        with grpc.insecure_channel(f"127.0.0.1:{self.api_port}") as channel:
            get_table = channel.unary_unary(
                "/apipb.GobgpApi/GetTable",
                parsed.GetTableRequest.SerializeToString,
                parsed.GetTableResponse.FromString,
            )
            request = parsed.GetTableRequest(family=FAMILY.SerializeToString())
            return get_table(request, timeout=60, wait_for_ready=True).num_destination

    def read_policies(self):
        """Return [(weight, labels), ...] by (route target, endpoint)."""
        return dict(map(decode_policy, self._list_paths()))

    def read_colors(self):
        return sorted(path.nlri.value.color for path in self._list_paths())

    def read_binding_sids(self):
        return [
            int.from_bytes(each.bsid.value.sid) >> 12
            for path in self._list_paths()
            for attribute in unpack_messages(path.attributes, parsed.TunnelEncapAttribute)
            for each in unpack_messages(attribute.tunnel.tlvs, parsed.TunnelEncapSubTLVSRBindingSID)
        ]

    def read_dropping_policies(self):
        """Return the (route target, endpoint) of those that ask for Drop-Upon-Invalid."""
        return {
            decode_policy(path)[0]
            for path in self._list_paths()
            for attribute in unpack_messages(path.attributes, parsed.TunnelEncapAttribute)
            for each in unpack_messages(attribute.tunnel.tlvs, parsed.TunnelEncapSubTLVSRBindingSID)
            if each.bsid.value.i_flag
        }

    def _list_paths(self):
        with grpc.insecure_channel(f"127.0.0.1:{self.api_port}") as channel:
            list_paths = channel.unary_stream(
                "/apipb.GobgpApi/ListPath",
                ListPathRequest.SerializeToString,
                parsed.Response.FromString,
            )
            responses = list_paths(ListPathRequest(family=FAMILY), timeout=60, wait_for_ready=True)
            return [response.destination.paths[0] for response in responses]


def unpack_messages(messages, message_type):
    suffix = f".{message_type.__name__}"
    return [
        message_type.FromString(each.value) for each in messages if each.type_url.endswith(suffix)
    ]


def decode_policy(path):
    [communities] = unpack_messages(path.attributes, parsed.ExtendedCommunitiesAttribute)
    [target] = unpack_messages(communities.communities, parsed.IPv4AddressSpecificExtended)
    [encapsulation] = unpack_messages(path.attributes, parsed.TunnelEncapAttribute)
    nlri, tunnel = path.nlri.value, encapsulation.tunnel
    [preference] = unpack_messages(tunnel.tlvs, parsed.TunnelEncapSubTLVSRPreference)
    assert (nlri.color, target.sub_type, tunnel.type, preference.preference) == (100, 2, 15, 200)
    segment_lists = []
    for each in unpack_messages(tunnel.tlvs, parsed.TunnelEncapSubTLVSRSegmentList):
        segments = unpack_messages(each.segments, parsed.SegmentTypeA)
        segment_lists.append((each.weight.weight, [segment.label >> 12 for segment in segments]))
    return (target.address, socket.inet_ntoa(nlri.endpoint)), segment_lists


def list_expected_policies(table_by_site):
    """Apply the documented addresses and labels, in the form of ``read_policies``."""
    expected, first_address = {}, ipaddress.ip_address("10.0.0.1")
    for site, table in table_by_site.items():
        paths = table.paths
        for path in table.weight.nonzero()[0]:
            endpoint = first_address + int(table.endpoint[paths.path_demand[path]])
            labels = 100_000 + paths.arc[paths.path_offset[path] : paths.path_offset[path + 1]]
            segment_lists = expected.setdefault((str(first_address + site), str(endpoint)), [])
            segment_lists.append((int(table.weight[path]), labels.tolist()))
    return expected


def wait_for_policies(receiver, table_by_site):
    wait_until(lambda: receiver.read_policies() == list_expected_policies(table_by_site), 60)


@contextmanager
def start_gobgp_pair(directory):
    nodes = [NodeId(Role.ROUTER, index) for index in range(3)]
    with reserve_loopback_ports(nodes) as inventory:
        first_api, second_api, bgp_port = (entry.port for entry in inventory.entries.values())
        active, passive = {"remote-port": bgp_port}, {"passive-mode": True}
        speaker = Daemon(directory / "speaker.toml", "10.255.0.1", first_api, -1, active)
        receiver = Daemon(directory / "receiver.toml", "10.255.0.2", second_api, bgp_port, passive)
        receiver.start_process()
        speaker.start_process()
        try:
            wait_until(lambda: speaker.has_started() and receiver.has_started())
            yield speaker, receiver
        finally:
            speaker.kill_process()
            receiver.kill_process()
