#!/usr/bin/env bash
# Runs one machine's part of the customer's job on separate machines, in the foreground: see docs/performance/scale.md.
# Usage: customer.sh --main HOST --driver HOST --shares LIST --servers LIST --workers LIST PART HOST [FLAG]...
# where a LIST is HOST,... and PART is one of
#   store   the main store or a share, with the flags of "tidemark bench share". Start the main store first.
#   clear   frees a store of what clusters have put there, so that its share serves another run
#   server  or worker: a node, with more flags of "tidemark node"
#   small-workers COUNT: as in machines.sh
#   driver  the source, its writers and the judge, with the flags of "tidemark bench customer".
#           Start it before the nodes, since it holds their store of uploads.
# Every machine needs the same TIDEMARK_MINIO_SECRET and TIDEMARK_TOKEN.
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
while [[ ${1:?Name a part} == --* ]]; do
  case $1 in
    --main) main=$2 ;;
    --driver) driver=$2 ;;
    --shares) IFS=, read -ra shares <<<"$2" ;;
    --servers) IFS=, read -ra servers <<<"$2" ;;
    --workers) IFS=, read -ra workers <<<"$2" ;;
    *) echo "Unknown flag '$1'" >&2 && exit 2 ;;
  esac
  shift 2
done
part=$1 host=$2
shift 2
export AWS_ACCESS_KEY_ID=tidemark AWS_SECRET_ACCESS_KEY=$TIDEMARK_MINIO_SECRET AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true

# Each store's bucket is named after its address, since a bucket's name picks its endpoint.
place() { echo "s3://shipments-${1//./-}-9000/$2?endpoint=http://$1:9000"; }

case $part in
  store)
    flags=(--listen "$host:9000")
    [[ $host == "$main" ]] || flags+=(--dealer "$main:9000")
    TIDEMARK_JAVA_OPTS="-XX:+UseParallelGC -XX:+UseTransparentHugePages -Xmn400m -Xmx1500m -Djdk.nio.maxCachedBufferSize=1048576 ${TIDEMARK_JAVA_OPTS:-}" \
      exec "$here/../../bin/tidemark" bench share "${flags[@]}" "$@"
    ;;
  clear) exec curl --silent --fail --output /dev/null "http://$host:9001/clear" ;;
  server | worker | small-workers)
    catalog=$(mktemp)
    printf 'type=rest\nuri=http://%s:9001\n' "$driver" >"$catalog"
    # The layout of a cluster is fixed, so a fresh one on the same stores needs another prefix.
    prefix=tidemark${CLUSTER_SUFFIX:-}
    flags=(--store "$(place "$main" "$prefix")" --upload-store "$(place "$driver" "$prefix")" --catalog "lake=$catalog")
    flags+=(--allow "$(place "$driver" data)" --allow "$(place "$driver" source)")
    for share in "${shares[@]}"; do
      flags+=(--data-store "$(place "$share" "$prefix")" --allow "$(place "$share" data)")
    done
    exec "$here/machines.sh" "$part" "$host:7420" "$@" "${flags[@]}"
    ;;
  driver)
    flags=(--listen "$host:9000" --share "$main:9000")
    for share in "${shares[@]}"; do flags+=(--share "$share:9000"); done
    for server in "${servers[@]}"; do flags+=(--url "http://$server:7420"); done
    for worker in "${workers[@]}"; do flags+=(--worker-url "http://$worker:7420"); done
    exec "$here/../../bin/tidemark" bench customer "${flags[@]}" "$@"
    ;;
  *)
    echo "Unknown part '$part'" >&2
    exit 2
    ;;
esac
