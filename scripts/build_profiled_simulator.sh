#!/usr/bin/env bash
# Builds build/profiled/tetherfs_simulator with profile-guided and link-time optimization. It runs a
# seed exactly as the release build does, but faster, which repays the two builds in a long run.
# A later call reuses the profile; delete build/profiled after large changes to the code.
set -euo pipefail
cd "$(dirname "$0")/.."

jobs=${JOBS:-$(nproc)}
profile=$PWD/build/profiled/simulator.profdata

# Usage: build_simulator DIRECTORY COMPILER_FLAGS
build_simulator() {
  cmake --preset release -B "$1" -DTETHERFS_BUILD_TESTS=ON -DCMAKE_CXX_FLAGS="$2" --log-level=WARNING
  cmake --build "$1" -j "$jobs" --target tetherfs_simulator
}

if [[ ! -f $profile ]]; then
  build_simulator build/instrumented -fprofile-generate
  LLVM_PROFILE_FILE=build/instrumented/%m.profraw \
    build/instrumented/tetherfs_simulator --seeds 40 --jobs "$jobs" >/dev/null
  mkdir -p build/profiled
  llvm-profdata-19 merge --output "$profile" build/instrumented/*.profraw
  rm -r build/instrumented
fi
# The warning is about functions that changed since the profile was recorded.
build_simulator build/profiled "-flto=thin -fprofile-use=$profile -Wno-backend-plugin"
