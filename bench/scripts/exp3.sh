# exp3.sh s3|folder
d=/dev/shm/f-$1; rm -rf $d $d.t; mkdir -p $d.t
export TIDEMARK_TRACE=$d.t MINIO_API_DELETE_CLEANUP_INTERVAL=20s
timeout 820 setsid -w bin/check-history failover --dir $d --store $1 --seed 8301 >$d.out 2>$d.err; echo rc $?
grep MISSED $d.out | cut -c1-70 | tail -4; tail -1 $d.out | cut -c1-420; tail -c 150 $d.err
grep -m2 FAULT $d/bench.log | cut -c1-150
cat $d/cluster/logs/*.log | grep -E 'WARN|ERROR' | sed -E 's/.*(WARN|ERROR)//; s/[0-9a-f]*[0-9][0-9a-f]*/#/g' | cut -c1-70 | sort | uniq -c | sort -nr >$d.warn
du -sh $d | cut -f1; timeout 50 $(dirname $0)/pausewaits.py $d.out $d.t 2 2>/dev/null; rm -rf $d
