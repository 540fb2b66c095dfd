#!/usr/bin/env bash
# Runs one Aeron Cluster on loopback UDP ports 23100-23190, and loads it. bin/compare builds it.
# Usage: [NODE_COUNT=5] [SYNC_LEVEL=0] [TIMEOUTS=default|tight] run.sh WARMUP_RATE:SECONDS WARMUP_RATE:SECONDS (RATE:SECONDS | failover)...
set -euo pipefail
cd "$(dirname "$(realpath "$0")")"
source ../common/environment.sh
require_cpus 12
NODE_COUNT=${NODE_COUNT:-5} SYNC_LEVEL=${SYNC_LEVEL:-0} TIMEOUTS=${TIMEOUTS:-default}
MTU=${MTU:-32k} TERM_LENGTH=${TERM_LENGTH:-16m} WINDOW_LENGTH=${WINDOW_LENGTH:-2m} HEARTBEAT_TIMEOUT_MS=${HEARTBEAT_TIMEOUT_MS:-250}
log_directory=target/logs
mkdir -p "$log_directory"
rm -f "$log_directory"/node*.log
memory_directory=$(mktemp -d /dev/shm/aeron-peer.XXXXXX)
# The same file system as that of Novara's replicas in a benchmark.
data_directory=$(mktemp -d "${TMPDIR:-/var/tmp}/aeron-peer.XXXXXX")
node_pids=()
stop_nodes() {
  for pid in $(jobs -pr); do kill -9 "$pid" || true; done
  wait; rm -rf "$data_directory" "$memory_directory"
} 2>/dev/null
trap stop_nodes EXIT
java_options=("${common_java_options[@]}" -Xms512m -Xmx512m -XX:+UseSerialGC -XX:+AlwaysPreTouch -XX:-UsePerfData -XX:CICompilerCount=2
  -XX:+UnlockDiagnosticVMOptions -XX:GuaranteedSafepointInterval=300000 -Djava.net.preferIPv4Stack=true
  --add-opens java.base/jdk.internal.misc=ALL-UNNAMED --add-opens java.base/java.util.zip=ALL-UNNAMED
  --add-opens java.base/sun.nio.ch=ALL-UNNAMED
  -Dagrona.disable.bounds.checks=true -Daeron.term.buffer.sparse.file=false -Daeron.pre.touch.mapped.memory=true
  -Daeron.mtu.length=8k -Daeron.ipc.mtu.length=8k -Dpeer.channel.options="term-length=$TERM_LENGTH|mtu=$MTU"
  -Daeron.socket.so_sndbuf=4m -Daeron.socket.so_rcvbuf=4m -Daeron.rcv.initial.window.length="$WINDOW_LENGTH"
  -Daeron.archive.file.sync.level="$SYNC_LEVEL" -Daeron.archive.catalog.file.sync.level="$SYNC_LEVEL"
  -Daeron.cluster.file.sync.level="$SYNC_LEVEL" ${EXTRA_JAVA_OPTIONS:-})
if [ "$TIMEOUTS" = tight ]; then
  java_options+=(-Daeron.cluster.leader.heartbeat.timeout="${HEARTBEAT_TIMEOUT_MS}ms"
    -Daeron.cluster.leader.heartbeat.interval="$((HEARTBEAT_TIMEOUT_MS / 10))ms"
    -Daeron.cluster.election.timeout="${HEARTBEAT_TIMEOUT_MS}ms"
    -Daeron.cluster.election.status.interval="$((HEARTBEAT_TIMEOUT_MS / 10))ms"
    -Daeron.cluster.startup.canvass.timeout=5s -Dpeer.failover.timeout.s=6)
fi
if [ "${PREFAULT_GIB:=0}" -gt 0 ]; then
  python3 prefault_memory.py "$PREFAULT_GIB" > "$data_directory/prefault.log" &
  for _ in $(seq 400); do [ -s "$data_directory/prefault.log" ] && break; sleep 0.1; done
fi
# Per-node CPU offsets: sender (or shared driver), archive, consensus module, service, optional receiver.
# Offset 9 runs background threads; offsets 10 and 11 run the client driver and the client.
if [[ " $* " == *" failover "* ]]; then
  default_layout="0,1,1,1 2,3,3,3 4,5,5,5 6,7,7,7 8,9,9,9"
else
  java_options+=(-Daeron.cluster.appointed.leader.id=0)
  if [ "$NODE_COUNT" = 5 ] && ((cpu_count >= 24)); then default_layout="0,1,2,3,4 5,6,7,8 12,13,14,15 16,17,18,19 20,21,22,23"
  elif [ "$NODE_COUNT" = 5 ]; then default_layout="0,1,2,3,4 5,5,5,5 6,6,6,6 7,7,7,7 8,8,8,8"
  else default_layout="0,1,2,3,4 5,6,6,6 7,8,8,8"; fi
fi
layout=(${CPU_LAYOUT:-$default_layout})
for ((member_id = 0; member_id < NODE_COUNT; member_id++)); do
  cpus=$(for offset in ${layout[member_id]//,/ }; do echo $((first_cpu + offset)); done | paste -sd,)
  "$java" "${java_options[@]}" dev.novara.peers.aeron.EchoNode "$member_id" "$NODE_COUNT" "$memory_directory" "$data_directory" "$cpus" \
    > "$log_directory/node$member_id.log" 2>&1 &
  node_pids+=($!)
done
for _ in $(seq 200); do grep -qs role=LEADER "$log_directory"/node[0-$((NODE_COUNT - 1))].log && break; sleep 0.1; done
echo "# nodes=$NODE_COUNT sync_level=$SYNC_LEVEL timeouts=$TIMEOUTS prefault_gib=$PREFAULT_GIB mtu=$MTU term=$TERM_LENGTH window=$WINDOW_LENGTH layout=${layout[*]} ${EXTRA_JAVA_OPTIONS:-}"
timeout 90 "$java" "${java_options[@]}" dev.novara.peers.aeron.LoadClient "$memory_directory" "$((first_cpu + 10)),$((first_cpu + 11)),$((first_cpu + 9))" \
  "$(IFS=,; echo "${node_pids[*]}")" "$@"
