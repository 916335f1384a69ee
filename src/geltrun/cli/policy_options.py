"""``--policy``, which every command that provisions or plans takes."""

import argparse
from collections.abc import Collection
from pathlib import Path

from geltrun.cli.parser import Options
from geltrun.model.deployment import Network
from geltrun.model.errors import InputError
from geltrun.model.policy import OperatorPolicy
from geltrun.model.topology import Topology
from geltrun.ops.formats.policy_file import read_policy


def add_policy_argument(parser: argparse.ArgumentParser, source_option: str) -> None:
    summary = "utilization ceilings, excluded links and latency bounds"
    Options(parser).add("--policy FILE", Path, f"{summary} (default: that of {source_option})")


def read_policy_argument(arguments: argparse.Namespace) -> OperatorPolicy | None:
    return read_policy(arguments.policy) if arguments.policy else None


def check_deployed_policy(
    policy: OperatorPolicy | None, topology: Topology, networks: Collection[Network], origin: Path
) -> None:
    """Raise ``InputError`` if every one of ``networks`` would ignore ``policy`` or a tag."""
    advice = "run `geltrun provision` with `--from` and `--policy`"
    networks = [each for each in networks if policy in (None, each.get_operator_policy())]
    if not networks:
        raise InputError(f"{origin} was provisioned with another policy than --policy; {advice}")
    if not any(
        each.get_operator_policy().has_same_tags(each.topology, topology) for each in networks
    ):
        raise InputError(f"{origin} was provisioned with other tags than the topology's; {advice}")
