. exp/lib.sh
for r in 20000000 100000000 1000000000; do bin/tidemark bench generate --rows $r --data $D/data >/dev/null 2>&1; done
{ train 0-7 >/dev/null & b m100 8-15 100000000 --repeats 3 & b m1B 16-23 1000000000 --repeats 2; wait; } > exp/once.txt 2>&1
