#!/usr/bin/env bash
# Builds dist/coldtier-VERSION-TARGET.tar.gz and its checksum from a commit, and prints its path.
# Uncommitted changes are not included. Usage: scripts/package_release.sh [REVISION]
set -euo pipefail
cd "$(dirname "$0")/.."

commit=$(git rev-parse --verify "${1:-HEAD}^{commit}")
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

# In a used target directory, Cargo takes the build of another commit for this one.
cargo install --locked --git "file://$PWD" --rev "$commit" --root "$staging_directory" \
  --target-dir "$staging_directory/target" coldtier
binary=$staging_directory/bin/coldtier
name=$("$binary" --version | tr ' ' -)-$(rustc --print host-tuple)

git archive --prefix "$name/" "$commit" LICENSE README.md deploy docs examples journal |
  tar --extract --directory "$staging_directory"
mv "$binary" "$staging_directory/$name/"
mkdir -p dist
tar --create --gzip --file "dist/$name.tar.gz" --directory "$staging_directory" \
  --owner 0 --group 0 --numeric-owner --sort name "$name"
(cd dist && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$PWD/dist/$name.tar.gz"
