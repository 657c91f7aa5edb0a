#!/usr/bin/env bash
# Usage: demo.sh TETHERFS_BINARY [--library]
# Publishes files on a temporary local cluster while a server is killed, and checks every answer.
# Uses two FUSE mounts, or the client library if FUSE is unavailable or --library is given.
set -euo pipefail

if (($# < 1 || $# > 2)) || [[ ${2:---library} != --library ]]; then
  echo "usage: $0 TETHERFS_BINARY [--library]" >&2
  exit 2
fi
tetherfs=$(realpath "$1")
library_flag=${2:-}

readonly server_count=5 killed_server=1 client_count=16 load_seconds=6
work_directory=$(mktemp --directory --tmpdir tetherfs-demo.XXXXXX)
cluster=$work_directory/cluster
config=(--config "$cluster/client.toml")
mount_points=()

print_step() { printf '\n%s\n' "$*"; }
print_detail() { printf '   %s\n' "$*"; }
indent_output() { sed 's/^/   /'; }

fail() {
  echo "demo failed: $*" >&2
  exit 1
}

# Also ends the load. A process that waits for a FUSE reply exits only after the daemon has.
stop_mounts() {
  local mount_point pid
  for pid in $(jobs -pr); do kill -KILL "$pid" || true; done
  wait
  for mount_point in "${mount_points[@]}"; do fusermount3 -u -z -q "$mount_point" || true; done
  mount_points=()
} 2>/dev/null

clean_up() {
  trap '' INT TERM HUP PIPE
  stop_mounts
  if [[ -f $cluster/client.toml ]]; then "$tetherfs" cluster stop "$cluster" >/dev/null; fi
  rm -rf --one-file-system "$work_directory"
}

# Mounts the file system on the new directory $1. Fails if the daemon exits instead.
start_mount() {
  mkdir "$1"
  mount_points+=("$1")
  "$tetherfs" mount "${config[@]}" --foreground "$1" 2>"$work_directory/mount.log" &
  until mountpoint --quiet "$1"; do
    kill -0 $! 2>/dev/null || return 1
    sleep 0.05
  done
}

start_clients() {
  if [[ -n $library_flag ]]; then
    print_detail "clients A and B use the library"
  elif start_mount "$work_directory/a" && start_mount "$work_directory/b"; then
    print_detail "clients A and B are FUSE mounts"
  else
    stop_mounts
    print_detail "FUSE is unavailable, so clients A and B use the library"
    print_detail "($(head --lines 1 "$work_directory/mount.log"))"
  fi
}

# Usage: run_as_client A|B mkdir|put|cat|ls|mv|rm PATH...
run_as_client() {
  local client=$1 command=$2
  shift 2
  if ((${#mount_points[@]} == 0)); then
    "$tetherfs" fs "$command" "${config[@]}" "$@"
  elif [[ $command == put ]]; then
    cat >"$work_directory/${client,}$1"
  else
    "$command" "${@/#/$work_directory/${client,}}"
  fi
}

publish_files() {
  local name content
  run_as_client A mkdir /run
  for name in sample-1.vcf sample-2.vcf; do
    content=$(head --bytes 3072 /dev/urandom | base64)
    run_as_client A put "/run/$name.tmp" <<<"$content"
    run_as_client A mv "/run/$name.tmp" "/run/$name"
    [[ $(run_as_client B cat "/run/$name") == "$content" ]] || fail "B read wrong content in $name"
    print_detail "A renamed $name.tmp to /run/$name, and B read the same bytes"
  done
  [[ $(run_as_client B ls /run | xargs) == "sample-1.vcf sample-2.vcf" ]] ||
    fail "B listed wrong names in /run"
  first_handle=$("$tetherfs" handle get "${config[@]}" /run/sample-1.vcf)
  second_handle=$("$tetherfs" handle get "${config[@]}" /run/sample-2.vcf)
  print_detail "saved a handle of each file"
}

kill_server_under_load() {
  local report=$work_directory/bench.out log=$work_directory/bench.log bench_pid
  "$tetherfs" bench publish "${config[@]}" "${mount_points[@]/#/--mount=}" \
    --clients "$client_count" --seconds "$load_seconds" >"$report" 2>"$log" &
  bench_pid=$!
  until grep --quiet --no-messages Measuring "$log"; do
    kill -0 "$bench_pid" 2>/dev/null || fail "the load did not start: $(<"$log")"
    sleep 0.05
  done
  sleep $((load_seconds / 2))
  kill -KILL "$(<"$cluster/server-$killed_server/pid")"
  print_detail "sent SIGKILL to server $killed_server"
  wait "$bench_pid" || fail "the load reported an error: $(<"$log")"
  indent_output <"$report"
}

resolve_handles() {
  local path exit_status=0
  run_as_client B mv /run /archive
  path=$("$tetherfs" handle resolve "${config[@]}" "$first_handle")
  [[ $path == /archive/sample-1.vcf ]] || fail "the first handle resolved to $path"
  print_detail "B renamed /run to /archive: the first handle resolves to $path"

  run_as_client B rm /archive/sample-2.vcf
  run_as_client B put /archive/sample-2.vcf <<<"another file"
  "$tetherfs" handle resolve "${config[@]}" "$second_handle" &>/dev/null || exit_status=$?
  ((exit_status == 3)) || fail "expected exit status 3 (stale) for the handle, got $exit_status"
  print_detail "B deleted sample-2.vcf and reused its name: the second handle is stale"
}

trap clean_up EXIT
trap 'exit 130' INT
trap 'exit 143' TERM HUP PIPE

print_step "1. Start $server_count servers"
"$tetherfs" cluster start "$cluster" --servers "$server_count" >/dev/null
start_clients

print_step "2. Publish files: write a temporary name, then rename it"
publish_files

print_step "3. Kill a server while $client_count clients publish for $load_seconds seconds"
kill_server_under_load

print_step "4. Use the saved handles, with server $killed_server still down"
resolve_handles

print_step "5. Restart server $killed_server and check the tree"
"$tetherfs" cluster start "$cluster" >/dev/null
"$tetherfs" fsck --config "$cluster/admin.toml" | indent_output

print_step "Every answer was correct."
