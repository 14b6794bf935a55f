#!/usr/bin/env bash
# Times cold queries at every size, in five local clusters at once, and prints a summary.
#
#   scripts/time_cold_queries.sh DATA_DIRECTORY [NODE_EXECUTABLE]
#
# The first run loads about 12 GB into DATA_DIRECTORY, and later ones reuse it. NODE_EXECUTABLE runs
# the nodes from another build. The full tables are left in DATA_DIRECTORY/*.txt.
set -euo pipefail
bench_executable=$(realpath "$(dirname "$0")/../target/release/coldtier")
node_executable=$(realpath "${2:-$bench_executable}")
mkdir -p "$1"
cd "$1"

# Arguments: the report's name, the cluster's name, then options of the workload.
run_cold() {
  local report=$1 cluster=$2 load_options=()
  shift 2
  [[ -d $cluster ]] && load_options=(--skip-load)
  "$bench_executable" bench run cold --executable "$node_executable" --data-dir "$cluster" \
    --node-arg=--disk-cache-size=256MiB --node-arg=--threads=8 --cold-only \
    --output "$report.json" "${load_options[@]}" "$@" >"$report.txt" 2>&1
}

run_small_sizes() {
  for rows in 100 1000; do
    run_cold "$rows" "data-$rows" --rows "$rows" --namespaces 16 --samples 8
  done
  run_cold 1000-edits data-1000 --rows 1000 --namespaces 16 --samples 4 --edits 100
}

run_variants() {
  local options=(data-variants --rows 50000 --namespaces 2 --samples 5)
  options+=(--classes "vector,keyword,filtered,hybrid")
  run_cold 50000-top-100 "${options[@]}" --top-k 100
  run_cold 50000-burst "${options[@]}" --burst 6
  run_cold 50000-write-first "${options[@]}" --write-first
}

run_small_sizes &
run_variants &
run_cold 50000 data-50000 --rows 50000 --namespaces 4 --samples 7 &
run_cold 50000-edits data-edits --rows 50000 --namespaces 2 --samples 3 --edits 200 &
run_cold 1000000 data-1000000 --rows 1000000 --namespaces 1 --samples 8 --rate 50 \
  --classes vector,keyword,filtered,hybrid,filtered-1 &
wait

echo "count, failed, p50 ms, p99 ms, max ms, recall, round trips, GETs, MB"
grep -E '/(prose|code) ' 1000000.txt | tr -s ' '
grep -E '^(all cold|all bursts|file saves|error|violation)' -- *.txt | tr -s ' '
