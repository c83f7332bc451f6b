#!/usr/bin/env bash
# Runs one machine's part of a benchmark on separate machines, in the foreground: see docs/performance/scale.md.
# Usage: machines.sh --stores LIST [--log HOST:PORT] [--uploads LIST] [--servers LIST] [--workers LIST] PART
# where a LIST is HOST:PORT,... and PART is one of
#   touch                          fills the free memory once, which a fresh virtual machine does seven times slower
#   store HOST:PORT DIR            the MinIO of the log, or of a share of the data or the uploads
#   server|worker HOST:PORT [FLAG] a node, with more flags of "tidemark node"
#   small-workers HOST:PORT COUNT [FLAG]  that many workers of one slot and 768 MiB of heap, on the ports from PORT on
#   await-merged PERCENT           waits until the only table's builds have merged this share, and prints their sequencer's URL
#   generate|stores|build|job|rise|analyst|upkeep|full-size [FLAG]  that benchmark
# Every machine needs the same AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and TIDEMARK_TOKEN.
set -euo pipefail
tidemark=$(dirname "$(readlink -f "$0")")/../../bin/tidemark
stores=() uploads=() servers=() workers=()
while [[ ${1:?Name a part} == --* ]]; do
  case $1 in
    --log) log=$2 ;;
    --stores) IFS=, read -ra stores <<<"$2" ;;
    --uploads) IFS=, read -ra uploads <<<"$2" ;;
    --servers) IFS=, read -ra servers <<<"$2" ;;
    --workers) IFS=, read -ra workers <<<"$2" ;;
    *) echo "Unknown flag '$1'" >&2 && exit 2 ;;
  esac
  shift 2
done
part=$1
shift

# A bucket's name picks its endpoint, so each MinIO has its own.
bucket() { echo "${1//[:.]/-}"; }
place() { echo "s3://$(bucket "$1")/$2?endpoint=http://$1"; }

# The layout of a cluster is fixed, so a fresh one on the same stores needs another prefix.
prefix=${CLUSTER_PREFIX:-tidemark}
node=()
((${#stores[@]} == 0)) || node=(--store "$(place "${stores[0]}" "$prefix")")
[[ -z ${log:-} ]] || node+=(--log-store "$(place "$log" "$prefix")")
bench=()
for store in "${stores[@]}"; do
  [[ $store == "${stores[0]}" ]] || node+=(--data-store "$(place "$store" "$prefix")")
  node+=(--allow "$(place "$store" files)")
  bench+=(--data "$(place "$store" files)")
done
incoming=()
for store in "${uploads[@]}"; do
  node+=(--upload-store "$(place "$store" "$prefix")" --allow "$(place "$store" files)")
  incoming+=(--incoming "$(place "$store" files)")
done

# A virtual machine can be slow to touch fresh memory, so the heaps that commits wait for are touched at the start.
steady='-XX:+UseZGC -XX:InitialRAMPercentage=30 -XX:MaxRAMPercentage=30 -XX:+AlwaysPreTouch'

# No index is built unasked, so idle windows have none and a timed build has no rival.
run_node() {
  TIDEMARK_JAVA_OPTS="-XX:+UseCompactObjectHeaders -XX:+PerfDisableSharedMem $2 ${TIDEMARK_JAVA_OPTS:-}" \
    exec "$tidemark" node --role "$1" --listen "$3" "${node[@]}" --set=key_index_rows=999999999999 "${@:4}"
}

# From any server, since one may be down.
ask() {
  curl --silent --fail --max-time 5 --header @- "http://${servers[RANDOM % ${#servers[@]}]}/v1/tables$1" \
    <<<"Authorization: Bearer $TIDEMARK_TOKEN"
}
values() { grep -oP "\"$1\":\[?\"?\K[^]\",}]+"; }
total() { values "$1" | awk '{ sum += $1 } END { printf "%.0f", sum }'; }

case $part in
  touch)
    exec dd if=/dev/zero of=/dev/null iflag=fullblock count=1 status=none \
      bs="$(awk '/^MemFree/ { print int($2 * 0.85) }' /proc/meminfo)K"
    ;;
  store)
    mkdir -p "$2/$(bucket "$1")"
    # MinIO allocates about 1 MiB a request, and by default spends much of its time collecting that.
    export GOGC=${GOGC:-1000} GOMEMLIMIT=${GOMEMLIMIT:-2GiB}
    MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_UPDATE=off MINIO_BROWSER=off \
      MINIO_CALLHOME_ENABLE=off exec minio server --quiet --address "$1" "$2"
    ;;
  server) run_node server "$steady" "$@" ;;
  worker)
    # An initial percentage is no minimum, so the collector would give memory back and touch it again.
    heap=$(awk '/^MemTotal/ { print int($2 * 0.55 / 1024) }' /proc/meminfo)m
    run_node worker "-XX:+UseParallelGC -Xms$heap -Xmx$heap -XX:+AlwaysPreTouch -Xmn$((128 * $(nproc)))m -XX:MetaspaceSize=128m -XX:FreqInlineSize=100 -XX:+UseTransparentHugePages" "$@"
    ;;
  small-workers)
    trap 'jobs -p | xargs -r kill' EXIT
    small='-XX:+UseSerialGC -Xms256m -Xmn64m -Xmx768m -XX:ActiveProcessorCount=2 -XX:MetaspaceSize=128m -XX:FreqInlineSize=100'
    for ((port = ${1##*:}; port < ${1##*:} + $2; port++)); do
      MALLOC_ARENA_MAX=2 run_node worker "$small" "${1%:*}:$port" --slots 1 "${@:3}" &
    done
    wait
    ;;
  await-merged)
    until table=$(ask '' | values tables) && indexes=$(ask "/$table/indexes") &&
      ((100 * $(total rows_merged <<<"$indexes") > $1 * $(total rows_total <<<"$indexes"))) &&
      ask "/$table" | values sequencer; do
      sleep 0.5
    done
    ;;
  generate | stores)
    TIDEMARK_JAVA_OPTS="-XX:+UseParallelGC ${TIDEMARK_JAVA_OPTS:-}" exec "$tidemark" bench "$part" "${bench[@]}" "$@"
    ;;
  build | job | rise | analyst | upkeep | full-size)
    TIDEMARK_JAVA_OPTS="$steady ${TIDEMARK_JAVA_OPTS:-}" exec "$tidemark" bench "$part" "${bench[@]}" \
      "${incoming[@]}" "${servers[@]/#/--url=http://}" "${workers[@]/#/--worker-url=http://}" "$@"
    ;;
  *)
    echo "Unknown part '$part'" >&2
    exit 2
    ;;
esac
