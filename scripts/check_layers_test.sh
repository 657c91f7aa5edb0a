#!/usr/bin/env bash
# Shows that check_layers.sh accepts an include of an earlier layer and rejects each violation.
set -euo pipefail

checker=$(realpath "$(dirname "$0")/check_layers.sh")
root=$(mktemp --directory)
trap 'rm -rf "$root"' EXIT

# Runs the checker on a tree whose only file is $1, which includes the header $2.
check_include() {
  rm -rf "${root:?}"/*
  mkdir --parents "$root/include/tetherfs" "$root/src/base" "$root/$(dirname "$1")"
  echo "#include \"$2\"" >"$root/$1"
  "$checker" "$root"
}

expect_violation() {
  local output
  if output=$(check_include "$1" "$2" 2>&1) || [[ $output != *"$3"* ]]; then
    echo "$1 includes $2: expected a failure with \"$3\", got \"$output\"" >&2
    exit 1
  fi
}

check_include src/server/server.cpp raft/log.h
check_include src/raft/node.cpp raft/log.h
expect_violation src/raft/node.cpp server/server.h "layer raft must not depend on server"
expect_violation src/metadata/operations/rename.cpp client/client.h "must not depend on client"
expect_violation include/tetherfs/client.h base/ids.h "layer tetherfs must not depend on base"
expect_violation src/raft/node.cpp ../server/server.h "must not depend on .."
expect_violation src/utilities/strings.cpp base/ids.h "not in the layer list"
