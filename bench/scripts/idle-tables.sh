#!/usr/bin/env bash
# Makes TABLES tables (default 1000), each with one commit and an index, and measures what each node spends once they are
# idle. It needs Linux and curl.
set -euo pipefail
tidemark=$(dirname "$(readlink -f "$0")")/../../bin/tidemark
tables=${1:-1000}
quiet_seconds=${QUIET_SECONDS:-90}
window_seconds=60
dir=$(mktemp -d)
trap '"$tidemark" cluster down --dir "$dir" >&2; rm -rf "$dir"' EXIT
"$tidemark" cluster up --dir "$dir" --servers "${SERVERS:-1}" --workers 1 --slots 4 --server-heap-mib 2048 >&2
mapfile -t pids < <(grep -oP '"pid" *: *\K[0-9]+' "$dir/cluster.json")
mapfile -t names < <(grep -oP '"name" *: *"\K[^"]+' "$dir/cluster.json")
url=$(grep -oPm1 '"url" *: *"\K[^"]+' "$dir/cluster.json" | head -1)

post() { curl -fsS --noproxy '*' --retry 5 -H "Content-Type: ${3:-application/json}" --data-binary "$2" "$url/v1/tables$1"; }
fill() {
  post "" '{"name": "t'"$1"'", "columns": [{"name": "id", "type": "long", "required": true}], "key": ["id"]}'
  local part
  part=$(post "/t$1/parts?kind=rows" $'id\n1\n2\n' text/csv | grep -oP '"part" *: *\K"[^"]+"')
  post "/t$1/commits" '{"request_id": "r", "parts": ['"$part"']}'
  post "/t$1/indexes" '{"name": "by_id", "columns": ["id"]}'
}
export url
export -f post fill
seq "$tables" | xargs -P 4 -I{} bash -ec 'fill {}' >/dev/null
echo "Made $tables tables in $SECONDS s" >&2
sleep "$quiet_seconds"

ticks() { awk '{ print $14 + $15 }' "/proc/$1/stat"; }
before=()
for pid in "${pids[@]}"; do before+=("$(ticks "$pid")"); done
sleep "$window_seconds"
for i in "${!pids[@]}"; do
  awk -v name="${names[i]}" -v used="$(($(ticks "${pids[i]}") - before[i]))" -v all="$((window_seconds * $(getconf CLK_TCK)))" \
    '/^Threads/ { printf "%s: %d threads, %.3f cores\n", name, $2, used / all }' "/proc/${pids[i]}/status"
done
curl -fsS --noproxy '*' -o /dev/null -w 'Listing: %{time_total} s\n' "$url/v1/tables"
curl -fsS --noproxy '*' -w '\nFirst lookup: %{time_total} s\n' -d '{"equals": 1}' "$url/v1/tables/t1/indexes/by_id/lookup"
curl -fsS --noproxy '*' -w '\nFirst command: %{time_total} s\n' -d '{}' "$url/v1/tables/t2/compact"
echo "Warnings in the logs: $(cat "$dir"/logs/* | grep -cE ' (WARN|ERROR) ' || true)"
