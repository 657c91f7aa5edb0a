#!/usr/bin/env bash
# Usage: main_job_test.sh BUILD_DIRECTORY
# Runs plan.toml with three servers and two client hosts on the loopback interface.
set -euo pipefail

if [[ ${2:-} != --in-namespaces ]]; then
  unshare_command=(unshare --mount --net --pid --fork --kill-child --mount-proc)
  [[ -w /dev/fuse ]] && "${unshare_command[@]}" true || exit 77
  exec "${unshare_command[@]}" "$0" "$1" --in-namespaces
fi

tests=$(dirname "$(realpath "$0")")
tool=$tests/../../tools/main_job
directory=$(mktemp --directory)
trap 'rm -rf --one-file-system "$directory"' EXIT
run_tool() { /usr/bin/python3 -B "$tool/$1" "${@:2}"; }

ip link set lo up
run_tool prepare.py "$directory/bundle" --build-directory "$1" --cores 1 \
  --servers 127.0.1.{1,2,3} --binary "current=$1/tetherfs"
pids=()
for index in {0..4}; do
  run_tool run_host.py "$directory/bundle" "$tests/plan.toml" --host-index "$index" --host-count 5 \
    --work-directory "$directory/work-$index" --output-directory "$directory/output/host-$index" &
  pids+=($!)
done
for pid in "${pids[@]}"; do wait "$pid"; done
run_tool summarize.py "$directory/output" --verbose

# expect_line PHASE PATTERN
expect_line() {
  grep --quiet -- "$2" <<<"$(run_tool summarize.py "$directory/output" "$1")" ||
    { echo "the summary of '$1' lacks '$2'" >&2 && false; }
}
expect_line 'fixed: publish' '^  40 files,'
expect_line 'fixed: verify' '^  40 files,'
expect_line 'kill: open' '^  66 open files'
expect_line 'kill: publish' '^  kill of host-'
expect_line 'bare: publish' '^  28 files,'
[[ $(<"$directory/output/host-4/fixed.out") == 'fixed 1' ]]

# The verification must detect one changed byte.
coproc load { exec "$1/tetherfs_publish_load"; }
run_phase() {
  echo "{\"phase\": \"$1\", \"start_time\": $EPOCHREALTIME, \"file_counts\": [2]}" >&"${load[1]}"
  read -r report <&"${load[0]}"
}
tr -d '\n' >&"${load[1]}" <<END
{"name": "local", "mounts": ["$directory"], "floor_addresses": [], "host_index": 0, "host_count": 1,
 "workers": 1, "project_count": 1, "rate": 0, "seconds": 0, "files": 2, "content_bytes": 100,
 "timeout_seconds": 120}
END
echo >&"${load[1]}"
for phase in prepare publish verify; do
  run_phase "$phase"
  [[ $report == *'"errors":[]'* ]]
done
file=$directory/local/project-0/output/0-1
head --bytes 1 "$file" | LC_ALL=C tr '\000-\377' '\001-\377\000' |
  dd of="$file" conv=notrunc status=none
run_phase verify
[[ $report == *'0-1 has wrong content'* ]]
