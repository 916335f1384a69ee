#!/usr/bin/env bash
# Runs the audit of 180 sites in about 20 minutes. It needs 14 cores, 30 GiB and 7 GiB of disk.
#
#   experiments/promises/run_full_size.sh OUTPUT_DIRECTORY SEED
#
# The results are OUTPUT_DIRECTORY/{commands,checks,report,isolation}.log.
set -u
output=$1 seed=$2
export OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1 PYTHONUNBUFFERED=1

python -m geltrun simulate --cycles 1 --output "$output-compilation" >/dev/null 2>&1 &
python -m experiments.promises.full_size prepare "$output" --seed "$seed" 2>/dev/null || exit 2
wait
python -m experiments.promises.full_size run "$output" >"$output/commands.log" 2>&1
nice -n 19 python -m experiments.promises.full_size_checks "$output" --workers 3 >"$output/checks.log" 2>&1 &
nice -n 19 python -m geltrun report "$output/cluster" --workers 10 >"$output/report.log" 2>/dev/null &
python -m experiments.promises.full_size run "$output" --reference
python -m experiments.promises.full_size_checks "$output" --reference >"$output/isolation.log" 2>&1
wait
