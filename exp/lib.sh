export AWS_EC2_METADATA_DISABLED=true JAVA_HOME=/usr/lib/jvm/temurin-25-jdk-amd64
D=${D:-/dev/shm/x}; mkdir -p $D; A=${A:-$PWD/exp}
# b NAME CPUS ROWS args
b(){ local n=$1 c=$2 r=$3; shift 3; local t=$(date +%s%N)
 taskset -c $c bin/tidemark bench build --quiet --rows $r --data $D/data --dir $D --cpus $c "$@" 2>$D/$n.err >$D/$n.json
 python3 - $n $D/$n.json $t $D/$n.err <<'P'
import json,sys,time,re
try:
 j=json.loads(open(sys.argv[2]).read().splitlines()[-1]); B=j['builds']
 m=re.search(r'([0-9.]+)[^\n]*Started',open(sys.argv[4]).read())
 print(sys.argv[1],'' if j['ok'] else 'BAD','up',m and m.group(1),'s',*['%.2f'%b['seconds'] for b in B],'cpu',*['%.0f/%.1f'%(b['usage']['core_seconds'],b['usage']['server_core_seconds']) for b in B[:2]],'GiB %.2f'%(B[-1]['usage']['peak_worker_bytes']/2**30),'wall %.0f'%(time.time()-int(sys.argv[3])/1e9))
except Exception as e: print(sys.argv[1],'ERR',open(sys.argv[4]).read()[-300:])
P
}
train(){ b train $1 20000000 --repeats 2 --worker-jvm=-XX:AOTMode=record --worker-jvm=-XX:AOTConfiguration=$A/w.conf --server-jvm=-XX:AOTMode=record --server-jvm=-XX:AOTConfiguration=$A/s.conf
 O="--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -XX:+UseCompactObjectHeaders -XX:AOTMode=create"; CP="$PWD/cli/target/tidemark-cli-0.1.0.jar:$PWD/cli/target/lib/*"
 $JAVA_HOME/bin/java $O -Xmx9g -XX:+UseParallelGC -XX:AOTConfiguration=$A/w.conf -XX:AOTCache=$A/w.aot -cp "$CP" | tail -1
 $JAVA_HOME/bin/java $O -Xmx8g -XX:+UseZGC -XX:AOTConfiguration=$A/s.conf -XX:AOTCache=$A/s.aot -cp "$CP" | tail -1; }
AOT="--worker-jvm=-XX:AOTMode=on --worker-jvm=-XX:AOTCache=$A/w.aot --server-jvm=-XX:AOTMode=on --server-jvm=-XX:AOTCache=$A/s.aot"
