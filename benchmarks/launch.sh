# shellcheck shell=bash
# Sourced by each benchmark's executable. Changes to the repository's root directory.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
export AWS_EC2_METADATA_DISABLED=true

# Usage: build_targets TARGET...
build_targets() {
  if ! grep -qs '^SPOTPS_BUILD_TESTS:BOOL=ON' build/CMakeCache.txt; then
    tools/install-packages test >&2
    cmake -S . -B build -G Ninja -DSPOTPS_BUILD_TESTS=ON >&2
  fi
  cmake --build build --target spotps "$@" >&2
}

# Usage: run_module MODULE ARGUMENT...
run_module() {
  PYTHONPATH=$PWD/build/python exec /usr/bin/python3 -m "$@"
}
