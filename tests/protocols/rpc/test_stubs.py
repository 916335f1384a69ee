import subprocess
import sys
from pathlib import Path

import geltrun.protocols.rpc


def test_the_committed_stubs_match_the_proto_files(tmp_path):
    directory = Path(geltrun.protocols.rpc.__file__).parent
    arguments = [
        f"--proto_path=geltrun/protocols/rpc/generated={directory}",
        f"--python_out={tmp_path}",
    ]
    command = [sys.executable, "-m", "grpc_tools.protoc", *arguments, *directory.glob("*.proto")]
    subprocess.run(command, check=True)
    expected = {path.name: path.read_text() for path in tmp_path.rglob("*_pb2.py")}
    committed = {path.name: path.read_text() for path in directory.glob("generated/*_pb2.py")}
    assert committed == expected, "run scripts/generate_stubs.sh"
