#!/usr/bin/env bash
# Times `holdfast quarantine` under load. A Java agent from the tests plants the defect, so the product needs no hook.
# Usage: benchmarks/quarantine.sh throw|hang [RATE [SESSION_COUNT [RESTING_ORDER_COUNT [BASE_PORT]]]]
set -euo pipefail

cd "$(dirname "${BASH_SOURCE[0]}")/.."
source bin/lib/jdk.sh
source benchmarks/drill-functions.sh
require_jdk
quantity=$([[ $1 == hang ]] && echo 666666 || echo 777777)
rate=${2:-150000} session_count=${3:-4000} resting_count=${4:-2000000} base_port=${5:-9000}
directory=$(mktemp -d)
config=(--config "$directory/cluster.toml")
trap 'bin/holdfast local down --dir "$directory" >/dev/null; rm -rf "$directory"' EXIT

"$JAVA_HOME/bin/java" system-tests/src/test/java/io/holdfast/systemtests/fixture/DefectAgent.java "$directory/defects.jar"
bin/holdfast init --dir "$directory" --matchers 5 --gateways $(((session_count + 333) / 334)) --sessions $((session_count + 1)) \
  --firms $((session_count / 10)) --symbols 1000 --base-port "$base_port" >/dev/null
reserve_session
HOLDFAST_JAVA_OPTS="-javaagent:$directory/defects.jar" bin/holdfast local up --dir "$directory" >/dev/null

bin/holdfast load --dir "$directory" --rate "$rate" --resting "$resting_count" --warm-up 5 --duration 45 --quiet >"$directory/load.txt" 2>&1 &
load_pid=$!
until bin/holdfast status "${config[@]}" --json | grep -Eo '"requests":[0-9]+' | cut -d: -f2 | sort -n | tail -1 |
  awk -v count=$((resting_count + 10 * rate)) '{exit $1 < count}'; do
  kill -0 "$load_pid"
  sleep 1
done

exec 3<>"/dev/tcp/$host/$port"
send_logon
sleep 1
start_ns=$(date +%s%N)
send_message D 2 "11=FAILING|55=SYM0999|54=1|60=$(date -u +%Y%m%d-%T)|38=$quantity|40=2|44=0.01"
until entry=$(bin/holdfast status "${config[@]}" --json | grep -Po '"failed_request":\{"entry":\K[0-9]+'); do
  kill -0 "$load_pid"
done
print_elapsed_time "status names the entry"
bin/holdfast quarantine --entry "$entry" "${config[@]}"
print_elapsed_time "the command returns"
wait "$load_pid" || echo "the load has failed"
grep -E "^(verdict|load|orders|sessions|outage) " "$directory/load.txt"
