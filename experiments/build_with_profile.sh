#!/usr/bin/env bash
# Usage: build_with_profile.sh [CARGO_PROFILE]
#
# Builds target/optimized/coldtier with profile-guided optimization, by default for `release`. It
# compiles three times, and records the profile from local benchmarks. See journal/query-cpu.md.
# It needs the `llvm-profdata` of rustc's LLVM version in PATH or LLVM_PROFDATA, as from
# `rustup component add llvm-tools`.
#
# INCOMPLETE: in its only full run, rustc 1.95 ended with SIGSEGV, so the gain is unknown.
set -euo pipefail
cd "$(dirname "$0")/.."
readonly cargo_profile=${1:-release} output_directory=$PWD/target/optimized
host=$(rustc --print host-tuple)
PATH=$(rustc --print sysroot)/lib/rustlib/$host/bin:$PATH
readonly profdata=${LLVM_PROFDATA:-llvm-profdata}
llvm_version=$(rustc -vV | sed -nE 's/^LLVM version: ([0-9]+).*/\1/p')
if ! "$profdata" merge --version 2>&1 | grep -q "version $llvm_version\."; then
  echo "error: $profdata is missing or has another version, expected LLVM $llvm_version" >&2
  exit 1
fi
readonly profile_directory=$output_directory/profiles
rm -rf "$profile_directory"
mkdir -p "$profile_directory"

# With --target, the flag does not apply to build scripts.
build_binary() {
  RUSTFLAGS="${RUSTFLAGS:-} $1" cargo build --locked --profile "$cargo_profile" --bin coldtier \
    --target "$host" --target-dir "$output_directory"
  cp "$output_directory/$host/$cargo_profile/coldtier" "$2"
}

# The load generator and the store are not instrumented.
cargo build --locked --release --bin coldtier --target-dir target &
build_binary -Cprofile-generate "$output_directory/instrumented"
wait $!

# The benchmark kills this script instead of the node, which then writes its profile as it exits.
cat >"$output_directory/launcher" <<LAUNCHER
#!/usr/bin/env bash
[[ \$1 == serve ]] || exec "$PWD/target/release/coldtier" "\$@"
LLVM_PROFILE_FILE="$profile_directory/%p.profraw" flock --shared "$profile_directory" \\
  "$output_directory/instrumented" "\$@"
exit
LAUNCHER
chmod +x "$output_directory/launcher"

# Code that no workload runs is optimized for its size. The seeds differ from those of measurements.
process_ids=()
start_workload() {
  target/release/coldtier bench run "$@" --executable "$output_directory/launcher" \
    --node-arg=--threads=1 --seed 7 --traffic-seed 7 --output "$profile_directory/$1.json" \
    >"$profile_directory/$1.log" 2>&1 &
  process_ids+=($!)
}
start_workload steady --saturate --namespaces 3 --rows 30000 --warmup 2s --duration 20s --check-count 10
start_workload cold --namespaces 2 --rows 30000 --samples 4 --rate 20
start_workload cache-loss --namespaces 24 --rows 3000 --warmup 2s --duration 5s --check-count 10
start_workload overload --nodes 1 --namespaces 2 --rows 5000 --warmup 2s --duration 4s --recovery 1s \
  --factors 4 --check-count 10
for process_id in "${process_ids[@]}"; do
  wait "$process_id" || { tail "$profile_directory"/*.log >&2; exit 1; }
done
flock "$profile_directory" true
"$profdata" merge --output "$profile_directory/merged.profdata" "$profile_directory"/*.profraw
build_binary "-Cprofile-use=$profile_directory/merged.profdata" "$output_directory/coldtier"
echo "built $output_directory/coldtier"
