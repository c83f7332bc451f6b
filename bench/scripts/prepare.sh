# Builds, and has the virtual machine's host back its memory, so that no run pays for first touches.
bin/install-tools minio curl && bin/tidemark --version || exit 1
mkdir -p /dev/shm/x; [[ -e /dev/shm/x/touch ]] && exit
for round in 1 2; do
  s=$SECONDS
  for i in $(seq 30); do timeout 40 python3 -c "import time; b = b'x' * (3500 << 20); time.sleep(3)" & done; wait
  echo "touch $((SECONDS - s)) s; shm $(df -h /dev/shm | tail -1)" >>/dev/shm/x/touch
done
