import json
import shutil
from dataclasses import replace

import numpy as np
import pytest

from geltrun.model.codec import encode_value
from geltrun.model.deployment import Deployment, Network, PlanningModel
from geltrun.model.errors import InputError
from geltrun.model.node import NodeId, Role
from geltrun.model.paths import PathSet
from geltrun.model.plan import NO_POLICIES, Allowance, Routing
from geltrun.model.traffic import Demands
from geltrun.storage.deployment import (
    list_node_files,
    read_controller_config,
    read_deployment,
    read_network,
    read_router_config,
    write_deployment,
)
from tests.topologies import build_topology

DEPLOYMENT = Deployment(
    "0123456789abcdef",
    Network(build_topology([(0, 1, 100, 1)]), 2, np.array([1, 0], np.int32), 8, 16),
    np.array([[0.1, 0.8], [0.9, 0.2]]),
    PlanningModel(
        Demands(np.array([0], np.int32), np.array([1], np.int32), np.array([5.0])),
        np.array([0.1]),
        PathSet.from_lists([[[0]]]),
        np.array([True, False]),
    ),
    tuple(Routing(NO_POLICIES, Allowance.from_dense(row)) for row in np.diag([0.9, 0.8])),
)


@pytest.fixture
def directory(tmp_path):
    write_deployment(DEPLOYMENT, tmp_path / "deployment")
    return tmp_path / "deployment"


def test_round_trip_preserves_every_field(directory):
    assert encode_value(read_deployment(directory)) == encode_value(DEPLOYMENT)


@pytest.mark.parametrize(
    ("role", "read_config", "expected"),
    [
        (Role.ROUTER, read_router_config, DEPLOYMENT.build_router_config(1)),
        (Role.CONTROLLER, read_controller_config, DEPLOYMENT.build_controller_config(1)),
        (Role.REPLAYER, lambda directory, _: read_network(directory), DEPLOYMENT.network),
    ],
)
def test_node_needs_only_its_own_files(directory, tmp_path, role, read_config, expected):
    for name in list_node_files(DEPLOYMENT.network, NodeId(role, 1)):
        shutil.copy(directory / name, tmp_path)
    assert encode_value(read_config(tmp_path, 1)) == encode_value(expected)


def test_file_with_wrong_content_is_refused(directory):
    shutil.copy(directory / "share-0.msgpack.zst", directory / "share-1.msgpack.zst")
    with pytest.raises(InputError, match=r"share-1.* does not match its checksum"):
        read_router_config(directory, 0)


def test_missing_file_is_refused(directory):
    (directory / "router-0.msgpack.zst").unlink()
    with pytest.raises(InputError, match=r"cannot read .*router-0"):
        read_router_config(directory, 0)


def test_unknown_node_is_refused(directory):
    with pytest.raises(InputError, match="no controller-2; it has 2 sites and 2 slices"):
        read_controller_config(directory, 2)


def test_other_format_version_is_refused(directory):
    (directory / "manifest.json").write_text(json.dumps({"format_version": 99}))
    with pytest.raises(InputError, match="format_version 99"):
        read_network(directory)


def test_second_write_replaces_the_deployment(directory):
    write_deployment(replace(DEPLOYMENT, deployment_id="second"), directory)
    assert read_deployment(directory).deployment_id == "second"
    assert list(directory.parent.iterdir()) == [directory]


def test_failed_write_keeps_the_previous_deployment(directory):
    with pytest.raises(IndexError):
        write_deployment(replace(DEPLOYMENT, deployment_id="second", safe_routings=()), directory)
    assert read_deployment(directory).deployment_id == DEPLOYMENT.deployment_id
    assert list(directory.parent.iterdir()) == [directory]


@pytest.mark.parametrize("file_name", ["notes.txt", "manifest.json"])
def test_directory_with_a_foreign_file_is_not_replaced(directory, file_name):
    (directory / file_name).write_text("user data")
    with pytest.raises(InputError, match=file_name):
        write_deployment(DEPLOYMENT, directory)
    assert (directory / file_name).read_text() == "user data"
