#!/usr/bin/env bash
# Measures the slowest `mix` operation through each fault of one of three local servers, and through
# its return, at $LOAD_PERCENT (70) of the peak load of the other two. Needs root, for a private
# network namespace.
# Usage: [LOAD_PERCENT=N | RATE=N] [CLIENTS=N] [OUTAGE_SECONDS=N] bench_stalls.sh TETHERFS [kill|pause|cut-off|drain|slow...]
set -euo pipefail

[[ -v IS_NETWORK_PRIVATE ]] || IS_NETWORK_PRIVATE=1 exec unshare --net "$0" "$@"

faults=("${@:2}")
((${#faults[@]})) || faults=(kill pause cut-off drain slow)
readonly kFaultSecond=2 kRecoverySeconds=7 kServerUid=64003
return_second=$((kFaultSecond + ${OUTAGE_SECONDS:-3}))
scratch=$(mktemp -d)
tetherfs=$scratch/tetherfs
cluster=$scratch/cluster
server=$cluster/server-3

# Leaves server 3 stopped. Each run has a new cluster, so that all have the same peak load.
start_cluster() {
  "$tetherfs" cluster start "$cluster" --cores 4 >/dev/null
  signal_server KILL
  sleep 0.5
}

stop_cluster() {
  end_throttling
  signal_server CONT 2>/dev/null || true
  "$tetherfs" cluster stop "$cluster" >/dev/null
  rm -rf "$cluster"
}

clean_up() {
  [[ ! -d $cluster ]] || stop_cluster
  rm -rf "$scratch"
}

signal_server() { kill "-$1" "$(<"$server/pid")"; }

# The server has a uid of its own, so that a routing rule can select its packets.
start_server() {
  chown -R "$kServerUid" "$server"
  setpriv --reuid "$kServerUid" --inh-caps +dac_override --ambient-caps +dac_override \
    "$tetherfs" server --config "$server/server.toml" &>>"$server/server.log" &
  echo $! >"$server/pid"
  disown
}

change_drop_rule() {
  ip rule "$1" priority 1 uidrange "$kServerUid-$kServerUid" blackhole
}

wait_until_healthy() {
  for _ in {1..300}; do
    if "$tetherfs" status --config "$cluster/admin.toml" &>/dev/null; then return; fi
    sleep 0.2
  done
  echo "the cluster is not healthy after 60 s" >&2
  return 1
}

run_mix() {
  "$tetherfs" bench mix --config "$cluster/client.toml" --no-cache --clients "${CLIENTS:-1024}" --threads 8 \
    --files 20000 --no-server-figures --json "$@" 2>"$scratch/log" || { cat "$scratch/log" >&2 && false; }
}

# Stops the server for 60 of every 80 ms.
throttle_server() {
  perl -MTime::HiRes=sleep -e 'while (kill STOP => @ARGV) { sleep 0.06; kill CONT => @ARGV; sleep 0.02 }' \
    "$(<"$server/pid")" &
  throttle_pid=$!
}

end_throttling() {
  [[ -v throttle_pid ]] || return 0
  kill "$throttle_pid"
  wait "$throttle_pid" || true
  unset throttle_pid
}

inject_fault() {
  case $1 in
    kill) signal_server KILL ;;
    pause) signal_server STOP ;;
    slow) throttle_server ;;
    cut-off) change_drop_rule add ;;
    drain) "$tetherfs" drain --config "$cluster/admin.toml" 3 >/dev/null ;;
    *) echo "unknown fault '$1'" >&2 && false ;;
  esac
}

end_fault() {
  case $1 in
    kill) start_server ;;
    pause) signal_server CONT ;;
    slow) end_throttling && signal_server CONT ;;
    cut-off) change_drop_rule delete ;;
    drain) "$tetherfs" undrain --config "$cluster/admin.toml" 3 >/dev/null ;;
  esac
}

sleep_until() { perl -MTime::HiRes=time,sleep -e 'sleep $ARGV[0] - time if $ARGV[0] > time' "$1"; }

measure_fault() {
  local start_time=$((EPOCHSECONDS + 6))
  run_mix --rate "$RATE" --start-time "$start_time" --seconds $((return_second + kRecoverySeconds)) \
    --timeline-ms 500 >"$scratch/report" &
  local bench_pid=$!
  sleep_until $((start_time + kFaultSecond))
  inject_fault "$1"
  sleep_until $((start_time + return_second))
  end_fault "$1"
  wait "$bench_pid"
  perl -MJSON::PP -MList::Util=max -0777 -sne '
    my @timeline = @{decode_json($_)->{timeline}};
    my @phases;
    push @{$phases[($_->{start_s} >= $start) + ($_->{start_s} >= $end)]}, $_->{max_ms} for @timeline;
    printf "%s: slowest operation %.0f ms before, %.0f ms during, %.0f ms after the return\n",
      $fault, map { max @$_ } @phases;
    print "  per 500 ms:", (map { sprintf " %.0f", $_->{max_ms} } @timeline), "\n"' \
    -- -fault="$1" -start="$kFaultSecond" -end="$return_second" "$scratch/report"
}

cp "$1" "$tetherfs"
ip link set lo up
# The drop rule must precede the rule for local addresses.
ip rule add priority 2 table local
ip rule delete priority 0
trap clean_up EXIT
if [[ ! -v RATE ]]; then
  start_cluster
  RATE=$(run_mix --seconds 6 | perl -MJSON::PP -0777 -ne 'print int decode_json($_)->{ops_per_s}')
  RATE=$((RATE * ${LOAD_PERCENT:-70} / 100))
  stop_cluster
fi
echo "load: $RATE operations/s"
for fault in "${faults[@]}"; do
  start_cluster
  start_server
  wait_until_healthy
  measure_fault "$fault"
  stop_cluster
done
