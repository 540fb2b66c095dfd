#!/usr/bin/env bash
# Times the book or the pipeline of exchange-core. bin/compare builds it.
# Usage: run.sh book | run.sh (latency|throughput) WARMUP_RATE:SECONDS WARMUP_RATE:SECONDS RATE:SECONDS...
set -euo pipefail
cd "$(dirname "$(realpath "$0")")"
source ../common/environment.sh
java_options=("${common_java_options[@]}" -Xms8g -Xmx8g ${GC_OPTIONS:--XX:+UseParallelGC -Xmn4g -XX:ParallelGCThreads=4}
  -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:-UsePerfData
  -Dpeer.first.cpu="$first_cpu" ${EXTRA_JAVA_OPTIONS:-})
for package in java.lang java.lang.reflect java.nio java.io java.util sun.nio.ch jdk.internal.misc jdk.internal.ref; do
  java_options+=(--add-opens "java.base/$package=ALL-UNNAMED")
done
if [ "$1" = book ]; then
  require_cpus 2
  main_class=BookBenchmark
else
  require_cpus 12
  main_class=PipelineBenchmark
fi
exec timeout 150 "$java" "${java_options[@]}" "dev.novara.peers.exchangecore.$main_class" "$@"
