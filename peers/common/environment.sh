# Sourced by each run.sh, in its own directory. The harnesses use consecutive CPUs, from the first
# allowed one, so taskset selects them.

source ../../bin/find-jdk.sh
find_jdk java || exit 2
java=${PEER_JAVA_HOME:-$JAVA_HOME}/bin/java

IFS=- read -r first_cpu last_cpu < <(sed -n 's/^Cpus_allowed_list:\s*\([0-9-]*\).*/\1/p' /proc/self/status)
cpu_count=$((${last_cpu:-$first_cpu} - first_cpu + 1))

require_cpus() {
  ((cpu_count >= $1)) && return
  echo "compare: this harness needs $1 consecutive CPUs, but has $cpu_count" >&2
  exit 2
}

# Both systems resolve the host's own name when they start.
echo "127.0.0.1 localhost $HOSTNAME" >target/hosts
common_java_options=(-cp 'target/classes:target/dependency/*' -Djdk.net.hosts.file=target/hosts)
