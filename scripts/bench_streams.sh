#!/usr/bin/env bash
# Measures large files on a new local cluster with four mounts: the bandwidth of the `stream`
# workload, and the latency of stat on a mount while four processes stream writes to it.
# Usage: bench_streams.sh TETHERFS_BINARY [ROUND_COUNT]
set -euo pipefail

tetherfs=$(realpath "${1:?usage: bench_streams.sh TETHERFS_BINARY [ROUND_COUNT]}")
round_count=${2:-3}
work_directory=$(mktemp -d)
mounts=(m1 m2 m3 m4)

clean_up() {
  for mount in "${mounts[@]}"; do umount "$mount" || true; done
  "$tetherfs" cluster stop cluster >/dev/null
  rm -rf --one-file-system "$work_directory"
}

measure_bandwidth() {
  "$tetherfs" bench stream "${mounts[@]/#/--mount=}" --content-bytes 134217728 2>/dev/null |
    grep bandwidth
}

# Each millisecond, calls stat on one file that the mount has cached and on one that it has not.
measure_stat_latency() {
  local directory=files-$1
  mkdir "m2/$directory"
  (cd "m2/$directory" && seq 0 1999 | xargs touch)
  python3 - "m1/$directory" <<'PYTHON'
import os, subprocess, sys, time

os.stat(f"{sys.argv[1]}/0")
writers = [subprocess.Popen(["dd", "if=/dev/zero", f"of=m1/stream-{index}", "bs=1M", "count=512",
                             "conv=fsync", "status=none"]) for index in range(4)]
latencies = {"cached": [], "uncached": []}
for index in range(1, 2000):
    if all(writer.poll() is not None for writer in writers):
        break
    for kind, name in (("cached", 0), ("uncached", index)):
        start_time = time.perf_counter()
        os.stat(f"{sys.argv[1]}/{name}")
        latencies[kind].append(1000 * (time.perf_counter() - start_time))
    time.sleep(0.001)
for kind, values in latencies.items():
    values.sort()
    print(f"stat {kind:9} {len(values)} calls, p50 {values[len(values) // 2]:.2f} ms, "
          f"p99 {values[len(values) * 99 // 100]:.1f} ms, max {values[-1]:.1f} ms")
sys.exit(any([writer.wait() for writer in writers]))
PYTHON
  truncate -s 0 m1/stream-*
}

cd "$work_directory"
"$tetherfs" cluster start cluster --servers 3 --cores 4 >/dev/null
trap clean_up EXIT
for mount in "${mounts[@]}"; do
  mkdir "$mount"
  "$tetherfs" mount --config cluster/client.toml "$mount"
done
for ((round = 0; round < round_count; ++round)); do measure_bandwidth; done
for ((round = 0; round < round_count; ++round)); do measure_stat_latency "$round"; done
