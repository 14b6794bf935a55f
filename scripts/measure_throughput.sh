#!/usr/bin/env bash
# Usage: measure_throughput.sh BINARY [NODE_BINARY]
#
# Measures the mix, vector queries, overload and a tenant of 16 namespaces side by side on 32 cores,
# in about two minutes. The nodes run NODE_BINARY, by default BINARY.
set -euo pipefail
readonly binary=$(realpath "$1") node_binary=$(realpath "${2:-$1}")
readonly output_directory=$(mktemp --directory)
trap 'rm -r "$output_directory"' EXIT

start_workload() {
  local name=$1 cores=$2
  shift 2
  taskset --cpu-list "$cores" "$binary" bench run "$@" --executable "$node_binary" \
    --node-arg=--memory-cache-size=2GiB --check-count 100 --output "$output_directory/$name.json" \
    >"$output_directory/$name.log" 2>&1 &
}

start_workload mix 0-7 steady --saturate --cores-per-node 1 --namespaces 4 --warmup 5s --duration 20s
start_workload vector 8-11 steady --saturate --nodes 1 --cores-per-node 1 --namespaces 2 \
  --mix vector --write-ratio 0 --warmup 2s --duration 10s
start_workload overload 12-23 overload --nodes 1 --cores-per-node 1 --namespaces 4 \
  --warmup 6s --duration 10s --recovery 11s
start_workload hot-tenant 24-31 hot-tenant --nodes 1 --cores-per-node 2 --namespaces 24 --rows 10000 \
  --tenant-namespaces 16 --rate 134 --phases idle,saturate,expensive,bulk --warmup 2s --duration 10s
wait

for name in mix vector overload hot-tenant; do
  echo "== $name"
  grep -E "^(error:|checked|saturated|all warm|[a-z ]*capacity| +[0-9]+ +[0-9]|[A-Za-z]+: others)" \
    "$output_directory/$name.log" | sed -E 's/ +/ /g; s/; report.*//; s/^checked.*back, //' || true
done
