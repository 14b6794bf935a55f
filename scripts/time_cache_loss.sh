#!/bin/bash
# Times first queries after a cache loss, for each corpus, profile and method. Needs 32 cores.
# Usage: scripts/time_cache_loss.sh EXECUTABLE DIRECTORY [TRAFFIC_SEED...]
# The first call loads both corpora into DIRECTORY, which takes 10 GB.
set -eu
executable=$(realpath "$1")
mkdir -p "$2"
cd "$2"
shift 2

declare -A SCALES=([scaled]=0.01 [production]=0.1) DURATIONS=([scaled]=20s [production]=6s)
SLOW_STORE="--store-arg=--bucket-bandwidth=225 --store-arg=--client-bandwidth=180"

# Arguments: the index of a set of 8 cores, the corpus, the name of the run, further options.
run_workload() {
  taskset -c $(($1 * 8))-$(($1 * 8 + 7)) "$executable" bench run cache-loss --corpus "$2" \
    --scale "${SCALES[$2]}" --node-arg=--threads=4 --data-dir "$3" --output "$3.json" "${@:4}" \
    >"$3.log" 2>&1 || echo "$3 failed: $(tail -n 1 "$3.log")"
  rm -rf "$3"/node-?
}

# Arguments: the index of a set of 8 cores, the corpus, a label, further options.
time_case() {
  local name=$2-$3-$seed
  mkdir -p "$name/store"
  cp -al "$2/store/blobs" "$name/store"
  cp "$2/store/index.redb" "$name/store"
  run_workload "$1" "$2" "$name" --skip-load --duration "${DURATIONS[$2]}" --check-count 200 \
    --traffic-seed "$seed" "${@:4}"
  rm -r "$name"
  awk -v name="$name" '/^  first queries/ { first = $6; max = $8 }
    /^after the loss  / { failed = $5; all = $7 } /^  store:/ { reads = $2; throttled = $4 }
    END { printf "%s: first p99 %d, max %d; all p99 %d; %d reads, %d 503s, %d failed\n",
      name, first + 0.5, max + 0.5, all + 0.5, reads, throttled, failed }' "$name.log"
}

[ -d scaled ] || run_workload 0 scaled scaled --warmup 0s --duration 1s --write-ratio 0 &
[ -d production ] || run_workload 1 production production --warmup 0s --duration 1s --write-ratio 0 &
wait

# The caches are warm, and the 503s of filling them are forgotten, before they are dropped.
DROP="--warmup 14s"
RESTART="--warmup 2s --method restart"
for seed; do
  time_case 0 scaled throttled --profile throttled $DROP &
  time_case 1 scaled throttled-restart --profile throttled $RESTART &
  {
    time_case 2 production brief $DROP
    time_case 2 production throttled --profile throttled $DROP
  } &
  {
    time_case 3 production slow $SLOW_STORE $DROP
    time_case 3 production restart $RESTART
  } &
  wait
done | sort
