#!/usr/bin/env bash
# Runs `bench rise` in the seven set-ups of docs/performance/build.md, side by side on 32 cores. It needs 120 GB of memory.
# Usage: [MAX_SECONDS=700] rises.sh FOLDER SEED [more flags of the benchmark]
# Each report is left as FOLDER/SETUP.SEED.json, for rises.py. Give a FOLDER in memory, and a new SEED for each round.
set -euo pipefail
tidemark=$(dirname "$(readlink -f "$0")")/../../bin/tidemark
dir=$1 seed=$2
shift 2
more=("$@")
"$tidemark" --version >/dev/null
# A virtual machine can take 200 ms to hand a growing heap its next pages, which would pass for the build's doing.
export TIDEMARK_JAVA_OPTS='-Xms4g -Xmx4g -XX:+AlwaysPreTouch'
# MinIO keeps deleted objects for five minutes, and dropped indexes would fill its disk.
export MINIO_API_DELETE_CLEANUP_INTERVAL=20s

# rise SETUP WRITERS_CPUS FLAG...
rise() {
  local work=$dir/$1.$seed
  mkdir -p "$work"
  taskset -c "$2" "$tidemark" bench rise --seed "$seed" --dir "$work" --list-commits --limit 100 \
    --warm-seconds 30 --window-seconds 8 --max-seconds "${MAX_SECONDS:-700}" \
    --server-heap-mib 3000 --server-jvm=-Xms3000m --server-jvm=-XX:+AlwaysPreTouch --worker-heap-mib 3000 \
    "${@:3}" "${more[@]}" >"$work.json" 2>"$work.log" || echo "$1 failed: see $work.log" >&2
  rm -rf "$work"
}

narrow=(--rows 10000000)
wide=(--table wide --rows 500000 --rows-per-file 32768 --rows-per-commit 300)
# Writers use a fifth of a core, so two pairs of set-ups share theirs.
rise folder-narrow 0-1 --cpus 2-4 "${narrow[@]}" &
rise folder-latest-by 0-1 --cpus 6-7 --latest-by "${narrow[@]}" &
rise minio-delayed 10-11 --cpus 8-9 --minio --minio-cpus 5 --store-delay "${narrow[@]}" &
rise folder-wide 10-11 --cpus 12-13 "${wide[@]}" &
rise minio-narrow 14-15 --cpus 16-17 --minio --minio-cpus 18-19 "${narrow[@]}" &
rise minio-wide 20-21 --cpus 22-23 --minio --minio-cpus 24-25 "${wide[@]}" &
rise minio-followed 26-27 --cpus 28-29 --minio --minio-cpus 30-31 --follow --key none --rows 8000000 --rows-per-commit 3000 &
wait
