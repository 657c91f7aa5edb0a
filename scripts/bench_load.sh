#!/usr/bin/env bash
# Usage: bench_load.sh CLIENT_CONFIG RATE[,RATE...] [BENCH_OPTION...]
# Runs `tetherfs bench mix --no-cache` at each offered RATE, in operations per second, and prints one
# line of CSV for each. A RATE of 0 is a closed loop. $TETHERFS names the program.
set -euo pipefail

if (($# < 2)) || [[ ! $2 =~ ^[0-9]+(,[0-9]+)*$ ]]; then
  echo "usage: $0 CLIENT_CONFIG RATE[,RATE...] [BENCH_OPTION...]" >&2
  exit 2
fi
fields=(ops_per_s p50_ms p99_ms p999_ms max_ms server_cpu_us_per_op)

(IFS=, && echo "offered_ops_per_s,${fields[*]}")
for rate in ${2//,/ }; do
  options=("${@:3}")
  [[ $rate == 0 ]] || options+=(--rate "$rate")
  report=$("${TETHERFS:-tetherfs}" bench mix --config "$1" --no-cache --json "${options[@]}")
  line=$rate
  for field in "${fields[@]}"; do
    if [[ ! $report =~ \"$field\":\ *([0-9.e+-]+) ]]; then
      echo "the report for rate $rate has no field $field" >&2
      exit 1
    fi
    line+=$(LC_ALL=C printf ',%.2f' "${BASH_REMATCH[1]}")
  done
  echo "$line"
done
