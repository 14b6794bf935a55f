#!/usr/bin/env bash
# Kills one of three nodes under traffic, with and without a copy of its namespaces on the other two.
# A drain and a restart during the warmup leave that copy behind. See journal/replicas.md.
#
#   experiments/warm-standby/run.sh EXECUTABLE
set -euo pipefail

readonly executable=$1 first_port=${FIRST_PORT:-9740}
directory=$(mktemp -d)
process_ids=()
trap 'kill -KILL "${process_ids[@]}" 2>/dev/null || true; wait; rm -r "$directory"' EXIT

export AWS_ACCESS_KEY_ID=local AWS_SECRET_ACCESS_KEY=local AWS_REGION=us-east-1 AWS_ALLOW_HTTP=true
export AWS_ENDPOINT_URL=http://127.0.0.1:$first_port
readonly options=(--namespaces 12 --rows 50000 --store-url "$AWS_ENDPOINT_URL"
  --url "http://127.0.0.1:$((first_port + 1)),http://127.0.0.1:$((first_port + 2))")

start_node() {
  local address=127.0.0.1:$((first_port + $1))
  "$executable" serve --listen "$address" --node-name "node-$1" --store s3://coldtier --threads 4 \
    --cache-dir "$directory/node-$1" --memory-cache-size 1GiB >>"$directory/node-$1.log" 2>&1 &
  process_ids[$1]=$!
  until curl --silent --fail --output /dev/null "http://$address/readyz"; do sleep 0.1; done
}

stop_node() {
  kill "-$2" "${process_ids[$1]}"
  wait "${process_ids[$1]}" 2>/dev/null || true
  unset "process_ids[$1]"
}

run_trial() {
  echo "== $1"
  "$executable" bench run steady "${options[@]}" --skip-load --rate 200 --warmup 15s --duration 15s \
    --start-at "$(date --utc --date '+8 seconds' +%FT%TZ)" --check-count 100 \
    --output "$directory/report.json" | grep -E '^(all warm|checked)|count' &
  local bench_id=$! kill_time=$((SECONDS + 24))
  sleep 8
  if [[ $1 == standby ]]; then
    stop_node 3 TERM
    start_node 3
  fi
  sleep $((kill_time - SECONDS))
  stop_node 3 KILL
  wait "$bench_id"
  jq --compact-output '.results | [.store_usage, (.warm_queries | {count, cache_hit_count, p90_ms})]' \
    "$directory/report.json"
  start_node 3
}

"$executable" simstore --listen "127.0.0.1:$first_port" --data-dir "$directory/store" >/dev/null &
process_ids[0]=$!
sleep 1
for index in 1 2 3; do start_node "$index"; done
"$executable" bench load "${options[@]}"
for _ in 1 2 3; do
  run_trial cold
  run_trial standby
done
