#!/usr/bin/env bash
# Runs one experiment of journal/runs/scale-0.1.md. It needs 8 cores and 32 GB, and crowd 32 cores.
# Usage: scale.sh metadata|burst|long-build|rolling|crowd [more flags of the benchmark]
set -euo pipefail
tidemark=$(dirname "$(readlink -f "$0")")/../../bin/tidemark
dir=${BENCH_DIR:-/dev/shm/tidemark-scale}
experiment=$1
shift
mkdir -p "$dir"
# The writers would stall for up to a second whenever a burst made their heap grow.
export TIDEMARK_JAVA_OPTS=${TIDEMARK_JAVA_OPTS:--Xms4g -Xmx4g -XX:+AlwaysPreTouch -XX:+UseZGC}

case $experiment in
  metadata)
    # No file counts as small, so compaction leaves the backlog alone.
    "$tidemark" bench metadata --dir "$dir" --seed 6001 --servers 2 --rows 2400000 --rows-per-file 10 \
      --rows-per-commit 10 --rate 10 --backlog 576000 --retain-seconds 86400 --node-arg=--set=file_rows=1 \
      --server-heap-mib 5000 --worker-heap-mib 4000 "$@"
    ;;
  burst)
    "$tidemark" bench job --dir "$dir" --seed 6005 --servers 3 --burst --rate 5 --idle-seconds 60 --build-seconds 20 \
      --lookup-seconds 2 --server-heap-mib 2000 --server-jvm=-Xms2000m --server-jvm=-XX:+AlwaysPreTouch \
      --worker-heap-mib 4000 "$@"
    ;;
  long-build)
    "$tidemark" bench job --dir "$dir" --seed 6012 --servers 3 --workers 2 --rows 50000000 --rate 40 \
      --rows-per-commit 100 --retain-seconds 30 --hold-seconds 60 --warm-seconds 60 --idle-seconds 120 \
      --build-seconds 600 --kill all --keys-per-second 50 --server-heap-mib 2000 --worker-heap-mib 3000 "$@"
    ;;
  rolling)
    "$tidemark" bench job --dir "$dir" --seed 6004 --servers 3 --workers 3 --rate 5 --idle-seconds 10 \
      --build-seconds 60 --kill worker,rolling --lookup-seconds 5 --server-heap-mib 2000 --worker-heap-mib 2000 "$@"
    ;;
  crowd)
    TIDEMARK_JAVA_OPTS='-Xmx24g -XX:+UseZGC' taskset -c 8-31 "$tidemark" bench job --dir "$dir" --seed 6006 \
      --crowd 1000 --servers 2 --server-cpus 0-3/4-7 --server-heap-mib 4000 --workers 0 --cores 32 --rows 50000000 \
      --rows-per-file 32768 --idle-seconds 12 --lookup-seconds 3 --keys-per-second 50 \
      --node-arg=--set=task_rows=524288 --node-arg=--set=file_rows=131072 "$@"
    ;;
  *)
    echo "Unknown experiment '$experiment'" >&2
    exit 2
    ;;
esac
