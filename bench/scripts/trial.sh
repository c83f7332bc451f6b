# Throw-away. source it.
mkdir -p /dev/shm/run
export TIDEMARK_JAVA_OPTS=-Xmx12g
cust() { l=$1 f=$2; shift 2; bench/scripts/trace.py $l $f customer --files 720 --workers 2 --cpus 0-17 --minio-cpus 18-23 --server-heap-mib 8000 --worker-heap-mib 12000 --dir /dev/shm/run --load ingest --lookup-seconds 1 --no-verify --seed $((RANDOM)) "$@"; }
narrow() { l=$1 f=$2; shift 2; bench/scripts/trace.py $l $f build --minio --together --rows 200000000 --workers 2 --cpus 0-15 --minio-cpus 16-23 --server-heap-mib 6000 --worker-heap-mib 10000 --dir /dev/shm/run --data /dev/shm/data --idle-seconds 3 --checks 20 "$@"; }
turn() { n=$(cat /dev/shm/turn 2>/dev/null || echo 0); echo $((n+1)) > /dev/shm/turn; }
