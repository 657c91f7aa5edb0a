#!/usr/bin/env bash
# Times a warm `import numpy, pandas` from the local disk, from an ordinary tree, and from a sealed
# one, in turn. Prints the median time of each, and the daemon's replies. Run it as root.
#
#   scripts/bench_sealed_tree.sh BINARY [ROUND_COUNT]
set -euo pipefail

binary=$(realpath "${1:?usage: $0 BINARY [ROUND_COUNT]}")
round_count=${2:-7}
directory=$(mktemp -d)
cd "$directory"
clean_up() {
  umount shared own || true
  sleep 2
  "$binary" cluster stop cluster
  rm -rf --one-file-system "$directory"
}
trap clean_up EXIT

mkdir local shared own
cp -a /usr/lib/python3/dist-packages/{numpy,pandas,dateutil,pytz,six.py} local
find local -name tests -prune -exec rm -r {} +
/usr/bin/python3 -m compileall -q local
"$binary" cluster start cluster --cores 1 >/dev/null
config=(--config cluster/client.toml)
"$binary" fs mkdir "${config[@]}" /envs
for name in ordinary sealed; do "$binary" fs import "${config[@]}" local /envs/$name >/dev/null; done
time "$binary" fs seal "${config[@]}" /envs/sealed
"$binary" mount "${config[@]}" --foreground shared &
shared_daemon=$!
"$binary" mount "${config[@]}" --foreground --read-only --subdir /envs/sealed own &
own_daemon=$!
until mountpoint -q shared && mountpoint -q own; do sleep 0.1; done

count_replies() { awk '/^syscw/ { count += $2 } END { print count }' /proc/{$shared_daemon,$own_daemon}/io; }
trees=(local shared/envs/ordinary shared/envs/sealed own)
for round in $(seq 0 "$round_count"); do
  for tree in "${trees[@]}"; do
    initial_count=$(count_replies)
    start_time=$(date +%s%3N)
    PYTHONPATH=$directory/$tree /usr/bin/python3 -S -c 'import numpy, pandas'
    if ((round > 0)); then
      echo "$tree $(($(date +%s%3N) - start_time)) ms, $(($(count_replies) - initial_count)) replies" >>results
    fi
  done
done
for tree in "${trees[@]}"; do grep "^$tree " results | sort -nk2 | sed -n "$((round_count / 2 + 1))p"; done
