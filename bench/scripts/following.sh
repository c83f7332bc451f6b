#!/usr/bin/env bash
# Times fresh lookups in the customer's table under the standard ingest: see docs/performance/following.md.
# Usage: following.sh DIR SETUP... [-- FLAG...]
# The set-ups run side by side, each on ten cores of its own. The flags go to "tidemark bench customer".
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
dir=${1:?Name a folder}
shift
setups=()
while (($# > 0)) && [[ $1 != -- ]]; do
  setups+=("$1")
  shift
done
shift $(($# > 0))

first=0
for setup in "${setups[@]}"; do
  case $setup in
    covered) flags=(--way follow --covered) ;;
    slow-catalog) flags=(--way follow --covered --catalog-millis 200) ;;
    no-worker) flags=(--way follow --covered --no-worker) ;;
    rows) flags=(--way follow) ;;
    imported) flags=(--way import) ;;
    *) echo "Unknown set-up '$setup'" >&2 && exit 2 ;;
  esac
  mkdir -p "$dir/$setup"
  TIDEMARK_JAVA_OPTS=-Xmx6g taskset -c "$first-$((first + 9))" "$here/../../bin/tidemark" bench customer "${flags[@]}" \
    --files 48 --load ingest --aws-path --prefix-reads 5500 --server-heap-mib 6000 --worker-heap-mib 4000 \
    --most-ingest-seconds 3600 --no-verify --seed "$RANDOM" --dir "$dir/$setup" "$@" >"$dir/$setup.log" 2>&1 &
  first=$((first + 10))
done
wait
for setup in "${setups[@]}"; do
  grep -E ' {4}(both|commits|[a-z_]*(key|postcode)|checked|missed) ' "$dir/$setup.log" | sed -E "s/^ *[0-9.]+ s +/$setup: /" ||
    tail -n 5 "$dir/$setup.log"
done
