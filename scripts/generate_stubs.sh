#!/usr/bin/env bash
# Regenerates src/geltrun/protocols/rpc/generated from the .proto files.
set -euo pipefail
cd "$(dirname "$0")/.."

# The virtual import path makes the stubs import each other by their full package name.
uv run python -m grpc_tools.protoc \
    --proto_path=geltrun/protocols/rpc/generated=src/geltrun/protocols/rpc \
    --python_out=src --pyi_out=src --grpc_python_out=src \
    src/geltrun/protocols/rpc/*.proto
# share_streams.py binds both ends of its method itself, to choose their serializers.
rm src/geltrun/protocols/rpc/generated/shares_pb2_grpc.py
