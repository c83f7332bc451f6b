#!/usr/bin/env bash
# Runs one experiment of docs/performance/ingest.md. It needs 14 cores, 50 GB of memory and 50 GB of disk.
# Usage: ingest.sh narrow|wide folder|minio 1|10 [more flags of the benchmark, such as --store-delay]
set -euo pipefail
tidemark=$(dirname "$(readlink -f "$0")")/../../bin/tidemark
disk=${BENCH_DISK:-/var/tmp/tidemark-ingest}
memory=${BENCH_DIR:-/dev/shm/tidemark-ingest}
table=$1 store=$2 rate=$3
shift 3
mkdir -p "$disk" "$memory"
# A virtual machine can take 200 ms to hand a growing heap its next pages, which would pass for the build's doing.
export TIDEMARK_JAVA_OPTS=${TIDEMARK_JAVA_OPTS:--Xms6g -Xmx6g -XX:+AlwaysPreTouch}
# MinIO keeps deleted objects for five minutes, and dropped indexes would fill its memory.
export MINIO_API_DELETE_CLEANUP_INTERVAL=20s

# The lookups after each build are few and short, since long ones would disturb the writes around them.
flags=(--seed "${SEED:-31}" --rate "$rate" --limit 100
  --server-heap-mib 4000 --server-jvm=-Xms4000m --server-jvm=-XX:+AlwaysPreTouch --worker-heap-mib 5000)

case $table/$store in
  narrow/*) flags+=(--rows 60000000) ;;
  # Full commits of wide rows would come to 150 GB before there were enough of them for a p99.
  wide/*) flags+=(--table wide --rows 1500000 --rows-per-commit 300) ;;
  *) echo "Unknown table '$table' or store '$store'" >&2 && exit 2 ;;
esac

# The CPUs of the nodes, of the writers and of MinIO.
case $store/$rate in
  folder/10) nodes=0-7 writers=8-13 ;;
  folder/1) nodes=0-3 writers=4-5 ;;
  minio/10) nodes=0-4 writers=9-13 minio=5-8 ;;
  minio/1) nodes=0-3 writers=4-5 minio=${MINIO_CPUS:-6-9} ;;
  *) echo "Unknown store '$store' or rate '$rate'" >&2 && exit 2 ;;
esac

if [[ $store == folder ]]; then
  flags+=(--dir "$disk" --data "$disk/data")
else
  flags+=(--dir "$memory" --data "$memory/data" --minio --minio-cpus "$minio")
fi

exec taskset -c "$writers" "$tidemark" bench rise "${flags[@]}" --cpus "$nodes" "$@"
