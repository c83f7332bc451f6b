# Sourced by the throw-away experiments. lane NAME FIRST_CPU KIND FLAG...
export MINIO_API_DELETE_CLEANUP_INTERVAL=20s GODEBUG=gctrace=1
D=/dev/shm/x; mkdir -p $D
RUN=$(($(cat $D/run 2>/dev/null || echo 0) + 1)); echo $RUN >$D/run
lane() {
  local name=$1 c=$2 kind=$3 flags m=${MCORES:-2}; shift 3
  case $kind in
    followed) flags="--follow --key none --rows 8000000 --rows-per-commit 3000" ;;
    narrow) flags="--rows 10000000" ;;
    wide) flags="--table wide --rows 500000 --rows-per-file 32768 --rows-per-commit 300" ;;
    delayed) flags="--rows 10000000 --store-delay"; m=1 ;;
  esac
  mkdir -p $D/$name.t $D/$name.w
  echo "$c-$((c + 1)) $((c + 2))-$((c + 3)) $((c + 4))-$((c + 3 + m))" >$D/$name.cores
  taskset -c 31 bench/scripts/sample.py $D/$name.t $D/$name.w & local s=$!
  TIDEMARK_TRACE=$D/$name.t TIDEMARK_JAVA_OPTS='-Xms4g -Xmx4g -XX:+AlwaysPreTouch' timeout $((SECS + 170)) taskset -c $c-$((c + 1)) bin/tidemark bench rise --seed $((SEED + RUN)) --dir $D/$name.w \
    --list-commits --limit 100 --warm-seconds 25 --window-seconds 8 --max-seconds $SECS --min-commits 99999 \
    --server-heap-mib 3000 --server-jvm=-Xms3000m --server-jvm=-XX:+AlwaysPreTouch --worker-heap-mib 3000 \
    --cpus $((c + 2))-$((c + 3)) --minio --minio-cpus $((c + 4))-$((c + 3 + m)) $flags "$@" >$D/$name.json 2>$D/$name.log
  kill $s; rm -rf $D/$name.w
}
brief() { python3 -c "
import sys, json; sys.path.insert(0, 'bench/scripts'); import rises
print('##', sys.argv[1], rises.single(json.load(open('$D/' + sys.argv[1] + '.json'))))" $1 2>/dev/null || tail -c 200 $D/$1.log; }
show() { brief $1; CORES=$(cat $D/$1.cores) bench/scripts/waits.py $2 $D/$1.t; }
customer() {
  mkdir -p $D/c$RUN.t $D/c.w
  taskset -c 31 bench/scripts/sample.py $D/c$RUN.t $D/c.w & local s=$!
  TIDEMARK_TRACE=$D/c$RUN.t TIDEMARK_JAVA_OPTS=-Xmx12g timeout 200 ${PIN:-} bin/tidemark bench customer --files 720 --workers 2 --cpus 0-17 --minio-cpus 18-23 --seed $((SEED + RUN)) \
    --server-heap-mib 8000 --worker-heap-mib 12000 --dir $D/c.w --load ingest --lookup-seconds 2 --way follow --no-verify >$D/c.json 2>$D/c.log
  kill $s; rm -rf $D/c.w
  grep -m2 -E ' (both|commits) ' $D/c.log | cut -c11-80
  CORES="0-17 18-23 24-30" bench/scripts/waits.py steps,cores $D/c$RUN.t
}
