"""A disk that fails just after a node's start must not end its search for new addresses."""

import asyncio
from types import SimpleNamespace

import pytest

from checking.contended_network import build_contended_network
from geltrun.protocols.rpc import addresses
from tests.controller.scripted_cluster import CONTROLLER


def test_search_for_new_addresses_continues_without_a_readable_manifest(tmp_path, monkeypatch):
    def get_network():
        if not networks:
            raise asyncio.CancelledError
        return networks.pop()

    networks = [build_contended_network(2, True)[1].network] * 6
    connector = SimpleNamespace(inventory=SimpleNamespace(entries={}))
    directory = tmp_path / "deployment"
    context = SimpleNamespace(deployment_directory=directory, connector=connector, node=CONTROLLER)
    monkeypatch.setattr(addresses, "PROBE_INTERVAL_S", 0.0)
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(addresses.wait_for_new_address(context, get_network))
