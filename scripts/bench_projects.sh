#!/usr/bin/env bash
# Measures the cost of ACLs, the trash, quotas and project keys. Run it as root, alternately with both
# settings. DURATION sets the seconds of each case.
# Usage: bench_projects.sh TETHERFS_BINARY on|off
set -euo pipefail

binary=$(realpath "${1:?usage: bench_projects.sh TETHERFS_BINARY on|off}")
setting=${2:?usage: bench_projects.sh TETHERFS_BINARY on|off}
work_directory=$(mktemp -d)
mountpoints=()

# mount_all CONFIG_FILE
mount_all() {
  for mountpoint in m0 m1 m2 m3; do
    mkdir -p "$mountpoint"
    ./tetherfs mount --config "$1" "$mountpoint"
    mountpoints+=("$mountpoint")
  done
}

unmount_all() {
  for mountpoint in "${mountpoints[@]}"; do umount "$mountpoint"; done
  mountpoints=()
}

clean_up() {
  unmount_all
  ./tetherfs cluster stop cluster >/dev/null
  rm -rf --one-file-system "$work_directory"
}

# run_case NAME COMMAND...
run_case() {
  "${@:2}" --seconds "${DURATION:-5}" --json >report.json 2>errors || { cat errors >&2 && false; }
  python3 - "$1" <<'PYTHON'
import json, sys

report = json.load(open("report.json"))
server_cost = report.get("server_cpu_us_per_op")
print(f"{sys.argv[1]}: {report['renames_per_s']:.0f} files/s" + (f", {server_cost:.1f} server us/operation" if server_cost else ""))
PYTHON
}

cd "$work_directory"
chmod 755 .
cp "$binary" tetherfs
./tetherfs cluster start cluster --servers 3 --cores 4 --orphan-grace-seconds 1 >/dev/null
trap clean_up EXIT
./tetherfs configure --config cluster/admin.toml --acls "$setting" --trash-purge-percent 100 >/dev/null

# Root owns the first `depth` directories of each path, and another user publishes.
mount_all cluster/client.toml
for directory in 1: 4:/labs/oncology/results; do
  install --directory --mode=777 "m0${directory#*:}"
  options=()
  for mountpoint in "${mountpoints[@]}"; do options+=("--mount=$mountpoint${directory#*:}"); done
  for client_count in 1 64; do
    run_case "ACLs $setting, depth ${directory%:*}, $client_count clients" \
      setpriv --reuid=1000 --regid=1000 --clear-groups ./tetherfs bench publish --clients "$client_count" "${options[@]}"
  done
done
unmount_all

./tetherfs project create --config cluster/admin.toml / all --wait --trash-days "$([[ $setting == on ]] && echo 7 || echo 0)" >/dev/null
for workload in publish:512 rename-over:8; do
  run_case "trash $setting, ${workload%:*}" ./tetherfs bench "${workload%:*}" --config cluster/client.toml --clients "${workload#*:}"
done

./tetherfs project set --config cluster/admin.toml all --trash-days 0 >/dev/null
./tetherfs trash purge --config cluster/admin.toml / --since 1d >/dev/null
cp cluster/client.toml cluster/mount.toml
if [[ $setting == on ]]; then
  limits=(--config cluster/admin.toml --bytes 1P --files 1G)
  ./tetherfs quota set "${limits[@]}" --project all >/dev/null
  ./tetherfs quota set "${limits[@]}" --uid 0 >/dev/null
  ./tetherfs quota set "${limits[@]}" --project all --uid 0 >/dev/null
  ./tetherfs key issue --config cluster/admin.toml --project all cluster/project.key >/dev/null
  sed -i s/client.key/project.key/ cluster/mount.toml
fi
sleep 3 # The servers free the purged files.
run_case "quotas $setting, publish" ./tetherfs bench publish --config cluster/client.toml --clients 512
mount_all cluster/mount.toml
run_case "quotas and project key $setting, 64 clients" ./tetherfs bench publish --clients 64 "${mountpoints[@]/#/--mount=}"
