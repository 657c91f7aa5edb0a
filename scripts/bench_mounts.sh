#!/usr/bin/env bash
# Measures workloads through the mounts of a new local cluster, and prints one line for each.
# Usage: bench_mounts.sh TETHERFS_BINARY [CASE...]
#   publish:CLIENTS[:BYTES]  `publish` on 4 mounts
#   preload:CLIENTS[:BYTES]  The same with libtetherfs_preload.so from the binary's directory
#   mix:CLIENTS[:BYTES]      `mix` on 4 mounts
#   stream                   `stream` on 4 mounts
#   sparse                   `mix` on 40 mounts, at 75 operations/s each
#   tools:REPOSITORY[:SITE_PACKAGES], programs:small|large
#                            The two forms of bench_tools.sh
#   import:DIRECTORY         `tetherfs fs import` of a local tree, and `rsync -a` of it into a mount
#   busy                     Runs the later cases beside one endless loop per processor
# Paths in cases must be absolute. DURATION sets the seconds of each workload.
# With PEER_MOUNTS=PREFIX, it measures the mounts PREFIX0 to PREFIX3 of another file system instead.
# MOUNT_OPTIONS has further options of `tetherfs mount`, separated by spaces.
# BENCH_BINARY is the program that generates the load, if TETHERFS_BINARY is of an earlier release.
set -euo pipefail

tetherfs=$(realpath "${1:?usage: bench_mounts.sh TETHERFS_BINARY [CASE...]}")
shift
(($# > 0)) || set -- publish:1 publish:64 mix:64 stream sparse busy publish:1 publish:64 mix:64 sparse
bench_tools=$(dirname "$(realpath "$0")")/bench_tools.sh
work_directory=$(mktemp -d)
chmod a+x "$work_directory"  # For the BENCH_USER of bench_tools.sh.
mount_prefix=${PEER_MOUNTS:-m}
daemon_pids=()
busy_pids=()
read -ra mount_options <<<"--foreground --config cluster/client.toml ${MOUNT_OPTIONS:-}"
[[ $* != *preload:* ]] || mount_options+=(--allow-preload)

clean_up() {
  ((${#busy_pids[@]} == 0)) || kill "${busy_pids[@]}"
  for index in "${!daemon_pids[@]}"; do umount "m$index" || kill "${daemon_pids[index]}" || true; done
  wait
  [[ -v PEER_MOUNTS ]] || "$tetherfs" cluster stop cluster >/dev/null
  rm -rf --one-file-system "$work_directory"
}

# start_mounts COUNT
start_mounts() {
  [[ ! -v PEER_MOUNTS ]] || return 0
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
  local options=(--seconds "${DURATION:-4}" --json)
  [[ -v PEER_MOUNTS ]] || options+=(--config cluster/client.toml)
  start_mounts "$2"
  for ((index = 0; index < $2; ++index)); do
    options+=("--mount=$mount_prefix$index")
    [[ -v PEER_MOUNTS ]] || options+=("--daemon-pid=${daemon_pids[index]}")
  done
  LD_PRELOAD=$preload_path "${BENCH_BINARY:-$tetherfs}" bench "${@:3}" "${options[@]}" >report.json 2>errors ||
    [[ -v PEER_MOUNTS && -s report.json ]] || { cat errors >&2 && false; }
  python3 - "$1" <<'PYTHON'
import json, sys

report = json.load(open("report.json"))
rate = {"publish": "{renames_per_s:.1f} files/s", "mix": "{ops_per_s:.0f} operations/s",
        "stream": "write {write_mb_per_s:.0f} MB/s, read {read_mb_per_s:.0f} MB/s"}[report["workload"]]
costs = ", p99 {p99_ms:.1f} ms"
if "server_cpu_s_per_gb_written" in report:
    costs += ", {server_cpu_s_per_gb_written:.1f} server s/GB written"
if "daemon_cpu_us_per_op" in report:
    costs += ", us/operation: daemons {daemon_cpu_us_per_op:.0f}, servers {server_cpu_us_per_op:.0f}"
if report["violations"] > 0:
    costs += ", {violations} wrong answers"
print(f"{sys.argv[1]:20}", (rate + costs).format(**report), flush=True)
PYTHON
}

# run_import DIRECTORY
run_import() {
  local TIMEFORMAT='import               %R s for fs import'
  time "$tetherfs" fs import --config cluster/client.toml "$1" /imported >/dev/null
  TIMEFORMAT='import               %R s for rsync -a'
  time rsync -a "$1/" m0/synchronized
}

cd "$work_directory"
[[ -v PEER_MOUNTS ]] ||
  "$tetherfs" cluster start cluster --servers 3 --cores 4 --orphan-grace-seconds 10 >/dev/null
trap clean_up EXIT
start_mounts 4
for name; do
  IFS=: read -r kind first_argument second_argument <<<"$name"
  preload_path=
  [[ $kind != preload ]] || preload_path=${tetherfs%/*}/libtetherfs_preload.so
  case $kind in
    publish | preload)
      run_case "$name" 4 publish --clients "$first_argument" --content-bytes "${second_argument:-4096}"
      ;;
    mix)
      run_case "$name" 4 mix --clients "$first_argument" --files 2000 \
        ${second_argument:+--content-bytes "$second_argument"}
      ;;
    tools) "$bench_tools" "${mount_prefix}0" "$first_argument" ${second_argument:+"$second_argument"} ;;
    programs) "$bench_tools" --programs "$first_argument" "$mount_prefix"{0,1} ;;
    import) run_import "$first_argument" 2>&1 ;;
    stream) run_case "$name" 4 stream --content-bytes 268435456 ;;
    sparse) run_case "$name" 40 mix --clients 80 --files 2000 --rate 3000 ;;
    busy) start_busy_loops && echo "with every processor busy:" ;;
    *) echo "unknown case: $name" >&2 && exit 2 ;;
  esac
done
