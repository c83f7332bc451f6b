. exp/lib.sh
W=--worker-jvm; S=--server-jvm; R="20000000 --repeats 2"
b base 0-7 $R & b warm10 8-15 $R $W=-Dwarm.rounds=10 & b warm30 16-23 $R $W=-Dwarm.rounds=30 & b aot 24-31 $R $AOT; wait
b aotwarm 0-7 $R $AOT $W=-Dwarm.rounds=10 & b aotW 8-15 $R $W=-XX:AOTCache=$A/w.aot & b aotSwarm 16-23 $R $S=-XX:AOTCache=$A/s.aot $W=-Dwarm.rounds=10 & b notier 24-31 $R $W=-XX:-TieredCompilation; wait
b pretouch 0-7 $R $W=-XX:+AlwaysPreTouch & b aotwarmtouch 8-15 $R $AOT $W=-Dwarm.rounds=10 $W=-XX:+AlwaysPreTouch & b c1server 16-23 $R $S=-XX:TieredStopAtLevel=1 & b eager 24-31 $R $W=-XX:Tier4InvocationThreshold=1000 $W=-XX:Tier4BackEdgeThreshold=10000 $W=-XX:Tier4CompileThreshold=3000 $W=-XX:CICompilerCount=8; wait
cat exp/once.txt; rm -f exp/once.txt
