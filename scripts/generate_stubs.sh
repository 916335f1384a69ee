#!/usr/bin/env bash
# Regenerates src/geltrun/protocol/generated from the .proto files.
set -euo pipefail
cd "$(dirname "$0")/.."

# The virtual import path makes the stubs import each other by their full package name.
uv run python -m grpc_tools.protoc \
    --proto_path=geltrun/protocol/generated=src/geltrun/protocol \
    --python_out=src --pyi_out=src --grpc_python_out=src \
    src/geltrun/protocol/*.proto
