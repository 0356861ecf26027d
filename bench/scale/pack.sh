#!/bin/bash
# Usage: bench/scale/pack.sh BUILD FOLDER
# Gathers what fleet.py needs on machines that have only Python and the same C library. Run it there
# with LD_LIBRARY_PATH=FOLDER/lib, --build FOLDER and --etcd FOLDER/etcd.
set -euo pipefail
mkdir -p "$2/lib"
for program in "$1"/shardkeep{,-stress,-etcd-replay} "$(command -v etcd)"; do
  strip -o "$2/$(basename "$program")" "$program"
  ldd "$program" | awk '$3 ~ /^\// && $1 !~ /^lib(c|m|pthread|dl|rt)\./ { print $3 }' |
    xargs -r cp -L -t "$2/lib"
done
