#!/usr/bin/env bash
# Measures workloads through the mounts of a new local cluster, and prints one line for each.
# Usage: bench_mounts.sh TETHERFS_BINARY [CASE...]
#   publish:CLIENTS[:BYTES]  `publish` on 4 mounts
#   preload:CLIENTS[:BYTES]  The same with libtetherfs_preload.so from the binary's directory
#   mix:CLIENTS              `mix` on 4 mounts
#   stream                   `stream` on 4 mounts
#   sparse                   `mix` on 40 mounts, at 75 operations/s each
#   busy                     Runs the later cases beside one endless loop per processor
# DURATION sets the seconds of each case.
set -euo pipefail

tetherfs=$(realpath "${1:?usage: bench_mounts.sh TETHERFS_BINARY [CASE...]}")
shift
(($# > 0)) || set -- publish:1 publish:64 mix:64 stream sparse busy publish:1 publish:64 mix:64 sparse
work_directory=$(mktemp -d)
daemon_pids=()
busy_pids=()
mount_options=(--foreground --config cluster/client.toml)
[[ $* != *preload:* ]] || mount_options+=(--allow-preload)

clean_up() {
  ((${#busy_pids[@]} == 0)) || kill "${busy_pids[@]}"
  for index in "${!daemon_pids[@]}"; do umount "m$index" || kill "${daemon_pids[index]}" || true; done
  wait
  "$tetherfs" cluster stop cluster >/dev/null
  rm -rf --one-file-system "$work_directory"
}

# start_mounts COUNT
start_mounts() {
  for ((index = ${#daemon_pids[@]}; index < $1; ++index)); do
    mkdir "m$index"
    "$tetherfs" mount "${mount_options[@]}" "m$index" >/dev/null &
    daemon_pids+=($!)
    until mountpoint --quiet "m$index"; do
      kill -0 $!
      sleep 0.01
    done
  done
}

start_busy_loops() {
  for ((index = 0; index < $(nproc); ++index)); do
    sh -c 'while :; do :; done' &
    busy_pids+=($!)
  done
}

# run_case NAME MOUNT_COUNT BENCH_ARGUMENT...
run_case() {
  local options=(--config cluster/client.toml --seconds "${DURATION:-4}" --json)
  start_mounts "$2"
  for ((index = 0; index < $2; ++index)); do
    options+=("--mount=m$index" "--daemon-pid=${daemon_pids[index]}")
  done
  LD_PRELOAD=$preload_path "$tetherfs" bench "${@:3}" "${options[@]}" >report.json 2>errors ||
    { cat errors >&2 && false; }
  python3 - "$1" <<'PYTHON'
import json, sys

report = json.load(open("report.json"))
rate = {"publish": "{renames_per_s:.1f} files/s", "mix": "{ops_per_s:.0f} operations/s",
        "stream": "write {write_mb_per_s:.0f} MB/s at {server_cpu_s_per_gb_written:.1f} server s/GB, "
                  "read {read_mb_per_s:.0f} MB/s"}[report["workload"]]
costs = ", p99 {p99_ms:.1f} ms, us/operation: daemons {daemon_cpu_us_per_op:.0f}, servers {server_cpu_us_per_op:.0f}"
print(f"{sys.argv[1]:20}", (rate + costs).format(**report), flush=True)
PYTHON
}

cd "$work_directory"
"$tetherfs" cluster start cluster --servers 3 --cores 4 --orphan-grace-seconds 10 >/dev/null
trap clean_up EXIT
for name; do
  IFS=: read -r kind client_count byte_count <<<"$name"
  preload_path=
  [[ $kind != preload ]] || preload_path=${tetherfs%/*}/libtetherfs_preload.so
  case $kind in
    publish | preload)
      run_case "$name" 4 publish --clients "$client_count" --content-bytes "${byte_count:-4096}"
      ;;
    mix) run_case "$name" 4 mix --clients "$client_count" --files 5000 ;;
    stream) run_case "$name" 4 stream --content-bytes 268435456 ;;
    sparse) run_case "$name" 40 mix --clients 80 --files 2000 --rate 3000 ;;
    busy) start_busy_loops && echo "with every processor busy:" ;;
    *) echo "unknown case: $name" >&2 && exit 2 ;;
  esac
done
