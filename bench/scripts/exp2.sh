source bench/scripts/lanes.sh
SEED=8200; export NO_QUIET=1 VARIANTS=01234
set3() { lane F$RUN.1 0 followed & lane F$RUN.2 6 followed & lane F$RUN.3 12 followed & lane N$RUN.1 18 narrow & lane N$RUN.2 24 narrow & wait; }
pool() { for k in F N; do echo $k; bench/scripts/variants.py $1 $D/$k*.t; done; }
case $RUN in
1|2|3) SECS=185; set3; pool table; pool beside; grep -c '"ok":true' $D/*.json | tr -d '\n' | sed 's,/dev/shm/x/, ,g' ;;
esac 2>&1 | tail -c 1990
