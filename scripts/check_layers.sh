#!/usr/bin/env bash
# Usage: check_layers.sh REPOSITORY_ROOT
# Fails if a file includes a header of a later layer, or if a directory of src/ is not a layer.
set -euo pipefail
cd "$1"

# "tetherfs" is include/tetherfs. Every other layer is a directory of src/.
layers=(tetherfs base protocol runtime metrics rpc raft storage replication metadata chunk control
  server client c_api preload vfs mount verify bench cli)
declare -A layer_indexes
for index in "${!layers[@]}"; do layer_indexes[${layers[index]}]=$index; done

exit_status=0
for directory in include/* src/*/; do
  layer=$(basename "$directory")
  if [[ ! -v layer_indexes[$layer] ]]; then
    echo "$directory: not in the layer list of $0" >&2
    exit_status=1
    continue
  fi
  while IFS=: read -r file line_number directive; do
    included_layer=${directive#*\"}
    included_layer=${included_layer%%/*}
    # An unknown prefix, such as "..", ranks after every layer.
    if ((${layer_indexes[$included_layer]:-${#layers[@]}} > ${layer_indexes[$layer]})); then
      echo "$file:$line_number: layer $layer must not depend on $included_layer" >&2
      exit_status=1
    fi
  done < <(grep --recursive --line-number --extended-regexp '^(#include|import) "' "$directory")
done
exit "$exit_status"
