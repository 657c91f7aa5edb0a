#!/usr/bin/env bash
# Usage: build_with_profile.sh [JOB_COUNT]
# Builds build/optimized with profile-guided and link-time optimization. The profile comes from
# short benchmarks of an instrumented build on a local cluster. That needs /dev/fuse, because the
# compiler optimizes code that the profile lacks for size.
set -euo pipefail
cd "$(dirname "$0")/.."

job_count=${1:-$(nproc)}
program=$PWD/build/instrumented/tetherfs
work_directory=$(mktemp -d)
cluster=$work_directory/cluster
mountpoints=("$work_directory"/mount-{1,2})
daemon_ids=()

stop_processes() {
  for daemon_id in "${daemon_ids[@]}"; do
    kill "$daemon_id" || true
    wait "$daemon_id" || true
  done
  daemon_ids=()
  [[ ! -d $cluster ]] || "$program" cluster stop "$cluster" > /dev/null
}
trap 'stop_processes; rm -rf --one-file-system "$work_directory"' EXIT

# Usage: build_targets DIRECTORY COMPILER_FLAGS TARGET...
build_targets() {
  cmake --preset release -B "$1" -DCMAKE_CXX_FLAGS="$2" -DTETHERFS_BUILD_TESTS=OFF \
    --log-level=WARNING
  cmake --build "$1" -j "$job_count" --target "${@:3}"
}

start_mount() {
  mkdir "$1"
  "$program" mount --foreground --config "$cluster/client.toml" "$1" &
  daemon_ids+=($!)
  until mountpoint --quiet "$1"; do
    kill -0 $!
    sleep 0.1
  done
}

run_workload() {
  "$program" bench "$@" --seconds 3 > /dev/null
}

record_profile() {
  export LLVM_PROFILE_FILE=$work_directory/%m.profraw
  "$program" cluster start "$cluster" --servers 3 --cores 2 --orphan-grace-seconds 5
  local library=(--config "$cluster/client.toml" --threads 2)
  run_workload mix "${library[@]}" --clients 256 --files 10000 --no-cache
  run_workload mix "${library[@]}" --clients 256 --files 10000 --paths
  run_workload publish "${library[@]}" --clients 64
  run_workload hot-directory "${library[@]}" --clients 128 --files 10000
  run_workload rename-race "${library[@]}" --clients 64 --in-flight 128 --files 1000
  for mountpoint in "${mountpoints[@]}"; do start_mount "$mountpoint"; done
  local mounts=("${mountpoints[@]/#/--mount=}")
  run_workload mix "${mounts[@]}" --clients 16 --files 1000
  run_workload publish "${mounts[@]}" --clients 16
  run_workload stream "${mounts[@]}" --clients 2 --content-bytes 33554432
  stop_processes
}

build_targets build/instrumented -fprofile-generate tetherfs
record_profile
# The build system does not know that the objects depend on the profile.
rm -rf build/optimized
mkdir build/optimized
profile=$PWD/build/optimized/tetherfs.profdata
llvm-profdata-19 merge --output "$profile" "$work_directory"/*.profraw
build_targets build/optimized "-g1 -flto=thin -fprofile-use=$profile -Wno-backend-plugin" \
  tetherfs tetherfs_c_api
