#!/usr/bin/env bash
# Compares the values of `tetherfs mount --kernel-cache` on three local servers and four mounts.
# Usage: bench_kernel_cache.sh TETHERFS [SECONDS [LEVEL...]]
set -euo pipefail

tetherfs=$(realpath "$1")
seconds=${2:-5}
levels=("${@:3}")
((${#levels[@]})) || levels=(none names attributes)
scratch=$(mktemp -d)
config=$scratch/cluster/client.toml
mounts=("$scratch"/mount-{1,2,3,4})

unmount_all() {
  for mount in "${mounts[@]}"; do fusermount3 -uzq "$mount" || true; done
}

clean_up() {
  unmount_all
  "$tetherfs" cluster stop "$scratch/cluster" >/dev/null
  rm -rf --one-file-system "$scratch"
}

# Prints the mean time of one thread's stat of a file at depth $1.
time_stat() {
  local path
  path=${mounts[0]}$(printf '/d%.0s' $(seq "$1"))
  path=${path%/d}/file
  mkdir -p "$(dirname "$path")" && touch "$path"
  perl -MTime::HiRes=time -e '
    my ($path, $depth) = @ARGV;
    my ($count, $end) = (0, time + 1);
    for (; time < $end; ++$count) { stat $path or die "$path: $!" }
    printf " stat at depth %d: %.0f us;", $depth, 1e6 / $count' "$path" "$1"
}

run_workload() {
  "$tetherfs" bench "$@" --config "$config" "${mounts[@]/#/--mount=}" --seconds "$seconds" --json 2>"$scratch/log" |
    perl -MJSON::PP -0777 -sne '
      my $result = decode_json($_);
      printf " %s: %.0f/s, p99 %.1f ms;", $name, @$result{qw(ops_per_s p99_ms)}' -- -name="$1 x$3" ||
    { cat "$scratch/log" >&2 && false; }
}

trap clean_up EXIT
mkdir "${mounts[@]}"
"$tetherfs" cluster start "$scratch/cluster" --cores 4 >/dev/null
for level in "${levels[@]}"; do
  for mount in "${mounts[@]}"; do "$tetherfs" mount --config "$config" --kernel-cache "$level" "$mount"; done
  printf '%s:' "$level"
  run_workload mix --clients 64 --files 5000
  run_workload publish --clients 64
  for depth in 1 9 30; do time_stat "$depth"; done
  echo
  unmount_all
done
