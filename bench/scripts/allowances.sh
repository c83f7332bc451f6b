#!/usr/bin/env bash
# Runs `bench rise` with several allowances for the store's queue, side by side on 32 cores.
set -euo pipefail
tidemark=$(dirname "$(readlink -f "$0")")/../../bin/tidemark
dir=$1 seed=$2
export TIDEMARK_JAVA_OPTS='-Xms4g -Xmx4g -XX:+AlwaysPreTouch' MINIO_API_DELETE_CLEANUP_INTERVAL=20s
rise() {
  local work=$dir/$1.$seed at=$2
  mkdir -p "$work"
  taskset -c "$at-$((at + 1))" "$tidemark" bench rise --seed "$seed" --dir "$work" --list-commits --limit 100 \
    --warm-seconds 25 --window-seconds 6 --max-seconds 150 --cpus "$((at + 2))-$((at + 3))" --minio --minio-cpus "$((at + 4))-$((at + 5))" \
    --server-heap-mib 3000 --server-jvm=-Xms3000m --server-jvm=-XX:+AlwaysPreTouch --worker-heap-mib 3000 \
    --server-jvm="-Dx.other=$3" --server-jvm="-Dx.rise=$4" "${@:5}" >"$work.json" 2>"$work.log" || tail -c 300 "$work.log"
  rm -rf "$work"
}
followed=(--follow --key none --rows 8000000 --rows-per-commit 3000)
rise followed-5000-12 0 5000 12 "${followed[@]}" &
rise followed-1500-12 6 1500 12 "${followed[@]}" &
rise followed-1500-4 12 1500 4 "${followed[@]}" &
rise followed-least 18 5000 0 "${followed[@]}" &
rise narrow-5000-6 24 5000 6 --rows 10000000 &
wait
