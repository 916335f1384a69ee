#!/usr/bin/env bash
# Runs the whole audit in about 30 minutes, as two sequences on separate cores.
#
#   experiments/promises/run_all.sh OUTPUT_DIRECTORY SEED RELEASE_0_6_PROGRAM CORES OTHER_CORES [STORED...]
#
# Each STORED is a directory from `stored_data write`. Each audit's result is OUTPUT_DIRECTORY/NAME.log.
set -u
output=$1 seed=$2 old_program=$3 first_cores=$4 second_cores=$5
shift 5
export OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1 NUMBA_NUM_THREADS=1
mkdir -p "$output"

run_audit() {  # NAME MODULE ARGUMENT...
    taskset -c "$cores" python -m "experiments.$2" "${@:3}" >"$output/$1.log" 2>&1
    echo "$1: exit status $?"
}

(
    cores=$first_cores
    run_audit commands promise_audit --run "$output/commands" --seed "$seed" --cycles 26 \
        --cycle-seconds 20 --controllers 2 --polls-per-second 100 --routers 24 --policy
    run_audit shadow promises.shadow "$output/shadow" --seed $((seed + 1))
    run_audit partitions promises.drills partitions "$output/partitions" --seed $((seed + 5)) \
        --cycle-seconds 30 --routers 24 --policy --operate
    run_audit siblings promises.drills siblings "$output/siblings" --seed $((seed + 6)) \
        --cycle-seconds 20 --routers 24 --policy --no-shifts
) &
(
    cores=$second_cores
    run_audit upgrade promises.upgrade "$old_program" "$output/upgrade" --seed $((seed + 3))
    run_audit machines promises.drills random "$output/machines" --seed $((seed + 4)) \
        --cycle-seconds 30 --routers 24 --policy
    for directory in "$@"; do
        run_audit "$(basename "$directory")" promises.stored_data check "$directory" &
    done
    wait
    run_audit cycles promises.cycle_lengths "$output/cycles" --seed $((seed + 2)) --cycle-seconds 20
) &
wait
