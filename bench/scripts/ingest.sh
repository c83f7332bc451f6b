#!/usr/bin/env bash
# The experiments of docs/performance/ingest.md, for a machine with 32 CPUs. A folder one and a MinIO one can run side by side.
set -euo pipefail
tidemark=$(dirname "$(readlink -f "$0")")/../../bin/tidemark
build=("$tidemark" bench build --seed "${SEED:-31}" --together --idle-seconds 30 --checks 20 --server-heap-mib 8000 --worker-heap-mib 9000)
folder=(taskset -c 8-15 "${build[@]}" --cpus 0-7 --rows 200000000 --data /var/tmp/shipments --dir /var/tmp)
minio=(taskset -c 27-31 "${build[@]}" --cpus 16-21 --minio --minio-cpus 22-26 --rows 100000000 --data /dev/shm/shipments --dir /dev/shm)

case ${1:-} in
  folder-quiet) exec "${folder[@]}" --quiet ;;
  folder) exec "${folder[@]}" --rate 10 ;;
  folder-unaware) exec "${folder[@]}" --rate 10 --unaware-percent 100 ;;
  minio-quiet) exec "${minio[@]}" --quiet ;;
  minio) exec "${minio[@]}" --rate 10 ;;
  minio-delay) exec "${minio[@]}" --store-delay ;;
  *) echo "usage: $0 folder|folder-unaware|folder-quiet|minio|minio-delay|minio-quiet" >&2 && exit 2 ;;
esac
