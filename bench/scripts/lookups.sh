#!/usr/bin/env bash
# Runs one experiment of docs/performance/lookups.md. It needs 32 cores, and 120 GB of memory for "billion".
# Usage: lookups.sh billion|wide|minio|delay|soak|costs [more flags of the benchmark]
set -euo pipefail
tidemark=$(dirname "$(readlink -f "$0")")/../../bin/tidemark
dir=${BENCH_DIR:-/dev/shm/tidemark-lookups}
experiment=$1
shift
mkdir -p "$dir"

# Three servers of four cores and one worker of six. The writers, the askers and MinIO share the other fourteen.
on_cluster() {
  taskset -c 18-31 "$tidemark" bench "$@" --dir "$dir" --servers 3 --server-cpus 0-3/4-7/8-11 --cpus 12-17 \
    --server-heap-mib 6144 --server-jvm=-Xms6g --worker-heap-mib 8192
}

generate() {
  "$tidemark" bench generate --data "$dir/data" "$@" >/dev/null
}

case $experiment in
  billion)
    generate --rows 1000000000
    on_cluster lookup --data "$dir/data" --rows 1000000000 --keys-per-second 5000 --postcodes-per-second 2 \
      --warm-seconds 45 --lookup-seconds 20 --windows keys,keys,keys,uniform,mixed,postcodes,freeze,kill "$@"
    ;;
  wide)
    generate --table wide --rows 8000000
    on_cluster lookup --data "$dir/data" --table wide --rows 8000000 --keys-per-second 5000 --postcodes-per-second 0 \
      --warm-seconds 45 --lookup-seconds 20 --windows keys,keys,keys "$@"
    ;;
  minio)
    on_cluster lookup --minio --minio-cpus 26-31 --data "$dir/minio" --rows 200000000 --keys-per-second 5000 \
      --postcodes-per-second 2 --warm-seconds 60 --lookup-seconds 15 --windows keys,keys,uniform,postcodes "$@"
    ;;
  delay)
    generate --rows 200000000
    on_cluster lookup --store-delay --data "$dir/data" --rows 200000000 --keys-per-second 5000 \
      --postcodes-per-second 0 --warm-seconds 0 --lookup-seconds 20 --windows cold "$@"
    ;;
  soak)
    on_cluster soak --rows 50000000 --rate 60 --rows-per-commit 150 --retain-seconds 5 --hold-seconds 2 \
      --node-arg=--set=upkeep_millis=2000 --node-arg=--cache-mib=256 --keys-per-second 2000 --postcodes-per-second 0 \
      --lookup-seconds 18 "$@"
    ;;
  costs)
    TIDEMARK_JAVA_OPTS=-Xmx16g "$tidemark" bench tail --alternatives
    TIDEMARK_JAVA_OPTS=-Xmx24g "$tidemark" bench tail --commits 20000
    "$tidemark" bench hot-key --dir "$dir" --node-arg=--set=upkeep_millis=3600000
    ;;
  *)
    echo "Unknown experiment '$experiment'" >&2
    exit 2
    ;;
esac
