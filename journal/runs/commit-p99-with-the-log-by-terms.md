# Commit p99 during a build, with the log by terms

## The plan, written before the first run

One run of 2,000 writes a side takes 13 minutes, and its interval is about 25 points wide. So `bench/scripts/rises.sh` runs the six set-ups side by side on a machine of 32 cores that does nothing else, twice, with seeds 31 and 32.
Each run stops at 2,000 writes on each side and 20 cycles, or begins no cycle after 700 s. The verdict is that of both runs' cycles together, from `rises.py`. No run is lengthened, repeated or left out because of its result.
