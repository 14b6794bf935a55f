#!/usr/bin/env bash
# Times cold queries at sizes up to 1M rows, and prints a summary.
#
#   scripts/time_cold_queries.sh DATA_DIRECTORY [NODE_EXECUTABLE [WORKLOAD_OPTION...]]
#
# Four local clusters run at once, each on a quarter of the cores, because the oracle and the
# compactions of one would otherwise delay the queries of the others. The first run loads about 10 GB
# into DATA_DIRECTORY, and later ones reuse it. NODE_EXECUTABLE runs the nodes from another build.
# Further options, such as `--profile tail`, go to every run. The full tables are left in
# DATA_DIRECTORY/*.txt.
set -euo pipefail
bench_executable=$(realpath "$(dirname "$0")/../target/release/coldtier")
node_executable=$(realpath "${2:-$bench_executable}")
workload_options=("${@:3}")
core_count=$(($(nproc) / 4))
classes=vector,keyword,filtered,hybrid,hybrid-filtered,opposing-1,opposing-10
classes+=$(printf ',filtered-%s' 0.01 0.1 1 10 50 99)
mkdir -p "$1"
cd "$1"

# Arguments: the index of the quarter, the name of the cluster and its report, then workload options.
run_cold() {
  local first_core=$(($1 * core_count)) name=$2 load_options=()
  shift 2
  [[ -d $name ]] && load_options=(--skip-load)
  taskset --cpu-list "$first_core-$((first_core + core_count - 1))" \
    "$bench_executable" bench run cold --executable "$node_executable" --data-dir "$name" \
    --node-arg=--disk-cache-size=256MiB --cold-only --output "$name.json" \
    --classes "$classes" "${load_options[@]}" "$@" "${workload_options[@]}" >"$name.txt" 2>&1
}

run_small_sizes() {
  run_cold 0 100 --rows 100 --namespaces 16 --samples 8
  run_cold 0 1000 --rows 1000 --namespaces 16 --samples 8
  run_cold 0 1000-edits --rows 1000 --namespaces 8 --samples 8 --edits 100
}

run_small_sizes &
run_cold 1 50000 --rows 50000 --namespaces 4 --samples 8 --rate 10 &
(
  run_cold 2 50000-edits --rows 50000 --namespaces 4 --samples 4 --rate 20 --edits 200
  run_cold 2 250000 --rows 250000 --namespaces 1 --samples 3 --rate 5
) &
run_cold 3 1000000 --rows 1000000 --namespaces 1 --samples 3 --rate 4 &
exit_status=0
for process_id in $(jobs -p); do
  wait "$process_id" || exit_status=1
done

echo "count, failed, p50 ms, p99 ms, p99.9 ms, max ms, recall, round trips, GETs, MB"
grep -E '^(all cold|all bursts|slowest|error|violation)' -- *.txt | tr -s ' '
exit "$exit_status"
