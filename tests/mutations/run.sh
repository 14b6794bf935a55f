#!/usr/bin/env bash
# Applies each patch to a copy of HEAD, and prints the first simulation seed that catches it.
#
#   tests/mutations/run.sh [PATCH...]    # default: every patch
#
# SEED_COUNT bounds the search, THREAD_COUNT sets its threads, and WORK_DIRECTORY holds the copy
# and its build.
set -euo pipefail

root=$(git -C "$(dirname "$0")" rev-parse --show-toplevel)
readonly work_directory=${WORK_DIRECTORY:-$root/target/mutations}
(($# > 0)) || set -- "$root"/tests/mutations/patches/*.patch
mapfile -t patches < <(realpath "$@")

[[ -d $work_directory/.git ]] || git clone --quiet --shared "$root" "$work_directory"
cd "$work_directory"
git fetch --quiet "$root" HEAD

for patch in "${patches[@]}"; do
  git reset --quiet --hard FETCH_HEAD
  git apply "$patch"
  if [[ $(basename "$patch") == overload-* ]]; then
    cargo test --package coldtier-server --test server shared_machines >run.log 2>&1 || true
    echo "$(basename "$patch" .patch): $(grep '^test result' run.log || tail -n 1 run.log)"
    continue
  fi
  cargo build --quiet --package coldtier-simulation 2>build.log || { cat build.log; exit 1; }
  options=()
  [[ $(basename "$patch") != lifecycle-* ]] || options=(--lifecycle)
  [[ $(basename "$patch") != paged-* ]] || options=(--paged)
  # Seeds start in ascending order, so the lowest failed seed is the first one that fails.
  target/debug/coldtier-simulation "${options[@]}" --count "${SEED_COUNT:-10000}" --threads "${THREAD_COUNT:-4}" \
    >run.log 2>&1 || true
  result=$(sed -nE 's/^seed ([0-9]+) failed at [^ ]+ ([A-Za-z]+):.*/\1 \2/p' run.log | sort -n | sed -n 1p)
  echo "$(basename "$patch" .patch): ${result:-not caught; $(tail -n 1 run.log)}"
done
