#!/usr/bin/env bash
# Usage: check_model.sh MODEL EXPECTED [-DNAME[=VALUE]]...
# Searches the states of the Promela file MODEL. EXPECTED is one of:
#   correct      The search is complete and finds no error.
#   terminating  The same, and the model has no infinite run.
#   PROPERTY     The search ends at a violation of the property with this name.
set -euo pipefail

model=$(realpath "$1")
expected=$2
shift 2

# A search that ends at a violation takes less time than an optimized compilation.
compiler_options=(-O0 -DSAFETY)
# -b makes it an error to reach the depth limit.
search_options=(-b -m1000000 -n -w22)
case $expected in
  correct) compiler_options=(-O1 -DSAFETY) ;;
  terminating)
    # The models have no progress label, so every cycle is a non-progress cycle.
    compiler_options=(-O1 -DNP)
    search_options+=(-l)
    ;;
esac

work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
spin "$@" -a "$model"
gcc "${compiler_options[@]}" -w -DCOLLAPSE -DMEMLIM=16000 -o pan pan.c
# The verifier's exit status does not report errors.
./pan "${search_options[@]}" | tee output

if [[ $expected == correct || $expected == terminating ]]; then
  if ! grep --quiet 'errors: 0$' output || grep --quiet 'Search not completed' output; then
    echo "$model: expected a complete search without errors" >&2
    exit 1
  fi
elif ! grep --quiet "assertion violated $expected " output; then
  echo "$model: expected a violation of $expected" >&2
  exit 1
fi
