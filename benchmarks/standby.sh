#!/usr/bin/env bash
# Promotes a standby that is a round trip of 20 ms from a loaded venue, in two network namespaces.
# It needs root, and Debian's iproute2, vde-switch and vde-wirefilter.
# Usage: benchmarks/standby.sh [RATE [SESSION_COUNT [RESTING_ORDER_COUNT]]]
set -euo pipefail

cd "$(dirname "${BASH_SOURCE[0]}")/.."
source benchmarks/drill-functions.sh
venue_host=10.77.0.1 standby_host=10.77.0.2

# These two steps run inside a namespace.
if [[ ${1:-} == place_order || ${1:-} == cancel_order ]]; then
  exec 3<>"/dev/tcp/$2/$3"
  send_logon
  if [[ $1 == place_order ]]; then
    send_message D 2 "11=KEPT|55=SYM0000|54=1|60=$(date -u +%Y%m%d-%T)|38=1|40=2|44=0.01|59=1"
  else
    send_message F 2 "11=CANCEL|41=KEPT|55=SYM0000|54=1|60=$(date -u +%Y%m%d-%T)"
  fi
  expected_field=$([[ $1 == place_order ]] && echo 150=0 || echo 150=4)
  while read -r -t 60 -d $'\001' field <&3; do
    [[ $field != "$expected_field" ]] || exit 0
  done
  exit 1
fi

rate=${1:-10000} session_count=${2:-400} resting_count=${3:-300000}
directory=$(mktemp -d)
config=(--config "$directory/cluster.toml")
venue=holdfast-venue-$$ standby=holdfast-standby-$$

kill_namespace() {
  ip netns pids "$1" | xargs -r kill -KILL
}
trap 'for name in $venue $standby; do kill_namespace $name; ip netns delete $name; done; sleep 1; rm -rf "$directory"' EXIT

bin/holdfast init --dir "$directory" --matchers 3 --gateways 2 --sessions $((session_count + 1)) --firms $((session_count / 10)) \
  --symbols 1000 --learners 1 --matcher-hosts $venue_host --gateway-hosts $venue_host --learner-hosts $standby_host >/dev/null
bin/holdfast init-standby "${config[@]}" --matcher-hosts $standby_host --gateway-hosts $standby_host --learner-hosts $standby_host >/dev/null
reserve_session
export sender target username password

ip netns add $venue
ip netns add $standby
ip netns exec $venue vde_switch --daemon --hub --tap near --sock "$directory/switch" </dev/null >/dev/null 2>&1
ip netns exec $venue setsid -f sh -c "sleep infinity | wirefilter -v $directory/switch:tap://far -d 10" </dev/null >/dev/null 2>&1
sleep 1
ip -n $venue link set far netns $standby
for row in "$venue near $venue_host" "$standby far $standby_host"; do
  read -r name device address <<<"$row"
  ip -n "$name" address add "$address/24" dev "$device"
  ip -n "$name" link set "$device" up
  ip -n "$name" link set lo up
  # The taps disappear with the venue's processes.
  ip -n "$name" address add "$address/32" dev lo
done

for node in matcher-{0,1,2} gateway-{0,1} learner-0; do
  bin/holdfast format "${config[@]}" --node $node --data-dir "$directory/$node" >/dev/null
  ip netns exec "$([[ $node == learner-0 ]] && echo $standby || echo $venue)" bin/holdfast local start --dir "$directory" $node >/dev/null
done
for _ in {1..60}; do
  [[ $(ip netns exec $venue bin/holdfast status "${config[@]}" --json) =~ recovering|unreachable|no-leader ]] || break
  sleep 1
done
ip netns exec $venue "$0" place_order "$host" "$port"

ip netns exec $venue bin/holdfast load --dir "$directory" --rate "$rate" --resting "$resting_count" --warm-up 10 --duration 600 >"$directory/load.txt" 2>&1 &
disown
until grep -q '^timed' "$directory/load.txt"; do
  kill -0 $!
  sleep 1
done
metrics_port=$(grep -A8 '^\[\[learner' "$directory/cluster.toml" | grep -Pom1 'metrics_port = \K[0-9]+')
for _ in {1..100}; do
  ip netns exec $standby curl -s "$standby_host:$metrics_port/metrics" "127.0.0.1:$metrics_port/metrics" | grep -Pom1 '^holdfast_learner_lag_milliseconds \K[0-9]+' || true
  sleep 0.2
done | sort -n | awk '{lag[NR] = $1} END {print "lag: median " lag[int(NR / 2)] " ms, maximum " lag[NR] " ms of " NR " samples"}'
tail -1 "$directory/load.txt"

ip -n $venue link set near down
start_ns=$(date +%s%N)
echo "the venue is lost at $(date -u +%FT%T.%NZ)"
kill_namespace $venue
ip netns exec $standby bin/holdfast promote-standby learner-0 --accept-data-loss "${config[@]}"
print_elapsed_time "the command returns"
IFS=, read -r _ _ _ _ host port _ < <(sed -n 2p "$directory/standby/brokers.csv")
ip netns exec $standby "$0" cancel_order "$host" "$port"
print_elapsed_time "a cancel is confirmed"
echo "sessions with a boundary: $(tail -n +2 "$directory/standby/last-reports.csv" | grep -vc '^""')"
