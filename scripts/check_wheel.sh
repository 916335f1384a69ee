#!/usr/bin/env bash
# Builds the wheel, installs it with pip and the newest dependencies outside the checkout, and runs
# the start of the demo.
set -euo pipefail
cd "$(dirname "$0")/.."

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
uv build --quiet --wheel --out-dir "$directory"
uv venv --quiet --seed "$directory/venv"
cd "$directory"
venv/bin/pip install --quiet ./*.whl
venv/bin/geltrun run --cycles 2 --cycle-seconds 6 --gnmi-reads
