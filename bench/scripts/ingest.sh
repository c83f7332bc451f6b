#!/usr/bin/env bash
# Runs one experiment of docs/performance/build.md on this machine. It needs 32 GB of memory and 30 GB of disk.
# Usage: ingest.sh rise|analyst narrow|wide folder|minio 1|10 [more flags of the benchmark]
# To run several side by side, give each its own BENCH_DIR and FIRST_CPU.
set -euo pipefail
tidemark=$(dirname "$(readlink -f "$0")")/../../bin/tidemark
dir=${BENCH_DIR:-/var/tmp/tidemark-ingest}
benchmark=$1 table=$2 store=$3 rate=$4
shift 4
mkdir -p "$dir"
# A virtual machine can take 200 ms to hand a growing heap its next pages, which would pass for the build's doing.
export TIDEMARK_JAVA_OPTS=${TIDEMARK_JAVA_OPTS:--Xms6g -Xmx6g -XX:+AlwaysPreTouch}
# MinIO keeps deleted objects for five minutes, and dropped indexes would fill its disk.
export MINIO_API_DELETE_CLEANUP_INTERVAL=20s

flags=(--seed "${SEED:-31}" --rate "$rate" --dir "$dir" --data "$dir/data"
  --server-heap-mib 4000 --server-jvm=-Xms4000m --server-jvm=-XX:+AlwaysPreTouch --worker-heap-mib 5000)
# The lookups after each build are short, since long ones would disturb the writes around them.
[[ $benchmark == rise ]] && flags+=(--limit 100)

case $table/$rate in
  narrow/1) flags+=(--rows 30000000) ;;
  # It grows by 25 million rows a minute.
  narrow/10) flags+=(--rows 20000000) ;;
  # Full commits of wide rows would come to 150 GB before there were enough of them for a p99.
  wide/1) flags+=(--table wide --rows 500000 --rows-per-file 32768 --rows-per-commit 300) ;;
  *) echo "Unknown table '$table' or rate '$rate'" >&2 && exit 2 ;;
esac

# The CPUs of the nodes, of the writers and of MinIO.
cpus() { echo "$((${FIRST_CPU:-0} + $1))-$((${FIRST_CPU:-0} + $2))"; }
case $store/$rate in
  folder/1) nodes=$(cpus 0 3) writers=$(cpus 4 5) ;;
  folder/10) nodes=$(cpus 0 7) writers=$(cpus 8 13) ;;
  minio/1) nodes=$(cpus 0 3) writers=$(cpus 4 5) flags+=(--minio --minio-cpus "$(cpus 6 9)") ;;
  minio/10) nodes=$(cpus 0 7) writers=$(cpus 8 13) flags+=(--minio --minio-cpus "$(cpus 14 17)") ;;
  *) echo "Unknown store '$store'" >&2 && exit 2 ;;
esac

exec taskset -c "$writers" "$tidemark" bench "$benchmark" "${flags[@]}" --cpus "$nodes" "$@"
