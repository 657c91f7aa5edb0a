#!/usr/bin/env bash
# Usage: bench_servers.sh PROGRAM CASE...
# Runs each CASE on a new local cluster of PROGRAM, and prints one line for it. A CASE is
# WORKLOAD:CLIENTS:SERVERS:LOOPS, such as hot-directory:256:3:4. `mix` runs without client caches.
# $DURATION is in seconds, and $CLIENT names another program for the clients.
set -euo pipefail

if (($# < 2)); then
  echo "usage: $0 PROGRAM WORKLOAD:CLIENTS:SERVERS:LOOPS..." >&2
  exit 2
fi
program=$1
work_directory=$(mktemp -d)
cluster=$work_directory/cluster

remove_cluster() {
  [[ ! -d $cluster ]] || "$program" cluster stop "$cluster" > /dev/null
  rm -rf "$cluster"
}
trap 'remove_cluster; rmdir "$work_directory"' EXIT

for case in "${@:2}"; do
  IFS=: read -r workload client_count server_count loop_count <<< "$case"
  "$program" cluster start "$cluster" --servers "$server_count" --cores "$loop_count" \
    --orphan-grace-seconds 10 > /dev/null
  options=(--config "$cluster/client.toml" --clients "$client_count" --seconds "${DURATION:-4}")
  [[ $workload != mix ]] || options+=(--no-cache)
  report=$("${CLIENT:-$program}" bench "$workload" "${options[@]}" --json)
  line=$case
  for field in ops_per_s mutations_per_s p50_ms p99_ms max_ms server_cpu_us_per_op; do
    if [[ $report =~ \"$field\":\ *([0-9.e+-]+) ]]; then
      line+=$(LC_ALL=C printf ' %s=%.1f' "$field" "${BASH_REMATCH[1]}")
    fi
  done
  echo "$line"
  remove_cluster
done
