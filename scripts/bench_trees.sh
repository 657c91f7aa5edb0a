#!/usr/bin/env bash
# Usage: bench_trees.sh TETHERFS FILE_COUNT mount|tools|diff
# Starts a temporary cluster of the program TETHERFS, preloads the tree of `bench mix`, and prints
# one line of seconds. It needs root.
#
#   mount  du, find and rm -r through a mount
#   tools  fs du, fs find and fs rm --recursive
#   diff   snapshot diff of 1,000 changes, three times
#
# With BACKUP_DIRECTORY set, `diff` also times a first and three incremental backups into it.
set -euo pipefail

if (($# != 3)) || [[ ! $3 =~ ^(mount|tools|diff)$ ]]; then
  echo "usage: $0 TETHERFS FILE_COUNT mount|tools|diff" >&2
  exit 2
fi
tetherfs=$(realpath "$1")
directory=$(mktemp --directory)
cd "$directory"
trap 'cd /; umount --lazy "$directory/mount"; "$tetherfs" cluster stop "$directory/cluster" >/dev/null
      rm -rf "$directory"' EXIT
mkdir mount
"$tetherfs" cluster start cluster --cores 4 >/dev/null
config=(--config cluster/admin.toml)
"$tetherfs" mount --config cluster/client.toml mount
"$tetherfs" bench mix "${config[@]}" --files "$2" --seed 1 --operations 1 --clients 1024 >/dev/null
top=$(ls mount)

# Usage: time_command NAME COMMAND...
time_command() {
  local start=${EPOCHREALTIME/./} milliseconds
  "${@:2}" >output
  milliseconds=$(((${EPOCHREALTIME/./} - start) / 1000))
  printf '%s=%d.%03d ' "$1" $((milliseconds / 1000)) $((milliseconds % 1000))
}

# Of the 1,000 files in `paths`, a third each is appended to, given a mode, or renamed.
change_files() {
  local index=0 path
  while read -r path; do
    case $((index++ % 3)) in
      0) echo "$1" >>"mount$path" ;;
      1) chmod "60$1" "mount$path" ;;
      2) mv "mount$path" "mount$path.$1" && path=$path.$1 ;;
    esac
    echo "$path"
  done <paths >new_paths
  mv new_paths paths
}

case $3 in
  mount)
    time_command du du -s "mount/$top"
    time_command find find "mount/$top"
    printf 'entries=%d ' "$(wc -l <output)"
    time_command rm rm -r "mount/$top"
    ;;
  tools)
    time_command du "$tetherfs" fs du "${config[@]}" "/$top"
    time_command find "$tetherfs" fs find "${config[@]}" "/$top"
    printf 'entries=%d ' "$(($(wc -l <output) + 1))"
    time_command rm "$tetherfs" fs rm "${config[@]}" --recursive "/$top"
    ;;
  diff)
    "$tetherfs" fs find "${config[@]}" "/$top" --type f | shuf -n 1000 >paths
    backup=("$tetherfs" backup run "${config[@]}" "mount/$top" "${BACKUP_DIRECTORY:-}")
    if [[ -v BACKUP_DIRECTORY ]]; then time_command first_backup "${backup[@]}"; fi
    "$tetherfs" snapshot create "${config[@]}" 0 >/dev/null
    for round in 1 2 3; do
      change_files "$round"
      "$tetherfs" snapshot create "${config[@]}" "$round" >/dev/null
      time_command diff "$tetherfs" snapshot diff "${config[@]}" "$((round - 1))" "$round" "/$top"
      printf 'changes=%d ' "$(wc -l <output)"
      if [[ -v BACKUP_DIRECTORY ]]; then time_command backup "${backup[@]}"; fi
    done
    ;;
esac
echo
