source bench/scripts/lanes.sh
SEED=8100; export NO_QUIET=1
case $RUN in
1) SECS=200
  lane F 0 followed & ONE_THREAD=1 lane F1 6 followed & lane N 12 narrow & lane W 18 wide & lane D 24 delayed & wait
  show F steps,requests,load; show F1 steps,requests,cores ;;
2) SECS=170
  ONE_THREAD=1 GOGC=800 lane F1gc 0 followed & ONE_THREAD=1 lane F1slot 6 followed --slots 1 & GOGC=800 lane Ngc 12 narrow & GOGC=800 lane Wgc 18 wide & lane Npre 24 narrow --worker-jvm=-Xms3000m --worker-jvm=-XX:+AlwaysPreTouch & wait
  show F1gc steps,requests; show F1slot steps; show Ngc steps;  brief Wgc; brief Npre ;;
3) customer; show N steps,requests,load ;;
4) customer; show W steps,requests,load ;;
5) PIN="taskset -c 24-30" customer; show D steps,log,load ;;
6) PIN="taskset -c 24-30" customer; cat $D/touch; show Wgc steps,requests; show Npre steps,requests; show F1 load ;;
esac 2>&1 | tail -c 1990
