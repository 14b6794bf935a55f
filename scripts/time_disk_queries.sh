#!/usr/bin/env bash
# Times the mix with writes on one node whose namespaces exceed its memory cache. The disk cache is
# dropped from the page cache every 20 ms, so reads reach the device under DIRECTORY.
#
#   scripts/time_disk_queries.sh DIRECTORY [OPTIONS of `coldtier bench run steady`]
#
# The first call loads 16 namespaces into DIRECTORY. COLDTIER names the binary.
set -euo pipefail

directory=${1:?expected DIRECTORY}
shift

run_steady() {
  "${COLDTIER:-target/release/coldtier}" bench run steady --nodes 1 --data-dir "$directory" \
    --output "$directory/report.json" --check-count 20 "$@"
}

[[ -d $directory/store ]] || run_steady --namespaces 16 --write-ratio 0 --warmup 0s --duration 1s >/dev/null

while sleep 0.02; do
  find "$directory/node-0" -name blocks.data -exec dd if={} iflag=nocache count=0 status=none \; || true
done &
eviction_pid=$!
trap 'kill $eviction_pid' EXIT

for configuration in 16:512MiB 8:64MiB; do
  echo "${configuration%:*} namespaces, memory cache of ${configuration#*:}"
  run_steady --skip-load --cores-per-node 3 --rate 200 --warmup 5s --duration 12s \
    --namespaces "${configuration%:*}" --node-arg=--memory-cache-size="${configuration#*:}" "$@" |
    grep -E '^(all warm|checked)|queries/s'
done
