#!/usr/bin/env bash
# Usage: bench_snapshot_hold.sh TETHERFS SERVER_COUNT PARTITION_COUNT FILES_PER_SECOND
# Creates 20 snapshots of a temporary cluster during `bench publish`. Prints the longest hold of a
# partition in each, the time until each was ready, and the number of failed attempts.
set -euo pipefail

if (($# != 4)); then
  echo "usage: $0 TETHERFS SERVER_COUNT PARTITION_COUNT FILES_PER_SECOND" >&2
  exit 2
fi
tetherfs=$(realpath "$1")
directory=$(mktemp --directory)
cd "$directory"
trap 'cd /; "$tetherfs" cluster stop "$directory/cluster" >/dev/null; rm -rf "$directory"' EXIT
"$tetherfs" cluster start cluster --servers "$2" --partitions "$3" --cores 1 >/dev/null
"$tetherfs" bench publish --config cluster/client.toml --clients 512 --threads 6 --rate "$4" \
  --seconds 25 --json >publish.json &
sleep 8
holds=()
durations=()
for name in {1..20}; do
  start=${EPOCHREALTIME/./}
  "$tetherfs" snapshot create --config cluster/admin.toml "$name" >output 2>>retries
  durations+=($(((${EPOCHREALTIME/./} - start) / 1000)))
  holds+=("$(grep -oE '[0-9.]+ ms' output | cut -d ' ' -f 1)")
  sleep 0.5
done
wait $!
echo "hold_ms: ${holds[*]}"
echo "ready_ms: ${durations[*]}"
echo "failed_attempts: $(wc -l <retries)"
grep -oE '"[a-z_]*per_s": ?[0-9.]+' publish.json | head -n 2
