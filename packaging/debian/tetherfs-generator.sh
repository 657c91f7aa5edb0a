#!/bin/bash
# A systemd generator. Usage: tetherfs-generator.sh UNIT_DIRECTORY
# Makes the TetherFS mounts of /etc/fstab start after the servers of this host, and stop before them.
# An order before all network mounts would be a cycle if a server's data is on one.
set -euo pipefail

directory=$1/tetherfs-server@.service.d
mkdir -p "$directory"
{
  echo '[Unit]'
  while read -r target; do
    # findmnt escapes the blanks and backslashes of a path.
    echo "Before=$(systemd-escape --path --suffix=mount "$(printf %b "$target")")"
  done < <(findmnt --fstab --types tetherfs,fuse.tetherfs --noheadings --raw --output TARGET)
} > "$directory/mounts.conf"
