#!/usr/bin/env bash
# Runs one experiment of docs/performance/lookups.md. "fresh", "billion", "wide", "minio" and "covering" need 32 cores and 120 GB of memory,
# and the others 8 cores and 32 GB.
# ROWS makes the table of "billion" or "wide" smaller.
# Usage: lookups.sh fresh|billion|wide|minio|covering|delay|soak|standing|settling|tail|hot-key
set -euo pipefail
tidemark=$(dirname "$(readlink -f "$0")")/../../bin/tidemark
dir=${BENCH_DIR:-/dev/shm/tidemark-lookups}
experiment=$1
shift
mkdir -p "$dir"

# Three servers of four cores and one worker of six. The writers, the askers and MinIO share the other fourteen.
on_cluster() {
  taskset -c 18-31 "$tidemark" bench "$@" --dir "$dir" --servers 3 --server-cpus 0-3/4-7/8-11 --cpus 12-17 \
    --server-heap-mib 4096 --server-jvm=-Xms4g --worker-heap-mib 6144
}

# The benchmark has the last two of eight cores. Heaps are touched at the start, which is slow on a virtual machine.
on_eight_cores() {
  TIDEMARK_JAVA_OPTS="-Xms4g -Xmx4g -XX:+AlwaysPreTouch" taskset -c 6-7 "$tidemark" bench "$@" --dir "$dir" \
    --server-heap-mib 2048 --server-jvm=-Xms2g --server-jvm=-XX:+AlwaysPreTouch --worker-heap-mib 3072
}

generate() {
  "$tidemark" bench generate --data "$dir/data" "$@" >/dev/null
}

case $experiment in
  fresh)
    TIDEMARK_JAVA_OPTS="-Xms6g -Xmx6g -XX:+AlwaysPreTouch" on_cluster lookup --store-delay --covering --rows 10000000 --server-jvm=-XX:+AlwaysPreTouch \
      --hold-seconds 0 --keys-per-second 10000 --postcodes-per-second 0 --warm-seconds 39 --lookup-seconds 12 --windows hot,uniform,batches,overload,kill "$@"
    ;;
  billion)
    generate --rows "${ROWS:-1000000000}"
    on_cluster lookup --data "$dir/data" --rows "${ROWS:-1000000000}" --node-arg=--cache-mib=640 --keys-per-second 5000 \
      --postcodes-per-second 2 --warm-seconds 45 --lookup-seconds 15 \
      --windows keys,keys,keys,uniform,postcodes,mixed,freeze,kill
    ;;
  wide)
    generate --table wide --rows "${ROWS:-12000000}"
    TIDEMARK_JAVA_OPTS=-Xmx10g on_cluster lookup --data "$dir/data" --table wide --rows "${ROWS:-12000000}" --keys-per-second 5000 --postcodes-per-second 0 \
      --warm-seconds 36 --lookup-seconds 15 --windows keys,keys
    ;;
  minio)
    on_cluster lookup --minio --log-minio --minio-cpus 26-31 --rows 100000000 --keys-per-second 5000 \
      --postcodes-per-second 0 --warm-seconds 81 --lookup-seconds 15 --windows keys,uniform,keys,keys \
      --node-arg=--disk-cache-mib="${1:-12288}"
    ;;
  covering)
    # Run it once as it is and once with --covering. It keeps up to 60 GB in $dir.
    generate --rows 300000000
    taskset -c 24-31 "$tidemark" bench lookup --dir "$dir" --data "$dir/data" --rows 300000000 --servers 2 \
      --server-cpus 0-3/4-7 --cpus 8-23 --server-heap-mib 4096 --server-jvm=-Xms4g --worker-heap-mib 16384 \
      --keys-per-second 1000 --postcodes-per-second 2 --postcode-rows 10000 --limit 20000 --warm-seconds 24 \
      --lookup-seconds 20 --windows keys,postcodes "$@"
    ;;
  delay)
    generate --rows 100000000
    on_eight_cores lookup --servers 3 --server-cpus 0-1/2-3/4-5 --cpus 6-7 --store-delay --data "$dir/data" \
      --rows 100000000 --keys-per-second 5000 --postcodes-per-second 0 --warm-seconds 0 --lookup-seconds 20 \
      --windows cold,cold,cold
    ;;
  soak)
    # The standard ingest in miniature: a sixtieth of the rows, and time 7.5 times as fast.
    on_eight_cores soak --servers 2 --server-cpus 0-1/2-3 --cpus 4-5 --worker-jvm=-Xms3g --worker-jvm=-XX:+AlwaysPreTouch \
      --rows 50000000 --rate 7.5 --rush 6 --rows-per-commit 150 --retain-seconds 8 --hold-seconds 16 \
      --node-arg=--set=upkeep_millis=8000 --node-arg=--set=small_run_rows=4369 --node-arg=--cache-mib=64 \
      --keys-per-second 1000 --postcodes-per-second 0 --lookup-seconds 24 "$@"
    ;;
  standing)
    "$tidemark" bench soak --dir "$dir" --data "$dir/data" --rows 100000000 --server-heap-mib 1536 \
      --worker-heap-mib 3072 --early-commits 1 --late-commits 1000 --keys-per-second 10 --postcodes-per-second 0.1 \
      --lookup-seconds 1 "$@"
    ;;
  settling)
    generate --rows 100000000
    for rows in 18000 4500 1125; do
      for rows_per_key in 1 1000000; do
        "$tidemark" bench soak --dir "$dir" --data "$dir/data" --rows 100000000 --server-heap-mib 1536 \
          --worker-heap-mib 3072 --early-commits 1 --late-commits 400 --hold-seconds 0 --rows-per-commit $rows \
          --upkeep-seconds 14 --keys-per-second 10 --postcodes-per-second 0 --lookup-seconds 1 \
          --node-arg=--set=settle_rows_per_key=$rows_per_key
      done
    done
    ;;
  tail)
    TIDEMARK_JAVA_OPTS=-Xmx8g "$tidemark" bench tail "$@"
    TIDEMARK_JAVA_OPTS=-Xmx12g "$tidemark" bench tail --commits 8000
    ;;
  hot-key)
    "$tidemark" bench hot-key --dir "$dir" --server-heap-mib 2048 --worker-heap-mib 2048 \
      --node-arg=--set=upkeep_millis=3600000
    ;;
  *)
    echo "Unknown experiment '$experiment'" >&2
    exit 2
    ;;
esac
